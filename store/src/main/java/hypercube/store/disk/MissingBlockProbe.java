package hypercube.store.disk;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.impl.BlockReaderFactory;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.CachingStrategy;
import org.apache.hadoop.net.NetUtils;

/**
 * Tells damage from an outage. HDFS says that a block is missing both when no DataNode answers and when every copy fails its
 * checksums, so this reads each copy by itself.
 */
public final class MissingBlockProbe {
    private static final int BUFFER_BYTES = 1 << 16;

    private MissingBlockProbe() {}

    /**
     * Empty unless every copy that the NameNode lists is damaged. One that is out of reach may be sound.
     *
     * @param neighbour any path on the file's file system
     */
    public static Optional<ChecksumException> damageBehind(
            BlockMissingException missing, Path neighbour, Configuration hadoop) {
        Optional<ChecksumException> damage = Optional.empty();
        try {
            if (neighbour.getFileSystem(hadoop) instanceof DistributedFileSystem hdfs) {
                DFSClient client = hdfs.getClient();
                for (LocatedBlock block : client.getLocatedBlocks(missing.getFile(), missing.getOffset(), 1)
                        .getLocatedBlocks()) {
                    for (DatanodeInfo holder : block.getLocations()) {
                        damage = damageIn(open(client, missing.getFile(), block, holder, hadoop));
                        if (damage.isEmpty()) {
                            return damage;
                        }
                    }
                }
            }
            return damage;
        } catch (IOException outOfReach) {
            return Optional.empty();
        }
    }

    private static Optional<ChecksumException> damageIn(BlockReader copy) throws IOException {
        var buffer = new byte[BUFFER_BYTES];
        try (copy) {
            while (copy.read(buffer, 0, buffer.length) >= 0) {
                // Reading checks the bytes.
            }
            return Optional.empty();
        } catch (ChecksumException damage) {
            return Optional.of(damage);
        }
    }

    private static BlockReader open(
            DFSClient client, String file, LocatedBlock block, DatanodeInfo holder, Configuration hadoop)
            throws IOException {
        String address = holder.getXferAddr(client.getConf().isConnectToDnViaHostname());
        return new BlockReaderFactory(client.getConf())
                .setInetSocketAddress(NetUtils.createSocketAddr(address))
                .setRemotePeerFactory(client)
                .setDatanodeInfo(holder)
                .setStorageType(StorageType.DEFAULT)
                .setFileName(file)
                .setBlock(block.getBlock())
                .setBlockToken(block.getBlockToken())
                .setStartOffset(0)
                .setLength(block.getBlockSize())
                .setVerifyChecksum(true)
                .setClientName(client.getClientName())
                .setCachingStrategy(CachingStrategy.newDefaultStrategy())
                .setClientCacheContext(client.getClientContext())
                .setConfiguration(hadoop)
                .build();
    }
}
