package hypercube.cluster.spec;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The role of one of a machine's processes. */
public enum DaemonRole {
    /** Supervises the other processes of its machine. */
    NODE,
    /** Elects the leading NameNode and the leading master. */
    ZOOKEEPER,
    /** Holds one copy of the log of all changes to the file tree. */
    JOURNAL,
    /** Serves the file tree. */
    NAMENODE,
    /** Watches the NameNode beside it, and stands for election in its name. */
    FAILOVER,
    /** Holds blocks of files. */
    DATANODE,
    /** Hands workers to gateways. */
    MASTER,
    /** Starts the machine's executor. */
    WORKER,
    /** Serves clients. */
    GATEWAY,
    /** Runs one gateway's tasks. Its worker supervises it. */
    EXECUTOR,
    /** Makes the build's class archive, once, and ends. */
    ARCHIVER;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
