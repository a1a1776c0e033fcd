package hypercube.store.version;

import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims that lapse when their holder dies: empty files named {@code leases/SUBJECT.SECONDS.HOLDER}, each good for so
 * many seconds after it was last touched. Only the disk's clock is consulted, so the holders' clocks do not matter.
 */
public final class Leases {
    private static final String FOLDER = "leases";
    private static final Pattern NAME = Pattern.compile("([\\w-]+)\\.([0-9]{1,12})\\.([\\w-]+)");
    private static final int RENEWALS_PER_TERM = 5;

    /** A lease that is less far ahead of the clock may have been renewed since that was read. */
    private static final Duration LEAST_SKEW = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(Leases.class);
    private static final ScheduledThreadPoolExecutor RENEWER = new ScheduledThreadPoolExecutor(
            1,
            BasicThreadFactory.builder()
                    .namingPattern("hypercube-leases")
                    .daemon(true)
                    .build());

    static {
        RENEWER.setRemoveOnCancelPolicy(true);
    }

    private final StoreDisk disk;
    private final Duration term;
    private final ScheduledExecutorService renewer;

    /** @param term how long this process's claims outlive it */
    public Leases(StoreDisk disk, Duration term) {
        this(disk, term, RENEWER);
    }

    Leases(StoreDisk disk, Duration term, ScheduledExecutorService renewer) {
        this.disk = disk;
        this.term = term;
        this.renewer = renewer;
    }

    /** A claim that this process renews until it is closed. */
    final class Lease implements AutoCloseable {
        private final String file;
        private final Future<?> renewal;
        private boolean closed;
        private long renewedSinceNanos = System.nanoTime();
        private long renewedForNanos = Long.MAX_VALUE;

        private Lease(String file) {
            long periodMillis = term.toMillis() / RENEWALS_PER_TERM;
            this.file = file;
            this.renewal =
                    renewer.scheduleWithFixedDelay(this::renew, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        }

        /** From now on, it is renewed for only so long. */
        synchronized void renewFor(Duration length) {
            renewedSinceNanos = System.nanoTime();
            renewedForNanos = length.toNanos();
            renew();
        }

        private synchronized void renew() {
            try {
                if (!closed && System.nanoTime() - renewedSinceNanos < renewedForNanos) {
                    disk.touch(file);
                }
            } catch (IOException | RuntimeException failure) {
                LOG.warn("Cannot write the lease {}; will try again", disk.path(file), failure);
            }
        }

        @Override
        public synchronized void close() {
            closed = true;
            renewal.cancel(false);
            try {
                disk.delete(file);
            } catch (IOException | RuntimeException failure) {
                LOG.warn("Cannot delete the lease {}; it will lapse", disk.path(file), failure);
            }
        }
    }

    /** The same claims, but those that it takes lapse sooner after this process. */
    Leases withTermAtMost(Duration most) {
        return new Leases(disk, term.compareTo(most) < 0 ? term : most, renewer);
    }

    Lease take(String subject) throws IOException {
        return new Lease(grant(subject, term, UUID.randomUUID().toString()));
    }

    /** Like {@link #take}, but if the disk cannot be written now, the claim starts when it can. */
    Lease takeWhenPossible(String subject) {
        Lease lease = new Lease(fileOf(subject, term, UUID.randomUUID().toString()));
        lease.renew();
        return lease;
    }

    /** Makes a claim that nobody renews, and returns its file. */
    String grant(String subject, Duration length, String holder) throws IOException {
        String file = fileOf(subject, length, holder);
        disk.touch(file);
        return file;
    }

    void revoke(String holder) throws IOException {
        for (StoreDisk.Entry entry : disk.list(FOLDER)) {
            if (entry.name().endsWith("." + holder)) {
                disk.delete(FOLDER + "/" + entry.name());
            }
        }
    }

    /** Grants another store's claims on the subjects with a prefix, each for the time that it has left by this clock. */
    void adopt(StoreDisk other, String prefix) throws IOException {
        disk.makeFolder(FOLDER);
        for (StoreDisk.Entry entry : other.list(FOLDER)) {
            Matcher name = NAME.matcher(entry.name());
            if (name.matches() && name.group(1).startsWith(prefix)) {
                Instant end = entry.modified().plusSeconds(Long.parseLong(name.group(2)));
                Duration left = Duration.between(Instant.now(), end);
                if (!left.isNegative()) {
                    grant(name.group(1), left, name.group(3));
                }
            }
        }
        disk.sync(FOLDER);
    }

    /** Whether there is a claim on the subject. Costs one listing if there is none. */
    boolean claimed(String subject) throws IOException {
        return !claimedAmong(subject::equals).isEmpty();
    }

    /** Those of the claimed subjects that pass a test. Costs one listing if there is none. */
    List<String> claimedAmong(Predicate<String> test) throws IOException {
        return disk.list(FOLDER).stream().anyMatch(entry -> test.test(StringUtils.substringBefore(entry.name(), ".")))
                ? subjects().stream().filter(test).toList()
                : List.of();
    }

    /** The subjects that are claimed now. Deletes the claims that have lapsed. */
    Set<String> subjects() throws IOException {
        String clock = grant("clock", term, UUID.randomUUID().toString());
        List<StoreDisk.Entry> entries = disk.list(FOLDER);
        disk.delete(clock);
        Instant now = entries.stream()
                .filter(entry -> clock.endsWith("/" + entry.name()))
                .map(StoreDisk.Entry::modified)
                .findAny()
                .orElse(Instant.MIN);
        Set<String> subjects = new HashSet<>();
        for (StoreDisk.Entry entry : entries) {
            Matcher name = NAME.matcher(entry.name());
            if (!name.matches()) {
                continue;
            }
            if (entry.modified().plusSeconds(Long.parseLong(name.group(2))).isAfter(now)) {
                subjects.add(name.group(1));
                if (!now.equals(Instant.MIN) && entry.modified().isAfter(now.plus(LEAST_SKEW))) {
                    stampAgain(FOLDER + "/" + entry.name());
                }
            } else {
                disk.delete(FOLDER + "/" + entry.name());
            }
        }
        return subjects;
    }

    /** A lease that a NameNode with a fast clock has stamped would outlast its holder by that clock's error. */
    private void stampAgain(String file) {
        try {
            disk.touch(file);
        } catch (IOException failure) {
            LOG.warn("Cannot correct the time of the lease {}", disk.path(file), failure);
        }
    }

    private static String fileOf(String subject, Duration length, String holder) {
        return FOLDER + "/" + subject + "." + length.toSeconds() + "." + holder;
    }
}
