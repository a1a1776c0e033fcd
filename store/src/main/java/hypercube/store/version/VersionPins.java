package hypercube.store.version;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StoreDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps versions that are being read from expiring, across processes. Each side first states its intent as a lease and
 * then looks for the other's, so at least one sees the other: expiry gives way, and a reader waits to learn what expiry
 * did.
 */
public final class VersionPins {
    private static final String READING = "reading-";
    private static final String EXPIRING = "expiring-";
    private static final String COPYING = "copying-";
    private static final Duration EXPIRY_TERM = Duration.ofSeconds(20);
    private static final long POLL_MILLIS = 50;

    private final VersionHistory history;
    private final Leases leases;
    private final Map<Long, SharedPin> shares = new ConcurrentHashMap<>();

    /** One lease serves all of this process's readers of a version. */
    private record SharedPin(LoadVersion version, Leases.Lease lease, AtomicInteger readers) {
        boolean join() {
            return readers.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }
    }

    public VersionPins(VersionHistory history, Leases leases) {
        this.history = history;
        this.leases = leases;
    }

    /** Costs one call to the disk if this process has pinned the version already. */
    public VersionPin pin(long number) throws IOException {
        SharedPin shared = shares.get(number);
        if (shared != null && history.remembers(shared.version()) && shared.join()) {
            return shareOf(shared);
        }
        history.readable(number);
        Leases.Lease lease = leases.takeWhenPossible(READING + number);
        try {
            shared = new SharedPin(awaitExpiry(number), lease, new AtomicInteger(1));
        } catch (IOException | RuntimeException failure) {
            lease.close();
            throw failure;
        }
        shares.put(number, shared);
        return shareOf(shared);
    }

    public Optional<VersionPin> pinLatest() throws IOException {
        for (long latest = history.latest(); latest > 0; latest = history.latest()) {
            try {
                return Optional.of(pin(latest));
            } catch (CodedException failure) {
                if (failure.code() != ErrorCode.UNKNOWN_VERSION) {
                    throw failure;
                }
                // Overtaken by a newer version and expired, all since we looked.
            }
        }
        return Optional.empty();
    }

    /** Pins a version for a fixed time, whatever becomes of this process. */
    public void keep(long number, String holder, Duration length) throws IOException {
        try (VersionPin checked = pin(number)) {
            leases.grant(READING + checked.version().number(), length, holder);
        }
    }

    /**
     * What a backup holds, with one lease: the files in {@code versions}, and every version that has not expired yet.
     *
     * @param newest no later version is pinned, so 0 pins none
     */
    public Closeable holdForCopy(long newest) throws IOException {
        Leases.Lease lease = leases.takeWhenPossible(COPYING + newest);
        try {
            for (String expiring : leases.claimedAmong(subject -> subject.startsWith(EXPIRING))) {
                awaitEnd(expiring);
            }
        } catch (IOException | RuntimeException failure) {
            lease.close();
            throw failure;
        }
        return lease::close;
    }

    /** Makes such a hold, which must be open now, last for a fixed time. */
    public void keepForCopy(long newest, String holder, Duration length) throws IOException {
        leases.grant(COPYING + newest, length, holder);
    }

    boolean isBeingCopied() throws IOException {
        return !leases.claimedAmong(subject -> subject.startsWith(COPYING)).isEmpty();
    }

    /** Takes on the pins of a store on this machine that has the same versions. */
    public void adopt(StoreDisk other) throws IOException {
        leases.adopt(other, READING);
    }

    public void release(String holder) throws IOException {
        leases.revoke(holder);
    }

    /** Expires a version unless somebody has pinned it. */
    public boolean tryExpire(long number) throws IOException {
        String expirer = UUID.randomUUID().toString();
        leases.grant(EXPIRING + number, EXPIRY_TERM, expirer);
        try {
            if (!leases.claimedAmong(subject -> pins(subject, number)).isEmpty()) {
                return false;
            }
            history.expire(number);
            return true;
        } finally {
            leases.revoke(expirer);
        }
    }

    /**
     * The versions that any process has pinned. One may have expired, if a holder or an expirer froze beyond its lease.
     */
    public List<LoadVersion> held() throws IOException {
        List<LoadVersion> versions = new ArrayList<>();
        for (String subject : leases.subjects()) {
            if (subject.startsWith(READING)) {
                long number = Long.parseLong(subject.substring(READING.length()));
                // A restored backup may lack the version.
                if (number <= history.latest()) {
                    versions.add(history.manifest(number));
                }
            }
        }
        return versions;
    }

    private static boolean pins(String subject, long number) {
        return subject.equals(READING + number)
                || subject.startsWith(COPYING) && number <= Long.parseLong(subject.substring(COPYING.length()));
    }

    private LoadVersion awaitExpiry(long number) throws IOException {
        awaitEnd(EXPIRING + number);
        return history.readable(number);
    }

    private void awaitEnd(String expiring) throws IOException {
        while (leases.claimed(expiring)) {
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while a version was being expired");
            }
        }
    }

    private VersionPin shareOf(SharedPin shared) {
        AtomicBoolean open = new AtomicBoolean(true);
        return new VersionPin() {
            @Override
            public LoadVersion version() {
                return shared.version;
            }

            @Override
            public void close() {
                if (open.getAndSet(false) && shared.readers.decrementAndGet() == 0) {
                    shares.remove(shared.version.number(), shared);
                    shared.lease.close();
                }
            }
        };
    }
}
