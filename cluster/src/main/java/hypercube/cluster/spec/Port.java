package hypercube.cluster.spec;

import java.util.Locale;

/** Every port on which a machine may listen. The cluster file moves one with {@code port.NAME = NUMBER}. */
public enum Port {
    NODE(7070),
    ZOOKEEPER(2181),
    ZOOKEEPER_PEER(2888),
    ZOOKEEPER_ELECTION(3888),
    JOURNAL(8485),
    JOURNAL_WEB(8480),
    NAMENODE(8020),
    NAMENODE_WEB(9870),
    FAILOVER(8019),
    DATANODE(9866),
    DATANODE_CONTROL(9867),
    DATANODE_WEB(9864),
    MASTER(7077),
    MASTER_WEB(7180),
    WORKER(7190),
    WORKER_WEB(7200),
    EXECUTOR(7210),
    EXECUTOR_PEER(7250),
    DRIVER(7220),
    DRIVER_BLOCKS(7230),
    DRIVER_WEB(7240),
    GATEWAY(15002),
    GATEWAY_WEB(15003);

    private final int usual;

    Port(int usual) {
        this.usual = usual;
    }

    int usual() {
        return usual;
    }

    String setting() {
        return "port." + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
