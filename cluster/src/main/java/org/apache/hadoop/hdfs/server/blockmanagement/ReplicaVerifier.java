package org.apache.hadoop.hdfs.server.blockmanagement;

import hypercube.cluster.hdfs.TlsTransferClient;
import java.io.IOException;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.client.impl.BlockReaderRemote;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier.AccessMode;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.net.NetUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one copy of a block in full, against its checksums. A file's reader would go on with another copy unnoticed. */
record ReplicaVerifier(NameNode namenode) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaVerifier.class);
    private static final int BUFFER_BYTES = 1 << 16;

    enum Verdict {
        INTACT,
        DAMAGED,
        /** The fault may be the DataNode's or the network's, and the copy sound. */
        UNREAD
    }

    boolean isIntact(LocatedBlock copy) {
        return verify(copy) == Verdict.INTACT;
    }

    /** A copy that fails its checksums is reported, so the caller must not hold the NameNode's lock. */
    Verdict verify(LocatedBlock copy) {
        try (var client = new DFSClient(namenode.getNameNodeAddress(), namenode.getConf())) {
            TlsTransferClient.installIn(client, namenode.getConf());
            try {
                return readableBytes(client, copy) == copy.getBlockSize() ? Verdict.INTACT : Verdict.DAMAGED;
            } catch (ChecksumException damaged) {
                client.reportBadBlocks(new LocatedBlock[] {copy});
                throw damaged;
            }
        } catch (IOException failure) {
            LOG.warn("Could not read {} on {}: {}", copy.getBlock(), copy.getLocations()[0], failure.toString());
            return failure instanceof ChecksumException ? Verdict.DAMAGED : Verdict.UNREAD;
        }
    }

    private long readableBytes(DFSClient client, LocatedBlock copy) throws IOException {
        namenode.getNamesystem().getBlockManager().setBlockToken(copy, AccessMode.READ);
        var holder = copy.getLocations()[0];
        var address = NetUtils.createSocketAddr(holder.getXferAddr());
        boolean verifyChecksums = true;
        try (var peer = client.newConnectedPeer(address, copy.getBlockToken(), holder);
                var reader = BlockReaderRemote.newBlockReader(
                        copy.getBlock().getBlockName(),
                        copy.getBlock(),
                        copy.getBlockToken(),
                        0,
                        copy.getBlockSize(),
                        verifyChecksums,
                        client.getClientName(),
                        peer,
                        holder,
                        null,
                        CachingStrategy.newDropBehind(),
                        0,
                        namenode.getConf())) {
            var buffer = new byte[BUFFER_BYTES];
            long total = 0;
            for (int count; (count = reader.read(buffer, 0, buffer.length)) > 0; ) {
                total += count;
            }
            return total;
        }
    }
}
