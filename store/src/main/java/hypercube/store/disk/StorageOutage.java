package hypercube.store.disk;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.net.NetUtils;

/**
 * Tells whether HDFS has failed because too few of its nodes answer, and not because of the file that was asked for. Where
 * Hadoop throws a plain IOException, the place that threw it decides.
 */
public final class StorageOutage {
    private static final Set<String> PASSING_TYPES = Set.of(
            BlockMissingException.class.getName(),
            StandbyException.class.getName(),
            RetriableException.class.getName(),
            "org.apache.hadoop.hdfs.server.namenode.SafeModeException",
            "org.apache.hadoop.hdfs.server.namenode.NotReplicatedYetException");

    private static final String WRITE_PIPELINE = "org.apache.hadoop.hdfs.DataStreamer";

    private StorageOutage() {}

    /** Its causes do not count. */
    public static boolean isReportedBy(Throwable failure) {
        String type = failure instanceof RemoteException remote
                ? String.valueOf(remote.getClassName())
                : failure.getClass().getName();
        return PASSING_TYPES.contains(type)
                || type.equals(IOException.class.getName()) && aroseIn(WRITE_PIPELINE, failure)
                || aroseIn(NetUtils.class.getName(), failure)
                        && (isOfASocket(failure) || isOfASocket(failure.getCause()));
    }

    /** A login that fails on the same connection is no outage. */
    private static boolean isOfASocket(Throwable failure) {
        return failure instanceof SocketException
                || failure instanceof SocketTimeoutException
                || failure instanceof EOFException
                || failure != null && failure.getClass() == IOException.class && failure.getCause() == null;
    }

    private static boolean aroseIn(String className, Throwable failure) {
        return Stream.of(failure.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(className));
    }
}
