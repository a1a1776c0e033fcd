package hypercube.gateway;

import java.time.Duration;
import java.util.Optional;
import org.apache.spark.SparkConf;

/** What an operator can set on a gateway. docs/reference/settings.md is generated from this list. */
public enum GatewaySetting {
    STORE("store", "", "The folder or URL that holds the load versions, the users, and the analysts' results."),
    NAME("gateway.name", "embedded", "The gateway's name in metrics and in the audit log. No two may share one."),
    HOST("gateway.host", "127.0.0.1", "The address that the gateway listens on."),
    PORT("gateway.port", "15002", "The port for Spark Connect clients."),
    HTTP_PORT("gateway.httpPort", "15003", "The port for `/ready` and `/metrics`."),
    // With it, a standby takes over from a gateway that is lost. It is off because it needs a cluster's own masters. A
    // cluster sets it, and nobody else should. See journal/decisions/one-active-gateway.md.
    ZOOKEEPER(
            "gateway.zooKeeper",
            "",
            "The ZooKeeper servers through which the gateways elect the active one. Unless set, this gateway is always active."),
    PREFERRED(
            "gateway.preferred",
            "true",
            "Whether this gateway stands for election before it has warmed up, and so wins when all start together. A cluster sets it for its first gateway only."),
    MACHINES("gateway.machines", "1", "How many machines of the cluster run a worker."),
    WARM_UP(
            "gateway.warmUp",
            "true",
            "Whether a new gateway and its executors run made-up queries for about a minute, until real ones come."),
    PATIENCE(
            "gateway.patience",
            "12s",
            "How long an executor may be silent. A full collection on one busy core must stay within it."),
    // With it, a dead machine's executor is given up in a third of the time. It is off because only a cluster's
    // supervisors answer on such a port, and they set it. Set it yourself only if every machine has such a server.
    // See journal/decisions/silent-machines.md.
    WITNESS_PORT(
            "gateway.witnessPort",
            "",
            "A web server's port on every machine. If that is silent too, an executor is given up in a third of the time."),
    // It gives TLS, tokens and the guards on what analysts may do; its cost was not measured. It is off on loopback,
    // where one person needs no keys. Turn it on there if others can log in to the machine. See
    // journal/decisions/guarding-connect.md.
    SECURE("gateway.secure", "", "Whether clients need TLS and a token. Unless set, true on any address but loopback."),
    TLS_CERTIFICATE("gateway.tls.certificate", "", "A PEM file with the gateway's certificate chain."),
    TLS_KEY("gateway.tls.key", "", "A PEM file with the certificate's key, in PKCS #8."),
    ADMIN_TOKEN_FILE("gateway.adminTokenFile", "", "A file with the token of `admin`, the first operator."),
    // It records who asked what; its cost was not measured. It is off because it needs a place on the machine, which
    // a cluster gives it. Set it for any gateway of your own that people share. See
    // journal/bugs/audit-log-omissions.md.
    AUDIT_FILE("gateway.auditFile", "", "Where the audit log is appended. Unless set, none is kept."),
    // With it, a stock client learns that its connection died in a power loss, where it would wait for ever. It is
    // off because it needs a folder that outlives the process, which a cluster gives it. Set it for a gateway of your
    // own that has remote clients. See journal/decisions/stray-clients.md.
    CALLERS_FOLDER(
            "gateway.callersFolder",
            "",
            "A local folder for the clients' addresses, so that they can be told after a power loss. Unless set, none is."),
    STALL_TIMEOUT(
            "gateway.stallTimeout",
            "2m",
            "How long scheduling may stand still before the gateway dumps its state and exits. It is unready after half of that."),
    DUMP_FOLDER(
            "gateway.dumpFolder",
            "",
            "Where a stalled gateway writes its state. Unless set, in the JVM's temporary folder."),
    QUARANTINE(
            "gateway.quarantine",
            "1h",
            "How long a query stays suspected of a gateway's crash, or refused for having caused one."),
    // With it, a query that crashes gateways costs one gateway twice, and not each of them twice. It is off because
    // it needs a supervisor to record the crash. A cluster sets it, and nobody else should. See
    // journal/decisions/stalls-and-crashes.md.
    QUARANTINE_FOLDER(
            "gateway.quarantineFolder",
            "",
            "A local folder for what is running and what is quarantined, shared with the supervisor. Unless set, nothing is quarantined."),
    SUPERVISORS(
            "gateway.supervisors",
            "",
            "The `host:port` of the other gateways' supervisors, which know of their crashes, with commas between."),
    SUPERVISOR_KEY("gateway.supervisorKey", "", "A PKCS12 file with the TLS key that those supervisors have too."),
    SUPERVISOR_PASSWORD("gateway.supervisorPassword", "", "That file's password."),
    QUERIES(
            "gateway.queries",
            "",
            "How many queries a gateway runs at once. Unless set, two for each core as far as each has 16 MiB of heap, and at least 64."),
    ANALYST_QUERIES(
            "gateway.analyst.queries",
            "4",
            "How many queries an analyst runs at once on a gateway, unless given a limit of their own."),
    ANALYST_WAITING(
            "gateway.analyst.waiting", "32", "How many more of an analyst's queries may wait. Others are refused."),
    ANALYST_SESSIONS(
            "gateway.analyst.sessions",
            "64",
            "How many sessions an analyst may have open on a gateway. At the limit, the oldest that has lost its connection is ended."),
    ANALYST_ROWS(
            "gateway.analyst.estimatedRows",
            "100000000000",
            "The most rows that an analyst's query may move, unless given a limit of their own."),
    STORE_RESERVE(
            "gateway.storeReserve",
            "",
            "The free room in the store that analysts may not use, such as `500g`. Unless set, a fifth of what the store can hold, and at least 1 GiB."),
    MIN_WORKERS("gateway.minWorkers", "1", "With fewer machines than this, queries and loads wait."),
    WORKER_WAIT("gateway.workerWait", "60s", "How long a query or a load waits for workers before it is refused."),
    QUEUE_WAIT("gateway.queueWait", "5m", "How long a query waits for its turn before it is refused."),
    QUERY_TIMEOUT(
            "gateway.queryTimeout",
            "12h",
            "How long a query or a load may run. A session may set less, as `--timeout` does."),
    PLANNING_TIMEOUT(
            "gateway.planningTimeout",
            "10m",
            "How much processor time Spark's rules and a query's constants may take on the gateway.");

    private final String key;
    private final String fallback;
    private final String doc;

    GatewaySetting(String suffix, String fallback, String doc) {
        this.key = "spark.hypercube." + suffix;
        this.fallback = fallback;
        this.doc = doc;
    }

    public String key() {
        return key;
    }

    /** The default, or the empty text if there is none. */
    public String fallback() {
        return fallback;
    }

    public String doc() {
        return doc;
    }

    public Optional<String> find(SparkConf conf) {
        return Optional.of(conf.get(key, fallback).trim()).filter(value -> !value.isEmpty());
    }

    public String text(SparkConf conf) {
        return find(conf).orElseThrow(() -> new IllegalArgumentException(key + " must be set. " + doc));
    }

    public int count(SparkConf conf) {
        return Integer.parseInt(text(conf));
    }

    public Duration duration(SparkConf conf) {
        return Duration.ofMillis(conf.getTimeAsMs(key, fallback));
    }
}
