package hypercube.core.exchange;

import hypercube.core.exchange.CallRequest.Branch;
import hypercube.core.exchange.CallRequest.Part;
import hypercube.core.exchange.CallStatus.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Asks many executors with one message. It goes to a root, which changes from call to call, and from there down the
 * {@link RelayGrid}'s tree. One report comes back, in bounded time, and those that are still working are then asked again.
 *
 * <p>A call behaves as if each callee had been asked directly: it runs once, after the earlier calls to that callee, and has
 * no answer but the callee's own. One that has been silent is asked directly, and those below it by another tree. So a
 * dead, frozen or cut-off relay costs only time. See journal/decisions/wide-jobs.md.
 */
public final class TreeCaller {
    /** With fewer callees a tree saves nothing. */
    public static final int FEWEST_IN_TREE = 3;

    private static final int FIRST_WAIT_MILLIS = 200;
    private static final int LONGEST_WAIT_MILLIS = 1600;

    private final Supplier<List<Callee>> members;
    private final IntFunction<RelayGrid> grids;
    private final CallTimer timer;
    private final AtomicInteger turns = new AtomicInteger();

    /** @param members all that may relay, in the order of the grid */
    public TreeCaller(Supplier<List<Callee>> members, IntFunction<RelayGrid> grids, CallTimer timer) {
        this.members = members;
        this.grids = grids;
        this.timer = timer;
    }

    /**
     * Never blocks. An answer fails if its callee does, or the connection to it. That of a frozen callee does not come.
     *
     * @param parts what each callee gets beside the command
     */
    public Map<Callee, CompletableFuture<byte[]>> call(byte[] command, Map<Callee, byte[]> parts) {
        List<Callee> all = parts.size() < FEWEST_IN_TREE ? List.of() : members.get();
        var call = new Call(command, all, grids.apply(all.size()));
        Map<Callee, CompletableFuture<byte[]>> answers = new HashMap<>();
        List<Question> questions = new ArrayList<>();
        parts.forEach((callee, own) -> {
            answers.put(callee, new CompletableFuture<>());
            questions.add(new Question(callee, callee.nextPart(own), answers.get(callee), false));
        });
        call.ask(questions, FIRST_WAIT_MILLIS);
        return answers;
    }

    /** @param wasMissed whether the last tree did not reach it. If the next fails too, many links may be cut */
    private record Question(Callee callee, Part part, CompletableFuture<byte[]> answer, boolean wasMissed) {
        Question delivered() {
            return new Question(callee, part.delivered(), answer, false);
        }

        boolean isSmall() {
            return part.own().map(own -> own.length).orElse(0) <= CallRelay.MOST_RELAYED_BYTES;
        }
    }

    private final class Call {
        private final byte[] command;
        private final List<Callee> all;
        private final RelayGrid grid;
        private final Map<Callee, Integer> places = new HashMap<>();

        Call(byte[] command, List<Callee> all, RelayGrid grid) {
            this.command = command;
            this.all = all;
            this.grid = grid;
            IntStream.range(0, all.size()).forEach(place -> places.put(all.get(place), place));
        }

        void ask(List<Question> questions, int waitMillis) {
            Map<Boolean, List<Question>> byRoute = questions.stream()
                    .collect(Collectors.partitioningBy(
                            one -> places.containsKey(one.callee) && one.callee.isInTree() && one.isSmall()));
            byRoute.get(false).forEach(this::askDirectly);
            if (byRoute.get(true).size() < FEWEST_IN_TREE) {
                byRoute.get(true).forEach(this::askDirectly);
            } else {
                askByTree(byRoute.get(true), waitMillis);
            }
        }

        private void askDirectly(Question question) {
            Callee callee = question.callee;
            Branch alone = callee.branch(Optional.of(question.part), List.of());
            callee.send(new CallRequest(true, 0, commandFor(List.of(question)), alone))
                    .whenComplete((answer, failure) -> {
                        if (failure == null) {
                            question.answer.complete(answer);
                        } else {
                            callee.release(question.part.released());
                            callee.release(question.part.number());
                            question.answer.completeExceptionally(failure);
                        }
                    });
        }

        private void askByTree(List<Question> questions, int waitMillis) {
            Question root = questions.get(Math.floorMod(turns.getAndIncrement(), questions.size()));
            var request = new CallRequest(false, waitMillis, commandFor(questions), tree(root, questions));
            new CallStatus(root.callee.id(), State.SILENT)
                    .unless(() -> root.callee.send(request), request.patienceMillis(), timer)
                    .thenAccept(report -> hear(CallStatus.byCallee(report), questions, waitMillis));
        }

        private void hear(Map<Long, CallStatus> statuses, List<Question> questions, int waitMillis) {
            all.stream()
                    .filter(member -> statuses.containsKey(member.id())
                            && statuses.get(member.id()).state() == State.SILENT)
                    .forEach(silent -> silent.exclude(timer));
            List<Question> again = new ArrayList<>();
            for (Question question : questions) {
                CallStatus status = statuses.get(question.callee.id());
                if (status == null) {
                    if (question.wasMissed) {
                        question.callee.exclude(timer);
                    }
                    again.add(new Question(question.callee, question.part, question.answer, true));
                } else if (status.state() == State.ANSWERED) {
                    question.callee.release(question.part.number());
                    question.answer.complete(status.answer());
                } else if (status.state() == State.WORKING) {
                    again.add(question.delivered());
                } else {
                    askDirectly(status.state() == State.HELD ? question.delivered() : question);
                }
            }
            // Later calls wait for one that is not delivered, so its patience must not grow.
            boolean areDelivered = again.stream().allMatch(one -> one.part.own().isEmpty());
            ask(again, areDelivered ? Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS) : FIRST_WAIT_MILLIS);
        }

        private byte[] commandFor(List<Question> questions) {
            return questions.stream().anyMatch(one -> one.part.own().isPresent()) ? command : new byte[0];
        }

        /** It keeps to the grid's links, whose connections exist, except in a row whose relay is left out. */
        private Branch tree(Question root, List<Question> questions) {
            int top = places.get(root.callee);
            Map<Integer, List<Question>> byRelay = questions.stream()
                    .filter(one -> one != root)
                    .collect(Collectors.groupingBy(one -> relayOf(places.get(one.callee), top)));
            List<Branch> below = new ArrayList<>();
            byRelay.forEach((place, group) -> {
                if (place == top) {
                    below.addAll(leaves(group, root.callee));
                } else {
                    Callee relay = all.get(place).isInTree() ? all.get(place) : group.get(0).callee;
                    Optional<Part> own = group.stream()
                            .filter(one -> one.callee == relay)
                            .map(Question::part)
                            .findAny();
                    below.add(relay.branch(own, leaves(group, relay)));
                }
            });
            return root.callee.branch(Optional.of(root.part), below);
        }

        private int relayOf(int place, int top) {
            return grid.shareAColumn(place, top) ? place : grid.nextHop(place, top);
        }

        private List<Branch> leaves(List<Question> group, Callee relay) {
            return group.stream()
                    .filter(one -> one.callee != relay)
                    .map(one -> one.callee.branch(Optional.of(one.part), List.of()))
                    .toList();
        }
    }
}
