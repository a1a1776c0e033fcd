package hypercube.cluster.report;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Asks machines' supervisors, all at once. A machine that does not answer in time is left out of the result. */
public final class NodeStatusClient {
    private final ClusterSpec spec;
    private final HttpRequests http;
    private final ExecutorService askers = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "ask-peer");
        thread.setDaemon(true);
        return thread;
    });

    public NodeStatusClient(ClusterSpec spec) {
        this.spec = spec;
        this.http = new HttpRequests(spec.patience().dividedBy(4), Map.of(), spec.tls());
    }

    public Map<Machine, NodeReport> reports(List<Machine> machines) {
        return ask(machines, "GET", "report", NodeReport.class);
    }

    public Map<Machine, DaemonHealth> health(DaemonRole role) {
        return health(role, spec.with(role));
    }

    public Map<Machine, DaemonHealth> health(DaemonRole role, List<Machine> machines) {
        return ask(machines, "GET", "health/" + role, DaemonHealth.class);
    }

    public long count(DaemonRole role, Predicate<DaemonHealth> condition) {
        return health(role).values().stream().filter(condition).count();
    }

    public boolean haveLeader(DaemonRole role) {
        return count(role, DaemonHealth::leader) > 0;
    }

    public List<QuorumMember> members(DaemonRole role, List<Machine> machines) {
        return List.copyOf(
                ask(machines, "GET", "member/" + role, QuorumMember.class).values());
    }

    /** How many starts of each machine's daemon have failed since it last served. */
    public Map<Machine, Long> failedStarts(DaemonRole role, List<Machine> machines) {
        return ask(machines, "GET", "failed-starts/" + role, Long.class);
    }

    /** Those of the coordinators whose journals are known to have forgotten nothing. */
    public List<Machine> continuousJournals(List<Machine> coordinators) {
        Map<Machine, Boolean> answers = ask(coordinators, "GET", "continuous", Boolean.class);
        return answers.keySet().stream().filter(answers::get).toList();
    }

    public Map<Machine, JournalNews> journalNews(List<Machine> coordinators) {
        return ask(coordinators, "GET", "news", JournalNews.class);
    }

    /** The coordinators that each machine is bound to. The text is empty if it is not bound. */
    public Map<Machine, String> fixedCoordinators(List<Machine> machines) {
        return ask(machines, "GET", "coordinators", String.class);
    }

    /** Whether a NameNode that answers has an image of the file tree from which it may start. */
    public boolean haveImage() {
        return ask(spec.with(DaemonRole.NAMENODE), "GET", "has-image", Boolean.class)
                .containsValue(true);
    }

    /** Whether the cluster can do without the machine's blocks. Empty unless a NameNode leads that lacks no copy. */
    public Optional<Boolean> isDrained(Machine machine) {
        return ask(spec.with(DaemonRole.NAMENODE), "GET", "drained/" + machine.name(), Boolean.class).values().stream()
                .reduce(Boolean::logicalAnd);
    }

    /** Lets the journals start without the coordinators that they wait for, and returns the names of those. */
    public List<String> acceptLoss() {
        List<Machine> coordinators = spec.with(DaemonRole.JOURNAL);
        String command = "accept-loss/" + JournalNews.Loss.newId();
        Map<Machine, String[]> answers = ask(coordinators, "POST", command, String[].class);
        List<String> givenUp =
                answers.values().stream().flatMap(Arrays::stream).distinct().toList();
        List<String> unheard = coordinators.stream()
                .filter(machine -> !answers.containsKey(machine) && !givenUp.contains(machine.name()))
                .map(Machine::name)
                .toList();
        if (!givenUp.isEmpty() && !unheard.isEmpty()) {
            throw new CodedException(
                    ErrorCode.CLUSTER_NOT_READY,
                    "%s did not answer or was not ready, and may still wait for %s. The others have accepted the loss. Run the command again."
                            .formatted(String.join(", ", unheard), String.join(", ", givenUp)));
        }
        return givenUp;
    }

    /** The finished segments on a coordinator's disk. */
    public List<LogSegment> segments(Machine coordinator) throws IOException {
        var answer = http.send("GET", spec.endpoint(coordinator, Port.NODE) + "/segments");
        return List.of(HttpRequests.JSON.readValue(answer, LogSegment[].class));
    }

    public void download(Machine coordinator, LogSegment segment, Path target) throws IOException {
        http.download(spec.endpoint(coordinator, Port.NODE) + "/segment/" + segment.first(), target);
    }

    /** Empty while no master leads. */
    public Optional<MasterRegistration> enrolment(Machine machine) {
        return ask(spec.with(DaemonRole.MASTER), "GET", "enrolment/" + machine.name(), MasterRegistration.class)
                .values()
                .stream()
                .findFirst();
    }

    /** Whether the other coordinators find a machine silent too: some say so, and none denies it. */
    public boolean confirmSilence(Machine suspect, Machine accuser) {
        var others = spec.with(DaemonRole.ZOOKEEPER).stream()
                .filter(machine -> !machine.equals(suspect) && !machine.equals(accuser))
                .toList();
        var opinions = ask(others, "GET", "silence/" + suspect.name(), Boolean.class);
        return opinions.containsValue(true) && !opinions.containsValue(false);
    }

    /** Tells the machines that they are founding a new cluster, and returns those that heard. */
    public List<Machine> found(List<Machine> machines) {
        return List.copyOf(ask(machines, "POST", "found", Boolean.class).keySet());
    }

    private <T> Map<Machine, T> ask(List<Machine> machines, String method, String question, Class<T> type) {
        var asked = new LinkedHashMap<Machine, CompletableFuture<Optional<T>>>();
        for (var machine : machines) {
            var url = spec.endpoint(machine, Port.NODE) + "/" + question;
            asked.put(machine, CompletableFuture.supplyAsync(() -> ask(method, url, type), askers));
        }
        var answers = new LinkedHashMap<Machine, T>();
        asked.forEach((machine, answer) -> answer.join().ifPresent(value -> answers.put(machine, value)));
        return answers;
    }

    private <T> Optional<T> ask(String method, String url, Class<T> type) {
        try {
            return Optional.ofNullable(HttpRequests.JSON.readValue(http.send(method, url), type));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
