package org.apache.hadoop.hdfs.server.blockmanagement;

/** What a NameNode's supervisor reads of {@link BlockSurvey}. */
public interface BlockSurveyMXBean {
    /** The blocks that have no intact copy on a DataNode that is heard. */
    long getUnreadable();

    /** The DataNodes that count as alive, and may still have a copy that the others lack. */
    int getDraining();

    /** Whether HDFS's count of the blocks that need a copy may still lack some that are in too few racks. */
    boolean isCheckingRacks();
}
