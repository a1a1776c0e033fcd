package org.apache.hadoop.hdfs.server.blockmanagement;

/** What a NameNode's supervisor reads of {@link DoubtedReplicas}. */
public interface DoubtedReplicasMXBean {
    int getCount();
}
