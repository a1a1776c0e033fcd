package org.apache.hadoop.hdfs.server.namenode;

import java.io.IOException;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** Answers a reader's or a DataNode's report of damage only once it is among the {@link DamageReports}. */
public class DamageRecordingRpcServer extends NameNodeRpcServer {
    public DamageRecordingRpcServer(Configuration settings, NameNode namenode) throws IOException {
        super(settings, namenode);
    }

    @Override
    public void reportBadBlocks(LocatedBlock[] blocks) throws IOException {
        super.reportBadBlocks(blocks);
        new DamageReports(namesystem)
                .add(Stream.of(blocks).flatMap(DamageRecordingRpcServer::copies).toList());
    }

    private static Stream<DamageReports.Copy> copies(LocatedBlock block) {
        return Stream.of(block.getLocations())
                .map(holder -> new DamageReports.Copy(block.getBlock().getBlockId(), holder.getDatanodeUuid()));
    }
}
