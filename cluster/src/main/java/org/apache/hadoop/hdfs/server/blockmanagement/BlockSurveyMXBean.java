package org.apache.hadoop.hdfs.server.blockmanagement;

/** What a NameNode's supervisor reads of {@link BlockSurvey}. */
public interface BlockSurveyMXBean {
    /** The blocks that have no intact copy on a DataNode that is heard. */
    long getUnreadable();

    /** Whether HDFS's count of the blocks that need a copy may still lack some that are in too few racks. */
    boolean isCheckingRacks();
}
