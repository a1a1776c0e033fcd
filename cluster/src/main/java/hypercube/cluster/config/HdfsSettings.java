package hypercube.cluster.config;

import hypercube.cluster.hdfs.DataNodeRackMapper;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** HDFS, set up to lose nothing that it has acknowledged and to wait for no machine for long. */
public final class HdfsSettings {
    /** The name of the file system, of its journal, and of its election in ZooKeeper. */
    public static final String SERVICE = "hypercube";

    public static final String URL = "hdfs://" + SERVICE;

    public static final String STORE = URL + "/hypercube";

    /** In a journal's or a NameNode's environment, what accepted losses have added to the name of the log. */
    public static final String LOG_SUFFIX_VARIABLE = "HYPERCUBE_EDIT_LOG_SUFFIX";

    /** The same among a NameNode's settings. It is empty if no loss has been accepted. */
    public static final String ACCEPTED_LOSSES = "hypercube.accepted-losses";

    /** The NameNode's setting that names {@link #storingList}. */
    public static final String STORING_LIST = "hypercube.storing-hosts";

    private static final String LOG_SUFFIX = "${env." + LOG_SUFFIX_VARIABLE + ":-}";

    private static final String PROXY_PROVIDER = "dfs.client.failover.proxy.provider." + SERVICE;

    /** The class is given by name, since only HDFS's own daemons can load it. */
    private static final String SYNCING_DATASET =
            "org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.SyncingDataset$Factory";

    private static final String BLOCKS_PACKAGE = "org.apache.hadoop.hdfs.server.blockmanagement.";

    /** A DataNode reserves a whole block for each file that is being written, and every core writes one. */
    private static final String BLOCK_SIZE = "32m";

    private final NodeContext context;
    private final ClusterSpec spec;
    private final Duration patience;
    private final DaemonSettings settings = new DaemonSettings();

    private HdfsSettings(NodeContext context) {
        this.context = context;
        this.spec = context.spec();
        this.patience = spec.patience();
    }

    static DaemonSettings of(NodeContext context, DaemonRole role) {
        var hdfs = new HdfsSettings(context);
        hdfs.nameTheLeaders();
        hdfs.placeThisMachine();
        hdfs.keepWhatIsAcknowledged();
        hdfs.noticeSilence();
        hdfs.mendQuickly();
        hdfs.knowNoUsers();
        if (role == DaemonRole.NAMENODE) {
            hdfs.closeAbandonedFiles();
            hdfs.placeByRack();
        }
        context.spec().secrets().map(HdfsSecurity::new).ifPresent(security -> hdfs.secure(security, role));
        return hdfs.settings.setAll(context.spec().hadoopSettings());
    }

    /** A supervisor's client, which would rather ask again itself than wait. The caller closes it. */
    public static DistributedFileSystem impatientClient(NodeContext context, String url) throws IOException {
        var conf = of(context, DaemonRole.NODE)
                .set(
                        "dfs.client.failover.max.attempts",
                        context.spec().with(DaemonRole.NAMENODE).size())
                .set("dfs.client.failover.sleep.base.millis", 1)
                .set("dfs.client.retry.max.attempts", 1)
                .addTo(new Configuration());
        return (DistributedFileSystem) FileSystem.newInstance(URI.create(url), conf);
    }

    /** Writes all that Hadoop's own tools need to reach a secure cluster's HDFS, from any computer. */
    public static void writeForTools(ClusterSpec spec, Path file) throws IOException {
        forTools(spec).writeXml(file);
    }

    /** The same settings for a tool in this process, whether the cluster is secure or not. */
    public static Configuration ofTool(ClusterSpec spec) {
        return forTools(spec).addTo(new Configuration());
    }

    private static DaemonSettings forTools(ClusterSpec spec) {
        var settings = new DaemonSettings();
        nameTheNameNodes(spec, settings);
        spec.secrets().ifPresent(secrets -> new HdfsSecurity(secrets).addClientSettings(settings, spec));
        return settings.set("dfs.blocksize", BLOCK_SIZE).setAll(spec.hadoopSettings());
    }

    /** For a command that uses the store from beside a machine. */
    public static Configuration ofClient(NodeContext context) {
        return of(context, DaemonRole.NODE).addTo(new Configuration());
    }

    /** The file in which a NameNode finds the hosts that may store blocks. */
    public static Path storingList(NodeContext context) {
        return context.folders().root().resolve("storing-hosts");
    }

    private static void nameTheNameNodes(ClusterSpec spec, DaemonSettings settings) {
        var namenodes = spec.with(DaemonRole.NAMENODE);
        settings.set("fs.defaultFS", URL)
                .set("dfs.nameservices", SERVICE)
                .set(
                        "dfs.ha.namenodes." + SERVICE,
                        namenodes.stream().map(namenode -> id(spec, namenode)).collect(Collectors.joining(",")))
                .set(PROXY_PROVIDER, "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
        for (var namenode : namenodes) {
            var suffix = SERVICE + "." + id(spec, namenode);
            settings.set("dfs.namenode.rpc-address." + suffix, spec.endpoint(namenode, Port.NAMENODE))
                    .set("dfs.namenode.http-address." + suffix, spec.endpoint(namenode, Port.NAMENODE_WEB))
                    .set("dfs.namenode.https-address." + suffix, spec.endpoint(namenode, Port.NAMENODE_WEB));
        }
    }

    private void nameTheLeaders() {
        nameTheNameNodes(spec, settings);
        var journals = spec.endpoints(DaemonRole.JOURNAL, Port.JOURNAL).replace(',', ';');
        settings.set("dfs.namenode.shared.edits.dir", "qjournal://" + journals + "/" + SERVICE + LOG_SUFFIX)
                .set(ACCEPTED_LOSSES, LOG_SUFFIX)
                .set("dfs.ha.automatic-failover.enabled", true)
                .set("ha.zookeeper.quorum", spec.endpoints(DaemonRole.ZOOKEEPER, Port.ZOOKEEPER))
                .set(StoreDisk.NEVER_STALE_PREFIX + SERVICE, true)
                // The journals' epochs shut a deposed NameNode out, and ConfirmingNameNode extends that to replies.
                .set("dfs.ha.fencing.methods", "shell(true)");
    }

    private static String id(ClusterSpec spec, Machine namenode) {
        return "nn" + spec.with(DaemonRole.NAMENODE).indexOf(namenode);
    }

    private void placeThisMachine() {
        var folders = context.folders();
        settings.set("hadoop.tmp.dir", folders.scratch().resolve("tmp"))
                .set("hadoop.rpc.socket.factory.class.default", OwnAddressSockets.class.getName())
                .set("dfs.journalnode.edits.dir", folders.of(DaemonRole.JOURNAL) + "/" + LOG_SUFFIX)
                .set("dfs.journalnode.rpc-address", context.endpoint(Port.JOURNAL))
                .set("dfs.journalnode.http-address", context.endpoint(Port.JOURNAL_WEB))
                .set("dfs.journalnode.http-bind-host", context.machine().address())
                .set("dfs.namenode.name.dir", folders.of(DaemonRole.NAMENODE).toUri())
                .set("dfs.namenode.hosts.provider.classname", BLOCKS_PACKAGE + "StoringHosts")
                .set(STORING_LIST, storingList(context))
                // The most that HDFS allows. Each version that has not expired takes two entries of one folder.
                .set("dfs.namenode.fs-limits.max-directory-items", 6_400_000)
                // A handler waits for the journals in each call.
                .set("dfs.namenode.handler.count", 32 + spec.machines().size() / 10)
                .set("dfs.namenode.datanode.registration.ip-hostname-check", false)
                .set("dfs.ha.zkfc.port", spec.port(Port.FAILOVER))
                .set("dfs.datanode.data.dir", folders.of(DaemonRole.DATANODE).toUri())
                .set("dfs.blocksize", BLOCK_SIZE)
                .set("dfs.datanode.hostname", context.machine().address())
                .set("dfs.datanode.address", context.endpoint(Port.DATANODE))
                .set("dfs.datanode.ipc.address", context.endpoint(Port.DATANODE_CONTROL))
                .set("dfs.datanode.http.address", context.endpoint(Port.DATANODE_WEB))
                // A new connection to a DataNode costs a TLS handshake, and a load's footers lie on all of them.
                .set("dfs.client.socketcache.capacity", 64 + spec.machines().size())
                .set("ipc.server.listen.queue.size", 4096);
        if (spec.with(DaemonRole.NAMENODE).contains(context.machine())) {
            settings.set("dfs.nameservice.id", SERVICE).set("dfs.ha.namenode.id", id(spec, context.machine()));
        }
    }

    /** A file is closed only when two machines have synced each block. A third copy follows, or is made later. */
    private void keepWhatIsAcknowledged() {
        settings.set("dfs.replication", 3)
                .set("dfs.namenode.replication.min", 2)
                .set("dfs.datanode.synconclose", true)
                .set("dfs.datanode.fsdataset.factory", SYNCING_DATASET)
                .set("dfs.client.block.write.replace-datanode-on-failure.best-effort", true)
                .set("dfs.client.block.write.replace-datanode-on-failure.min-replication", 2)
                .set("dfs.client.block.write.retries", 6)
                .set("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", 10)
                .set("dfs.client.block.write.locateFollowingBlock.max.delay.ms", 2000)
                .set("dfs.client.block.write.locateFollowingBlock.retries", 25)
                // Anything but replication.min makes a NameNode miscount the blocks that it learns of from the log.
                .set("dfs.namenode.safemode.replication.min", 2)
                .set("dfs.namenode.safemode.min.datanodes", 2)
                .set("dfs.namenode.safemode.extension", 0);
    }

    private void noticeSilence() {
        var half = patience.dividedBy(2);
        settings.millis("ha.zookeeper.session-timeout.ms", half)
                .millis("ha.health-monitor.rpc-timeout.ms", patience)
                // The controller would wait for a frozen NameNode's thread dump before it let the other lead.
                .set("dfs.ha.zkfc.nn.http.timeout.ms", 0)
                .millis("ha.failover-controller.graceful-fence.rpc-timeout.ms", patience.dividedBy(10))
                .set("ha.failover-controller.graceful-fence.connection.retries", 0)
                .set("ha.health-monitor.connect-retry-interval.ms", 200)
                .set("ha.health-monitor.sleep-after-disconnect.ms", 200)
                .millis("ipc.client.rpc-timeout.ms", half)
                .millis("ipc.ping.interval", half)
                .millis("ipc.client.connect.timeout", patience.dividedBy(4))
                .set("ipc.client.connect.max.retries", 1)
                .set("ipc.client.connect.max.retries.on.timeouts", 1)
                .set(OwnAddressSockets.DATANODE_PORT, spec.port(Port.DATANODE))
                .set(OwnAddressSockets.NAMENODE_PORT, spec.port(Port.NAMENODE))
                // Every machine asks about the same two, so the more there are, the less often.
                .millis(OwnAddressSockets.NAMENODE_MILLIS, spec.pollInterval().multipliedBy(4))
                .set(OwnAddressSockets.PROBE_PORT, spec.port(Port.NODE))
                .millis(OwnAddressSockets.PROBE_MILLIS, patience.dividedBy(4))
                .millis("dfs.client.socket-timeout", half)
                .millis("dfs.datanode.socket.write.timeout", patience.multipliedBy(6))
                .set("dfs.client.retry.window.base", 1000)
                .set("dfs.client.failover.max.attempts", 24)
                .set("dfs.client.failover.sleep.base.millis", 200)
                .millis("dfs.client.failover.sleep.max.millis", patience.dividedBy(8))
                .millis("dfs.client.write.exclude.nodes.cache.expiry.interval.millis", patience.multipliedBy(3))
                .set("dfs.heartbeat.interval", "1s")
                .millis("dfs.namenode.stale.datanode.interval", patience.dividedBy(3))
                .set("dfs.namenode.avoid.read.stale.datanode", true)
                .set("dfs.namenode.avoid.write.stale.datanode", true)
                // A silent DataNode's blocks are copied anew after twice this, and ten heartbeats.
                .millis("dfs.namenode.heartbeat.recheck-interval", patience);
    }

    private void mendQuickly() {
        settings.set("dfs.journalnode.sync.interval", 1000)
                .set("dfs.ha.tail-edits.period", "1s")
                .set("dfs.ha.log-roll.period", "60s")
                .set("dfs.namenode.redundancy.interval.seconds", "1s")
                .set("dfs.namenode.decommission.interval", "2s")
                .set("dfs.namenode.redundancy.considerLoad", false)
                .set("dfs.namenode.replication.work.multiplier.per.iteration", 32)
                .set("dfs.namenode.replication.max-streams", 32)
                .set("dfs.namenode.replication.max-streams-hard-limit", 64)
                .set("dfs.namenode.reconstruction.pending.timeout-sec", patience.toSeconds())
                .set("dfs.namenode.plugins", BLOCKS_PACKAGE + "DamagedReplicaRemover," + BLOCKS_PACKAGE + "BlockSurvey")
                // A NameNode that takes over may not know of a half-written copy until its DataNode next lists all it
                // has.
                .millis("dfs.blockreport.intervalMsec", spec.pollInterval().multipliedBy(240))
                .set("dfs.namenode.max.full.block.report.leases", 64)
                .millis("dfs.namenode.full.block.report.lease.length.ms", patience.multipliedBy(3));
    }

    /**
     * An open file's last block is neither mended nor drained. Hadoop's tools may renew their leases only twice a minute.
     * Clients do not get this setting, since it would make them abandon their files in an outage of that length.
     */
    private void closeAbandonedFiles() {
        settings.set(
                "dfs.namenode.lease-hard-limit-sec",
                Math.max(60, patience.multipliedBy(6).toSeconds()));
    }

    /** Each copy is in another rack, so any two that were synced are. HDFS's usual policy puts two in one. */
    private void placeByRack() {
        if (!spec.racks().isEmpty()) {
            settings.set("net.topology.node.switch.mapping.impl", DataNodeRackMapper.class.getName())
                    .set("dfs.namenode.reject-unresolved-dn-topology-mapping", true)
                    .set("dfs.block.replicator.classname", BLOCKS_PACKAGE + "RackSpreadingPolicy");
        }
    }

    private void secure(HdfsSecurity security, DaemonRole role) {
        if (!JvmCommand.runsOnHdfs(role)) {
            security.addClientSettings(settings, spec);
            return;
        }
        security.addDaemonSettings(settings);
        settings.set("dfs.journalnode.https-address", context.endpoint(Port.JOURNAL_WEB))
                .set("dfs.datanode.https.address", context.endpoint(Port.DATANODE_WEB));
        if (role == DaemonRole.DATANODE) {
            security.addDataNodeSettings(settings);
        }
    }

    /** Whoever is let in may do everything. On a secure cluster, {@link HdfsSecurity} decides who that is. */
    private void knowNoUsers() {
        settings.set("dfs.permissions.enabled", false)
                .set("hadoop.security.group.mapping", "org.apache.hadoop.security.NullGroupsMapping");
    }
}
