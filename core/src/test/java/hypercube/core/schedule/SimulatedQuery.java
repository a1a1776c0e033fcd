package hypercube.core.schedule;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One run of a query in a {@link SimulatedNight}. It is planned and reduced, and then joins in one task or in some rounds,
 * all of which are mapped before any joins.
 */
final class SimulatedQuery {
    /**
     * What a query needs, whichever run it is.
     *
     * @param taskMillis how long its one task takes, or each round with every slot to itself
     * @param overrun how many times longer than forecast its rounds take
     * @param readerMillis how long its client dawdles before it reads the rounds
     * @param memory the part of an executor's memory that a cell takes
     * @param scratch the part of each disk that a round takes
     */
    record Work(
            long passMillis,
            long taskMillis,
            int rounds,
            int overrun,
            long readerMillis,
            double memory,
            double scratch) {}

    enum Outcome {
        COMPLETE,
        CANCELLED,
        REFUSED,
        EXHAUSTED
    }

    final class Round {
        final long id = night.nextRound(this);
        final PlannedRound planned = PlannedRound.draw(night.machines, night.random);
        RoundDemand demand;
        boolean isJoining;
        long requestedMillis;
        long mappedMillis = Long.MAX_VALUE;
        int openTasks;
        private Map<String, Long> files = Map.of();
        private SimulatedJoin join;

        SimulatedQuery query() {
            return SimulatedQuery.this;
        }

        void request(boolean isForecast) {
            int slots = night.cluster.slots();
            long cellBytes = (long) (work.memory() * SimulatedCluster.CELL_BYTES);
            demand = new RoundDemand(
                    slots,
                    1e6 * work.taskMillis() * slots,
                    planned.cells(),
                    cellBytes,
                    tiles(isForecast ? 2 : 1),
                    isForecast,
                    SimulatedQuery.this.demand.batch().isPresent());
            requestedMillis = night.clock.millis();
            night.tell(new SchedulerEvent.RoundRequested(id, demand));
        }

        void start() {
            int tasks = demand.tasks();
            openTasks = tasks;
            Map<String, Long> tiles = tiles(1);
            later(night.random.nextLong(1 + work.taskMillis() / 3), () -> {
                files = tiles;
                night.cluster.write(files, 1, night.isCalm);
                night.tell(new SchedulerEvent.RoundMapped(id, files, Map.of()));
                double millis = demand.workNanos() / 1e6 * work.overrun();
                join = new SimulatedJoin(planned, tasks, millis, night.cluster, night.clock, night.random);
                mappedMillis = night.clock.millis();
                openNextRound();
            });
        }

        private void advanced() {
            if (openTasks != join.scheduler.openPartitions() || !isJoining) {
                isJoining = true;
                openTasks = join.scheduler.openPartitions();
                night.tell(
                        openTasks == 0
                                ? new SchedulerEvent.RoundFinished(id)
                                : new SchedulerEvent.RoundAdvanced(id, openTasks));
            }
        }

        private void close() {
            if (join != null) {
                join.cancel();
            }
            night.clock.after(night.random.nextInt(300), () -> {
                night.cluster.write(files, -1, false);
                night.closed(this);
            });
        }

        private Map<String, Long> tiles(int margin) {
            long bytes = (long) (margin * work.scratch() * SimulatedCluster.DISK_BYTES);
            return night.cluster.members.keySet().stream().collect(toMap(executor -> executor, executor -> bytes));
        }
    }

    final String id;
    final QueryDemand demand;
    final Work work;
    final int run;
    boolean hasStarted;
    boolean isInPasses;
    boolean hasEnded;

    private final SimulatedNight night;
    private final List<Round> rounds = new ArrayList<>();
    private SimulatedCluster.Task task;
    private int joined;

    SimulatedQuery(SimulatedNight night, QueryDemand demand, Work work, int run) {
        this.night = night;
        this.id = demand.name() + "#" + run;
        this.demand = demand;
        this.work = work;
        this.run = run;
    }

    void start() {
        hasStarted = true;
        isInPasses = true;
        later(work.passMillis(), () -> {
            isInPasses = false;
            if (work.rounds() == 0) {
                runInOneTask();
            } else {
                openNextRound();
            }
        });
    }

    void end(Outcome outcome) {
        if (!hasEnded) {
            hasEnded = true;
            if (task != null) {
                night.cluster.end(task);
            }
            rounds.forEach(Round::close);
            night.ended(this, outcome);
        }
    }

    private void runInOneTask() {
        task = new SimulatedCluster.Task() {
            @Override
            void begin() {
                night.cluster.work(this, work.taskMillis(), () -> {
                    if (!hasEnded && !executor.isSilent) {
                        night.cluster.finishedTasks++;
                        end(Outcome.COMPLETE);
                    }
                });
            }

            @Override
            void lost() {
                runInOneTask();
            }
        };
        night.cluster.submit(task, id);
    }

    private void openNextRound() {
        if (rounds.size() < work.rounds()) {
            var round = new Round();
            rounds.add(round);
            night.tell(new SchedulerEvent.RoundOpened(round.id, id));
            later(night.random.nextInt(300), () -> round.request(true));
        } else {
            later(
                    work.readerMillis(),
                    () -> rounds.forEach(round -> round.join.start(id, round::advanced, this::joined)));
        }
    }

    private void joined(boolean isComplete) {
        if (!isComplete || ++joined == rounds.size()) {
            end(isComplete ? Outcome.COMPLETE : Outcome.EXHAUSTED);
        }
    }

    void later(long millis, Runnable step) {
        night.clock.after(millis, () -> {
            if (!hasEnded) {
                step.run();
            }
        });
    }
}
