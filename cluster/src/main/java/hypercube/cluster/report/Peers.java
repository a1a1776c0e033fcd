package hypercube.cluster.report;

import hypercube.cluster.layout.Layout;
import hypercube.cluster.layout.Machine;
import hypercube.cluster.layout.Port;
import hypercube.cluster.layout.Role;
import hypercube.gateway.quarantine.SupervisorClient;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Asks machines' supervisors, all at once. A machine that does not answer in time is left out of the result. */
public final class Peers {
    public static final String PASSWORD_HEADER = SupervisorClient.PASSWORD_HEADER;

    private final Layout layout;
    private final Http http;
    private final ExecutorService askers = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "ask-peer");
        thread.setDaemon(true);
        return thread;
    });

    public Peers(Layout layout) {
        this.layout = layout;
        this.http = new Http(layout.patience().dividedBy(4), Map.of(PASSWORD_HEADER, password(layout)));
    }

    /** What supervisors show each other; empty in a cluster without secrets. */
    public static String password(Layout layout) {
        return layout.secrets().map(secrets -> secrets.password("node")).orElse("");
    }

    public Map<Machine, NodeReport> reports(List<Machine> machines) {
        return ask(machines, "GET", "report", NodeReport.class);
    }

    public Map<Machine, Health> health(Role role) {
        return ask(layout.with(role), "GET", "health/" + role, Health.class);
    }

    public long count(Role role, Predicate<Health> condition) {
        return health(role).values().stream().filter(condition).count();
    }

    public boolean haveLeader(Role role) {
        return count(role, Health::leader) > 0;
    }

    public List<Member> members(Role role, List<Machine> machines) {
        return List.copyOf(ask(machines, "GET", "member/" + role, Member.class).values());
    }

    /** Empty while no master leads. */
    public Optional<Enrolment> enrolment(Machine machine) {
        return ask(layout.with(Role.MASTER), "GET", "enrolment/" + machine.name(), Enrolment.class).values().stream()
                .findFirst();
    }

    /** Whether the other coordinators find a machine silent too: some say so, and none denies it. */
    public boolean confirmSilence(Machine suspect, Machine accuser) {
        var others = layout.with(Role.ZOOKEEPER).stream()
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
            var url = layout.endpoint(machine, Port.NODE) + "/" + question;
            asked.put(machine, CompletableFuture.supplyAsync(() -> ask(method, url, type), askers));
        }
        var answers = new LinkedHashMap<Machine, T>();
        asked.forEach((machine, answer) -> answer.join().ifPresent(value -> answers.put(machine, value)));
        return answers;
    }

    private <T> Optional<T> ask(String method, String url, Class<T> type) {
        try {
            return Optional.ofNullable(Http.JSON.readValue(http.send(method, url), type));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
