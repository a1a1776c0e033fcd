package hypercube.store.disk;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.retry.RetryInvocationHandler;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.security.AccessControlException;

/**
 * Keeps a client of another site's HDFS from believing a NameNode that was deposed and not fenced.
 *
 * <p>Such a NameNode answers reads from its memory, but cannot journal a change. So a change confirms that a NameNode has
 * all that was done before it. HDFS's client may turn to another NameNode in any call, and an answer counts only if it has
 * not done so since the confirmation. Where there can be no such proof, the read is refused until the operator
 * declares that HDFS {@linkplain StoreDisk#FENCED_PREFIX fenced}. Other file systems and our cluster's own need none of this.
 */
public final class ConfirmedReads {
    private static final Duration LONGEST_FAILOVER = Duration.ofSeconds(20);
    private static final long POLL_MILLIS = 200;
    private static final int MOST_ATTEMPTS = 10;
    private static final long UNCHANGED = -1;

    /** These lead to an HDFS too, but not through a client whose failovers can be counted. */
    private static final Set<String> INDIRECT_SCHEMES = Set.of("viewfs", "webhdfs", "swebhdfs");

    /** Hadoop has no public count. The NameNode's address would not do, since a client can leave it and return. */
    private static final Method FAILOVER_COUNT =
            MethodUtils.getMatchingMethod(RetryInvocationHandler.class, "getFailoverCount");

    /** For each client, how often it had changed NameNode at its last confirmation. */
    private static final Map<FileSystem, Long> CONFIRMED_AT = Collections.synchronizedMap(new WeakHashMap<>());

    private ConfirmedReads() {}

    /** The {@link #read}s after this see all that anybody did before it, and what this client saw before it is durable. */
    static void catchUp(FileSystem system, Path near) throws IOException {
        if (mayBeStale(system)) {
            confirm(system, near);
        } else if (HdfsDisk.isForeign(system)) {
            try {
                journalAnywhere(system, near);
            } catch (RemoteException failure) {
                if (!isSafeMode(failure)) {
                    throw failure;
                }
            }
        }
    }

    /**
     * Gives an answer that is no older than this client's earlier ones, or than its last {@link #catchUp}.
     *
     * @param reading may run more than once
     */
    public static <T> T read(FileSystem system, Path near, IOSupplier<T> reading) throws IOException {
        if (!mayBeStale(system)) {
            return reading.get();
        }
        for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
            long before = failovers(system);
            long confirmed = Objects.equals(CONFIRMED_AT.get(system), before) ? before : confirm(system, near);
            try {
                T answer = reading.get();
                if (failovers(system) == confirmed) {
                    return answer;
                }
            } catch (IOException | RuntimeException failure) {
                // That a file is missing may be stale too. An outage has been waited out by HDFS's client already.
                if (failovers(system) == confirmed || StorageOutage.isReportedBy(failure)) {
                    throw failure;
                }
            }
        }
        throw unsteady(system);
    }

    /** Gives an answer that has all that anybody did before this call. */
    public static <T> T readLatest(FileSystem system, Path near, IOSupplier<T> reading) throws IOException {
        if (mayBeStale(system)) {
            confirm(system, near);
        }
        return read(system, near, reading);
    }

    private static boolean mayBeStale(FileSystem system) {
        return (HdfsDisk.isForeign(system)
                        || INDIRECT_SCHEMES.contains(system.getUri().getScheme()))
                && !system.getConf().getBoolean(declarationFor(system), false);
    }

    private static String declarationFor(FileSystem system) {
        return StoreDisk.FENCED_PREFIX
                + Objects.requireNonNullElse(system.getUri().getHost(), "default");
    }

    /** Returns the count of failovers for which the confirmation holds. */
    private static long confirm(FileSystem system, Path near) throws IOException {
        for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
            long before = failovers(system);
            journalAfterSafeMode(system, near);
            if (!NameNodeLink.isDirect((DistributedFileSystem) system)) {
                throw unproven(system, "a router or a proxy may change NameNode unnoticed");
            }
            if (failovers(system) == before) {
                CONFIRMED_AT.merge(system, before, Math::max);
                return before;
            }
        }
        throw unsteady(system);
    }

    /** A NameNode in safe mode journals nothing. If another has taken over, the client soon reaches that one. */
    private static void journalAfterSafeMode(FileSystem system, Path near) throws IOException {
        long deadline = System.nanoTime() + LONGEST_FAILOVER.toNanos();
        while (true) {
            try {
                if (journalAnywhere(system, near)) {
                    return;
                }
                throw unproven(
                        system, "this user may write neither in %s, nor above it, at home or in /tmp".formatted(near));
            } catch (RemoteException failure) {
                if (!isSafeMode(failure)) {
                    throw failure;
                }
                if (System.nanoTime() - deadline > 0) {
                    throw new RemoteException(failure.getClassName(), refusal(system, "it is in safe mode for now"));
                }
                pause();
            }
        }
    }

    private static boolean isSafeMode(RemoteException failure) {
        return failure.getClassName().endsWith(".SafeModeException");
    }

    /** Tells whether the user may write in any of the folders that were tried. */
    private static boolean journalAnywhere(FileSystem system, Path near) throws IOException {
        Stream<Path> upwards = Stream.iterate(near, Objects::nonNull, Path::getParent);
        Stream<Path> usuallyWritable = Stream.of(system.getHomeDirectory(), new Path("/tmp"));
        for (Path folder : Stream.concat(upwards, usuallyWritable).toList()) {
            if (journalIn(system, folder)) {
                return true;
            }
        }
        return false;
    }

    /** Gives a folder the access time that it has already, which HDFS journals although it changes nothing. */
    private static boolean journalIn(FileSystem system, Path folder) throws IOException {
        try {
            FileStatus status = system.getFileStatus(folder);
            if (status.isDirectory()) {
                system.setTimes(folder, UNCHANGED, status.getAccessTime());
            }
            return status.isDirectory();
        } catch (FileNotFoundException | AccessControlException unchangeable) {
            return false;
        } catch (RemoteException failure) {
            // A site's own authoriser may refuse with a subclass, which the client does not unwrap.
            if (failure.getClassName().endsWith("AccessControlException")) {
                return false;
            }
            throw failure;
        }
    }

    private static long failovers(FileSystem system) throws IOException {
        if (!(system instanceof DistributedFileSystem hdfs)) {
            throw unproven(system, "only a client of hdfs:// can tell which NameNode answers");
        }
        Object namenode = hdfs.getClient().getNamenode();
        try {
            FAILOVER_COUNT.setAccessible(true);
            return (long) FAILOVER_COUNT.invoke(Proxy.getInvocationHandler(namenode));
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException("This version of Hadoop does not count a client's failovers", failure);
        }
    }

    /** It is the storage's fault, and not a file's, but no outage that waiting would end. */
    private static IOException unproven(FileSystem system, String reason) {
        return new RemoteException(IOException.class.getName(), refusal(system, reason));
    }

    private static String refusal(FileSystem system, String reason) {
        return ("The NameNode of %s cannot prove that it still leads, since %s. A deposed one would hide files."
                        + " If that HDFS fences its NameNodes, or has only one, set spark.hadoop.%s=true.")
                .formatted(system.getUri(), reason, declarationFor(system));
    }

    private static IOException unsteady(FileSystem system) {
        return new RemoteException(
                StandbyException.class.getName(),
                "The leading NameNode of %s changed %d times in one read.".formatted(system.getUri(), MOST_ATTEMPTS));
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(POLL_MILLIS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while the NameNode was in safe mode");
        }
    }
}
