package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * Answers a reader's or a DataNode's report of damage only once it is among the {@link DamageReports}.
 *
 * <p>A sender drops a report that every NameNode has refused for being a standby. So a standby keeps those that it
 * refuses, and records them if it takes the lead. One that is out of date by then costs a read of the copy.
 */
public class DamageRecordingRpcServer extends NameNodeRpcServer {
    private static final int MOST_UNRECORDED = 10_000;

    /** The oldest comes first. */
    private final Set<DamageReports.Copy> unrecorded = new LinkedHashSet<>();

    public DamageRecordingRpcServer(Configuration settings, NameNode namenode) throws IOException {
        super(settings, namenode);
    }

    @Override
    public void reportBadBlocks(LocatedBlock[] blocks) throws IOException {
        List<DamageReports.Copy> copies =
                Stream.of(blocks).flatMap(DamageRecordingRpcServer::copies).toList();
        synchronized (unrecorded) {
            unrecorded.addAll(copies);
            while (unrecorded.size() > MOST_UNRECORDED) {
                unrecorded.remove(unrecorded.iterator().next());
            }
        }
        super.reportBadBlocks(blocks);
        record(copies);
    }

    /** For a NameNode that has just taken the lead. */
    void recordRefusedReports() throws IOException {
        List<DamageReports.Copy> refused;
        synchronized (unrecorded) {
            refused = List.copyOf(unrecorded);
        }
        if (!refused.isEmpty()) {
            record(refused);
        }
    }

    private void record(List<DamageReports.Copy> copies) throws IOException {
        new DamageReports(namesystem).add(copies);
        synchronized (unrecorded) {
            copies.forEach(unrecorded::remove);
        }
    }

    private static Stream<DamageReports.Copy> copies(LocatedBlock block) {
        return Stream.of(block.getLocations())
                .map(holder -> new DamageReports.Copy(block.getBlock().getBlockId(), holder.getDatanodeUuid()));
    }
}
