package hypercube.core.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The executors' scratch space: what their disks have free, less what rounds have been promised and have yet to write.
 *
 * <p>The disks are measured, so whatever else fills them is accounted for: Spark's own shuffles, and other programs. All
 * amounts that pass in are bytes by executor. Executors that share a disk share its space, and one that has not been
 * measured is assumed to have room.
 */
final class ScratchAccount {
    /** The rest is for the shuffles and spills of Spark's own operators, whose size nobody knows beforehand. */
    private static final double USABLE = 0.9;

    enum Verdict {
        FITS,
        FITS_LATER,
        NEVER_FITS
    }

    private static final class Reservation {
        String query;
        Map<String, Long> written = Map.of();
        Map<String, Long> unwritten;

        /** What it had yet to write when the last measurement began. If that saw the files, they count twice. */
        Map<String, Long> unseen;

        boolean isDeleted;
    }

    private final Map<Long, Reservation> reservations = new HashMap<>();
    private Map<String, String> diskOf = Map.of();

    /** By disk. */
    private final Map<String, Long> room = new HashMap<>();

    void measurementBegins() {
        reservations.values().removeIf(reservation -> reservation.isDeleted);
        reservations.values().forEach(reservation -> reservation.unseen = reservation.unwritten);
    }

    void measured(Collection<ClusterReading.OfExecutor> executors) {
        diskOf = executors.stream()
                .collect(Collectors.toMap(ClusterReading.OfExecutor::executor, ClusterReading.OfExecutor::disk));
        room.clear();
        executors.forEach(one -> room.put(one.disk(), (long) (USABLE * one.freeBytes())));
        reservations.values().forEach(reservation -> take(reservation.unseen));
    }

    void reserve(long round, String query, Map<String, Long> needed) {
        var reservation = new Reservation();
        reservation.query = query;
        reservation.unwritten = needed;
        reservation.unseen = needed;
        reservations.put(round, reservation);
        take(needed);
    }

    void mapped(long round, Map<String, Long> written, Map<String, Long> unwritten) {
        reservations.get(round).written = written;
        reservations.get(round).unwritten = unwritten;
    }

    /** The space comes back with the next measurement. */
    void deleted(long round) {
        if (reservations.containsKey(round)) {
            reservations.get(round).isDeleted = true;
        }
    }

    boolean fitsEveryDisk(Map<String, Long> needed) {
        return shortOf(byDisk(needed), room).isEmpty();
    }

    /**
     * A query keeps its files until it ends, so nobody may count on those of a query that is waiting itself. A disk that no
     * waiting can help refuses no query while the others could take its part: its executor will leave, as a lost one.
     */
    Verdict judge(Map<String, Long> needed, Set<String> waitingQueries) {
        var passing = new HashMap<String, Long>();
        for (Reservation other : reservations.values()) {
            if (other.isDeleted || !waitingQueries.contains(other.query)) {
                // A round that is still mapping may have written any part of its tiles.
                add(other.written.isEmpty() ? other.unwritten : other.written, passing);
                add(other.unseen, passing);
            }
        }
        var roomLater = new HashMap<>(room);
        add(byDisk(passing), roomLater);
        Map<String, Long> onDisks = byDisk(needed);
        if (shortOf(onDisks, room).equals(shortOf(onDisks, roomLater)) && total(onDisks) <= total(room)) {
            return Verdict.FITS;
        }
        return total(onDisks) > total(roomLater) ? Verdict.NEVER_FITS : Verdict.FITS_LATER;
    }

    String shortage(Map<String, Long> needed) {
        return ("The join needs %,d bytes of scratch space, and the workers' disks have %,d to spare. "
                        + "Try later, free some space there, or narrow the query.")
                .formatted(total(byDisk(needed)), total(room));
    }

    private void take(Map<String, Long> amounts) {
        byDisk(amounts).forEach((disk, bytes) -> room.merge(disk, -bytes, Long::sum));
    }

    private Map<String, Long> byDisk(Map<String, Long> amounts) {
        var disks = new HashMap<String, Long>();
        amounts.forEach((executor, bytes) -> {
            if (diskOf.containsKey(executor)) {
                disks.merge(diskOf.get(executor), bytes, Long::sum);
            }
        });
        return disks;
    }

    private static Set<String> shortOf(Map<String, Long> needed, Map<String, Long> free) {
        return needed.keySet().stream()
                .filter(disk -> needed.get(disk) > Math.max(0, free.get(disk)))
                .collect(Collectors.toSet());
    }

    private static long total(Map<String, Long> disks) {
        return disks.values().stream().mapToLong(bytes -> Math.max(0, bytes)).sum();
    }

    private static void add(Map<String, Long> amounts, Map<String, Long> sums) {
        amounts.forEach((key, bytes) -> sums.merge(key, bytes, Long::sum));
    }
}
