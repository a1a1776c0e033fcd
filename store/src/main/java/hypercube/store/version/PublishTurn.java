package hypercube.store.version;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.lang3.StringUtils;

/**
 * A transaction's place in the queue for some tables. There is a queue only once a statement has lost a race: it then
 * claims a turn, and whoever else would change its table queues behind it, so that a feed cannot overtake it for ever.
 *
 * <p>Turns only spare work. What may be published is decided by {@link LoadTransaction#publish} alone, so a turn that lapses,
 * or that two hold at once, costs another run and never a row.
 *
 * <p>A place is a lease for each table, named {@code turn-TABLE-TICKET}. A transaction has one ticket for all of its tables,
 * and waits only for lower ones, so no two wait for each other.
 *
 * <p>Writers of different tables still race for a version's number. One that keeps losing claims a separate turn, for
 * {@link #NEXT_NUMBER}. Nobody waits for a table while holding that.
 */
public final class PublishTurn implements AutoCloseable {
    /** Stands in for the tables in the one queue that all writers heed. No table has this name. */
    public static final Set<String> NEXT_NUMBER = Set.of("*");

    private static final String PREFIX = "turn-";
    private static final int TABLE_DIGITS = 16;
    private static final int NUMBER_DIGITS = 12;

    /** How long a dead process holds the others up. */
    private static final Duration TERM = Duration.ofSeconds(15);

    /** How long a live one may take to publish, beyond the time that it has claimed for its work. */
    private static final Duration TO_PUBLISH = Duration.ofSeconds(30);

    private static final long POLL_MILLIS = 100;

    private final Leases leases;
    private final String id;
    private final List<Leases.Lease> place = new ArrayList<>();
    private String ticket;

    public PublishTurn(Leases leases, String id) {
        this.leases = leases.withTermAtMost(TERM);
        this.id = id;
    }

    /** Waits behind those who are queueing for one of the tables. Costs one listing if nobody is. */
    public void giveWay(Set<String> tables) throws IOException {
        if (!place.isEmpty()) {
            awaitLowerTickets(tables);
        } else if (mustGiveWay(tables)) {
            claim(tables, Duration.ZERO);
        }
    }

    /** Whether others have begun to queue for one of the tables, and this transaction has no place among them. */
    public boolean mustGiveWay(Set<String> tables) throws IOException {
        return place.isEmpty() && !ticketsFor(tables).isEmpty();
    }

    /** Waits as {@link #giveWay} does, and then has the others wait, for some work and its publication. */
    public void claim(Set<String> tables, Duration work) throws IOException {
        if (place.isEmpty()) {
            long last = ticketsFor(tables).stream()
                    .mapToLong(other -> Long.parseLong(other.substring(0, NUMBER_DIGITS)))
                    .max()
                    .orElse(0);
            ticket = StringUtils.leftPad(Long.toString(last + 1), NUMBER_DIGITS, '0') + "-" + id;
            for (String table : tables) {
                place.add(leases.take(prefixOf(table) + ticket));
            }
        }
        awaitLowerTickets(tables);
        place.forEach(lease -> lease.renewFor(work.plus(TO_PUBLISH)));
    }

    @Override
    public void close() {
        place.forEach(Leases.Lease::close);
    }

    private void awaitLowerTickets(Set<String> tables) throws IOException {
        while (ticketsFor(tables).stream().anyMatch(other -> other.compareTo(ticket) < 0)) {
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for a statement on " + tables);
            }
        }
    }

    private List<String> ticketsFor(Set<String> tables) throws IOException {
        Set<String> prefixes = tables.stream().map(PublishTurn::prefixOf).collect(Collectors.toSet());
        return leases.claimedAmong(subject -> prefixes.stream().anyMatch(subject::startsWith)).stream()
                .map(subject -> subject.substring(PREFIX.length() + TABLE_DIGITS + 1))
                .toList();
    }

    private static String prefixOf(String table) {
        return PREFIX + DigestUtils.sha256Hex(table).substring(0, TABLE_DIGITS) + "-";
    }
}
