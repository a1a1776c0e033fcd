package hypercube.core.round;

import hypercube.core.plan.Plan;
import hypercube.core.report.BlockReport;
import hypercube.core.shuffle.Slice;
import hypercube.core.shuffle.TileTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides who joins what. The host's tasks are only seats: wherever one is started, it asks here for slice after slice,
 * and is given those whose tiles are on its executor. So slices stay with their tiles whatever the scheduler does.
 *
 * <p>Every slice is in the output exactly once, because of three rules.
 *
 * <ol>
 *   <li>An attempt can finish only by being told that it is done, which <i>seals</i> its seat: every later attempt
 *       there repeats the same slices.
 *   <li>The slices of an attempt that ends unsealed wait again, and it is never told that it is done.
 *   <li>The last seat is not sealed while any slice waits.
 * </ol>
 */
public final class Placement {
    private static final long REAP_EVERY_MILLIS = 50;
    private static final long PATIENCE_MILLIS = 20_000;
    private static final long PATIENCE_WITH_HEIR_MILLIS = 600_000;
    private static final long WORTH_HELPING_MILLIS = 2_000;
    private static final long URGENT_MILLIS = 10_000;
    /** What help may add to the estimate unless it is urgent. */
    private static final double SPARE = 0.08;

    /** Cells of at most half the rows can always be dealt to this many executors so that none has more than half. */
    private static final int SAFE_EXECUTORS = 3;

    /** A wave of cells is the last if it has work for at most one attempt in this many. */
    private static final int LAST_WAVE = 6;

    private static final double MOSTLY_DONE = 0.6;

    /** What the host knows. */
    public interface Cluster {
        long millis();

        Set<String> executors();

        /** False if the only executor is the driver itself. */
        boolean outlivesAnExecutor();

        /** Those of the tasks that it no longer counts as running, and whose output it will therefore not take. */
        Set<Long> ended(Collection<Long> tasks);

        /** Whether idle tasks may keep their slots, to be at hand for a loss. */
        boolean hasSlotsToSpare();
    }

    private record Taken(Lot lot, Slice slice) {}

    private static final class Seat {
        Worker owner;
        List<Taken> sealed;

        /** What repeating it would fetch. */
        long sealedRows;

        /** The attempt whose output stands, as far as is known here. */
        Attempt sealer;

        /** When its attempts began to decline, or 0. */
        long decliningMillis;

        boolean isFresh() {
            return sealed == null && (owner == null || owner.taken.isEmpty());
        }
    }

    private static final class Worker {
        final Attempt attempt;
        final List<Taken> taken = new ArrayList<>();
        Lot lot;
        long sinceMillis;
        boolean fetching;
        boolean duplicate;

        Worker(Attempt attempt) {
            this.attempt = attempt;
        }
    }

    private final Cluster cluster;
    private final Lots lots;
    private final Ledger ledger;
    private final Seat[] seats;
    private final Map<Attempt, Worker> workers = new HashMap<>();
    private final Set<Attempt> revoked = new HashSet<>();
    /** Tasks that have been given work, and would lose it by declining. */
    private final Set<Long> employed = new HashSet<>();

    private final List<BlockReport.Event> events = new ArrayList<>();
    private final long[] cellMillis;
    private final int slices;
    private int unsealed;
    private int finishedSlices;
    private long usualFetchMillis;
    private long longestLotMillis;
    private long startedMillis;
    private long reapedMillis;

    /** The executor that redoes all that was lost, when the slack is too small for several to fetch the same lots. */
    private String heir;
    /**
     * Attempts whose consumer stopped reading, as under a LIMIT that is met. Nothing more is needed while one stands, and
     * each keeps its slices until its own output is asked for again.
     */
    private final Set<Worker> sufficient = new HashSet<>();

    /** @param slots how many tasks could usefully run at once */
    public Placement(Plan plan, TileTotals totals, int slicesPerCell, int slots, Cluster cluster) {
        this.cluster = cluster;
        this.lots = new Lots(plan, totals, slicesPerCell);
        this.ledger = new Ledger(lots.owedRows(), unavoidableExposure());
        this.cellMillis = new long[lots.cellRows().length];
        this.slices = lots.slices();
        this.unsealed = Math.max(1, Math.min(slots, slices));
        this.seats = new Seat[unsealed];
        Arrays.setAll(seats, seat -> new Seat());
    }

    /** With fewer than three executors, nothing keeps one of them from taking every cell. */
    private long unavoidableExposure() {
        int executors = cluster.executors().size();
        return !cluster.outlivesAnExecutor() ? 0 : lots.largestShare(executors < 3 ? 1 : executors);
    }

    public int seats() {
        return seats.length;
    }

    /** What the cells fetch if nothing fails, exactly, and on a very small cluster a reserve. */
    public long estimatedRows() {
        return ledger.estimate();
    }

    public long[] cellRows() {
        return lots.cellRows();
    }

    /** The seats that are not yet sealed. With none, the join is finished. */
    public synchronized int openSeats() {
        return unsealed;
    }

    public synchronized boolean hasUnattendedWork() {
        return sufficient.isEmpty() && !lots.unattended().isEmpty();
    }

    public synchronized double progress() {
        return unsealed == 0 ? 1 : Math.min(1, (double) finishedSlices / Math.max(1, slices));
    }

    public synchronized BlockReport report(int workerCount, int round, Map<String, Long> phaseMillis) {
        return new BlockReport(
                workerCount,
                round,
                ledger.rows(),
                ledger.bytes(),
                Arrays.stream(lots.cellRows()).boxed().toList(),
                Arrays.stream(cellMillis).boxed().toList(),
                phaseMillis,
                List.copyOf(events));
    }

    public synchronized void note(String what) {
        if (events.size() < 1000) {
            events.add(new BlockReport.Event(cluster.millis(), what));
        }
    }

    /** Finishes the attempt's slice, if it has one, and says what is next. {@code held} are its executor's lots. */
    public synchronized Answer claim(Attempt attempt, Set<Integer> held) {
        startedMillis = startedMillis == 0 ? cluster.millis() : startedMillis;
        Seat seat = seats[attempt.seat()];
        // A sealed seat is asked for after a loss, and all that was lost must be owed before the slack is judged.
        if (seat.sealed != null && !workers.containsKey(attempt)
                || cluster.millis() - reapedMillis >= REAP_EVERY_MILLIS) {
            reap();
        }
        if (revoked.contains(attempt)) {
            return new Answer.Revoked();
        }
        Worker worker = workers.computeIfAbsent(attempt, Worker::new);
        finishSlice(worker);
        if (seat.sealed != null) {
            // While a duplicate waited, the first attempt finished. The host will ask again only if it must.
            return worker.duplicate ? dismiss(worker, new Answer.Decline()) : repeat(worker, seat, held);
        }
        if (seat.owner != null && seat.owner != worker) {
            if (!sufficient.contains(seat.owner)) {
                worker.duplicate = true;
                return seat.owner.attempt.task() == attempt.task() ? new Answer.Revoked() : waitAWhile();
            }
            revoke(seat.owner);
        }
        seat.owner = worker;
        return sufficient.isEmpty() ? assign(worker, seat, held) : seal(worker, seat);
    }

    /** The attempt failed. Its executor keeps the lot that it was in. */
    public synchronized void failed(Attempt attempt) {
        Worker worker = workers.get(attempt);
        if (worker != null) {
            if (worker.lot != null) {
                worker.lot.keeper = attempt.executor();
            }
            giveBack(List.of(worker));
        }
    }

    /** The attempt succeeded without reading to the end. */
    public synchronized void stoppedEarly(Attempt attempt) {
        Worker worker = workers.remove(attempt);
        if (worker != null) {
            finishSlice(worker);
            if (seats[attempt.seat()].owner == worker) {
                sufficient.add(worker);
            }
        }
    }

    /** Charges rows that are fetched a second time because they arrived damaged. False if that cannot be afforded. */
    public synchronized boolean refetch(String executor, long rows, long bytes) {
        if (rows > slack()) {
            return false;
        }
        ledger.charge(executor, rows, bytes);
        return true;
    }

    private Answer assign(Worker worker, Seat seat, Set<Integer> held) {
        // Its own lot comes first, since the executor drops a lot that everybody has left.
        Lot own = worker.taken.isEmpty() ? null : worker.taken.get(worker.taken.size() - 1).lot;
        if (own != null && held.contains(own.id) && !own.waiting.isEmpty()) {
            return take(worker, own, held);
        }
        if (isNeededByHeir(worker) && mayDecline(worker, PATIENCE_WITH_HEIR_MILLIS)) {
            return dismiss(worker, new Answer.Decline());
        }
        cutLastWave(worker);
        Optional<Lot> next = lots.unattended().stream().findFirst();
        for (int id : held) {
            if (!lots.get(id).waiting.isEmpty()) {
                boolean declines = next.isPresent() && isNeededElsewhere(worker) && mayDecline(worker, PATIENCE_MILLIS);
                return declines ? dismiss(worker, new Answer.Decline()) : take(worker, lots.get(id), held);
            }
        }
        if (next.isEmpty()) {
            next = neediest(worker);
            if (next.isEmpty()) {
                return cluster.hasSlotsToSpare() && othersAreWorking(worker) ? waitAWhile() : seal(worker, seat);
            }
            return take(worker, next.get(), held);
        }
        Lot lot = next.get();
        boolean inherited = isInherited(lot);
        if (inherited ? !inherits(worker) : belongsElsewhere(lot, worker) || isNeededElsewhere(worker)) {
            if (mayDecline(worker, inherited ? PATIENCE_WITH_HEIR_MILLIS : PATIENCE_MILLIS)) {
                return dismiss(worker, new Answer.Decline());
            }
            if (!worker.taken.isEmpty() && unsealed > 1) {
                return seal(worker, seat);
            }
        }
        return take(worker, lot, held);
    }

    /** A few cells more than there are executors, as after an early loss, would otherwise double the join's time. */
    private void cutLastWave(Worker worker) {
        int left = lots.unattended().size();
        if (left > 0 && left * LAST_WAVE <= workers.size() && !worker.taken.isEmpty() && cluster.hasSlotsToSpare()) {
            Lot lot = lots.unattended().iterator().next();
            if (!lot.fetched) {
                cut(lot, Math.min(spare() - lots.owedRows(), slack() - orphanedRows() - ledger.largestExposure()));
            }
        }
    }

    private void cut(Lot lot, long extraRows) {
        int pieces = lots.cut(lot, extraRows, workers.size());
        if (pieces > 1) {
            note("Cell %d is cut into %d parts".formatted(lot.cell, pieces));
        }
    }

    /** What may yet be fetched for speed alone. */
    private long spare() {
        return (long) ((1 + SPARE) * ledger.estimate()) - ledger.rows();
    }

    /** The last fresh seats are kept for executors that have nothing yet, or the rest would fall on too few. */
    private boolean isNeededElsewhere(Worker worker) {
        int missing = SAFE_EXECUTORS - ledger.exposed().size();
        return missing > 0
                && worker.taken.isEmpty()
                && ledger.exposed().contains(worker.attempt.executor())
                && freshSeats() <= missing
                && cluster.executors().size() >= SAFE_EXECUTORS;
    }

    /** A seat that has begun elsewhere cannot move, so the last fresh one is kept for the heir while it has lots to redo. */
    private boolean isNeededByHeir(Worker worker) {
        return worker.taken.isEmpty()
                && freshSeats() == 1
                && lots.unattended().stream().anyMatch(this::isInherited)
                && !inherits(worker);
    }

    private long freshSeats() {
        return Arrays.stream(seats).filter(Seat::isFresh).count();
    }

    /** A lot that a living executor has kept need not be fetched again, and stays there. */
    private boolean isInherited(Lot lot) {
        return lot.fetched
                && needsHeir()
                && (lot.keeper == null
                        || lot.keeper.equals(heir)
                        || !cluster.executors().contains(lot.keeper));
    }

    /** Whether the slack would run out if each seat that was sealed on a lost executor fetched its lots for itself. */
    private boolean needsHeir() {
        return slack() < orphanedRows();
    }

    private long orphanedRows() {
        Set<String> executors = cluster.executors();
        return Arrays.stream(seats)
                .filter(seat -> seat.sealed != null && !executors.contains(seat.sealer.executor()))
                .mapToLong(seat -> seat.sealedRows)
                .sum();
    }

    /** The first executor to ask becomes the heir. */
    private boolean inherits(Worker worker) {
        if (heir == null || !cluster.executors().contains(heir)) {
            heir = worker.attempt.executor();
        }
        return heir.equals(worker.attempt.executor());
    }

    /** Whether another executor has the lot and it is too dear to fetch again, or this one is already too dear to lose. */
    private boolean belongsElsewhere(Lot lot, Worker worker) {
        String executor = worker.attempt.executor();
        if (lot.keeper != null && ledger.largestExposure() > slack()) {
            return !lot.keeper.equals(executor) && cluster.executors().contains(lot.keeper);
        }
        if (ledger.exposure(executor) + lot.rows() <= slack()) {
            return false;
        }
        Set<String> executors = cluster.executors();
        return executors.size() > 2
                && executors.stream().anyMatch(other -> ledger.exposure(other) + lot.rows() <= slack());
    }

    /** The lot that is furthest behind, if fetching it a second time would pay and leaves enough for a loss. */
    private Optional<Lot> neediest(Worker worker) {
        long exposure = ledger.exposure(worker.attempt.executor());
        long affordable = Math.min(slack() - ledger.largestExposure(), (slack() - exposure) / 2);
        Optional<Lot> neediest = lots.attended().stream()
                .filter(lot -> lot.rows() <= affordable && (lot.rows() <= spare() || isUrgent(lot)))
                .filter(lot -> millisLeft(lot) > Math.max(WORTH_HELPING_MILLIS, 2 * usualFetchMillis))
                .max(Comparator.comparingLong(this::millisLeft));
        neediest = neediest.filter(lot -> lot.rows() <= slack() - orphanedRows());
        neediest.ifPresent(lot -> note("Executor %s helps with cell %d, which is far behind the others"
                .formatted(worker.attempt.executor(), lot.cell)));
        return neediest;
    }

    /** Being long is not enough: most work must be done, and the lot far slower than any that has ended. */
    private boolean isUrgent(Lot lot) {
        return progress() > MOSTLY_DONE
                && longestLotMillis > 0
                && millisLeft(lot) > Math.max(URGENT_MILLIS, 2 * longestLotMillis);
    }

    private long millisLeft(Lot lot) {
        long overdue = cluster.millis() - lot.startedMillis - 2 * usualFetchMillis;
        long each = lot.timedSlices > 0 ? lot.sliceMillis / lot.timedSlices : usualFetchMillis > 0 ? overdue : 0;
        return each * lot.waiting.size() / lot.workers;
    }

    private Answer repeat(Worker worker, Seat seat, Set<Integer> held) {
        boolean askedAgain = seat.sealer.execution() != worker.attempt.execution();
        if (worker.taken.size() == seat.sealed.size()) {
            seat.sealer = askedAgain ? seat.sealer : worker.attempt;
            return dismiss(worker, new Answer.Done());
        }
        Taken next = seat.sealed.get(worker.taken.size());
        boolean orphaned = !askedAgain && !cluster.executors().contains(seat.sealer.executor());
        if (orphaned && needsHeir() && !inherits(worker) && mayDecline(worker, PATIENCE_WITH_HEIR_MILLIS)) {
            return dismiss(worker, new Answer.Decline());
        }
        if (!held.contains(next.lot.id)) {
            String keeper = next.lot.keeper;
            boolean keptElsewhere =
                    !orphaned && keeper != null && cluster.executors().contains(keeper);
            if (askedAgain) {
                ledger.allow(next.lot.manifest);
            } else if (keptElsewhere && 2 * next.lot.rows() > slack() && mayDecline(worker, PATIENCE_MILLIS)) {
                return dismiss(worker, new Answer.Decline());
            } else {
                next.lot.keeper = worker.attempt.executor();
                note("Executor %s joins part of cell %d again, since its output was lost"
                        .formatted(next.lot.keeper, next.lot.cell));
            }
        }
        return grant(worker, next, held, !askedAgain);
    }

    private Answer take(Worker worker, Lot lot, Set<Integer> held) {
        boolean keep = lot.fetched && worker.attempt.executor().equals(heir);
        Answer answer = grant(worker, new Taken(lot, lot.waiting.peek()), held, keep);
        if (answer instanceof Answer.Work) {
            lot.waiting.remove();
            lot.keeper = null;
            lot.startedMillis = lot.workers++ == 0 ? cluster.millis() : lot.startedMillis;
            worker.lot = lot;
            lots.review(lot);
        }
        return answer;
    }

    private Answer grant(Worker worker, Taken next, Set<Integer> held, boolean keep) {
        Lot lot = next.lot;
        boolean fetches = !held.contains(lot.id);
        if (fetches && lot.rows() > ledger.left()) {
            return new Answer.Exhausted(("So much work was lost that redoing it would shuffle more than 1.5 times the"
                            + " estimate of %,d rows; %,d are shuffled so far. Run the query again.")
                    .formatted(ledger.estimate(), ledger.rows()));
        }
        if (fetches) {
            ledger.charge(worker.attempt.executor(), lot.rows(), lot.manifest.bytes());
        }
        lot.fetched = true;
        seats[worker.attempt.seat()].decliningMillis = 0;
        worker.fetching = worker.taken.isEmpty() || worker.taken.get(worker.taken.size() - 1).lot != lot;
        worker.taken.add(next);
        employed.add(worker.attempt.task());
        worker.sinceMillis = cluster.millis();
        return new Answer.Work(next.slice, lot.id, fetches ? lot.manifest : null, keep);
    }

    private void finishSlice(Worker worker) {
        Lot lot = leave(worker);
        if (lot != null) {
            long millis = cluster.millis() - worker.sinceMillis;
            cellMillis[lot.cell] += millis;
            finishedSlices++;
            if (lot.waiting.isEmpty()) {
                longestLotMillis = Math.max(longestLotMillis, cluster.millis() - lot.startedMillis + 1);
            }
            if (worker.fetching) {
                usualFetchMillis = usualFetchMillis == 0 ? millis + 1 : (7 * usualFetchMillis + millis) / 8 + 1;
            } else {
                lot.sliceMillis += millis;
                lot.timedSlices++;
            }
        }
    }

    private Lot leave(Worker worker) {
        Lot lot = worker.lot;
        if (lot != null) {
            worker.lot = null;
            lot.workers--;
            lots.review(lot);
        }
        return lot;
    }

    private Answer seal(Worker worker, Seat seat) {
        seat.sealed = worker.taken;
        seat.sealedRows = worker.taken.stream()
                .map(Taken::lot)
                .distinct()
                .mapToLong(Lot::rows)
                .sum();
        seat.sealer = worker.attempt;
        unsealed--;
        return dismiss(worker, new Answer.Done());
    }

    /** The attempt will not ask again. It has sealed its seat, or has taken nothing of its own. */
    private Answer dismiss(Worker worker, Answer answer) {
        workers.remove(worker.attempt);
        Seat seat = seats[worker.attempt.seat()];
        seat.owner = seat.owner == worker ? null : seat.owner;
        return answer;
    }

    private void reap() {
        reapedMillis = cluster.millis();
        Set<Long> ended =
                cluster.ended(workers.keySet().stream().map(Attempt::task).toList());
        List<Worker> dead = workers.values().stream()
                .filter(worker -> ended.contains(worker.attempt.task()))
                .toList();
        dead.stream().map(worker -> worker.attempt.executor()).distinct().forEach(executor -> {
            ledger.forget(executor);
            note("Executor %s is lost, and its slices wait for others".formatted(executor));
        });
        giveBack(dead);
    }

    /** Lost lots are cut up, so that several survivors can each take a part and fetch only that. */
    private void giveBack(List<Worker> dead) {
        Set<Lot> orphans = new LinkedHashSet<>();
        dead.forEach(worker -> orphans.addAll(revoke(worker)));
        for (Lot lot : orphans) {
            if (lot.workers == 0 && lot.keeper == null && workers.size() > 1) {
                cut(lot, slack() - orphanedRows() - ledger.largestExposure() / 2);
            }
        }
    }

    /** Returns the lots that have slices waiting again. */
    private List<Lot> revoke(Worker worker) {
        revoked.add(worker.attempt);
        sufficient.remove(worker);
        boolean owner = seats[worker.attempt.seat()].owner == worker;
        leave(worker);
        dismiss(worker, null);
        if (!owner) {
            return List.of();
        }
        for (Taken taken : worker.taken) {
            taken.lot.waiting.add(taken.slice);
            lots.review(taken.lot);
        }
        return worker.taken.stream().map(Taken::lot).distinct().toList();
    }

    /** What may be fetched beyond what is already owed. */
    private long slack() {
        return ledger.left() - lots.owedRows();
    }

    /** Declining waits for a slot on the right executor, which is worth some time and not all. */
    private boolean mayDecline(Worker worker, long patienceMillis) {
        if (employed.contains(worker.attempt.task())) {
            return false;
        }
        Seat seat = seats[worker.attempt.seat()];
        seat.decliningMillis = seat.decliningMillis == 0 ? cluster.millis() : seat.decliningMillis;
        return cluster.millis() - seat.decliningMillis < patienceMillis;
    }

    private boolean othersAreWorking(Worker worker) {
        return workers.values().stream()
                .anyMatch(other -> other.lot != null && other.attempt.task() != worker.attempt.task());
    }

    private Answer waitAWhile() {
        return new Answer.Wait(Math.min(500, 5 + (cluster.millis() - startedMillis) / 100));
    }
}
