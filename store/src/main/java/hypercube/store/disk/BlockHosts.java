package hypercube.store.disk;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.hadoop.fs.BlockLocation;

/** The machines that have each block of a file. As a rule, only the one that wrote the file has them all. */
public final class BlockHosts {
    public static final BlockHosts NONE = new BlockHosts();

    private final NavigableMap<Long, String[]> byStart = new TreeMap<>();

    private BlockHosts() {}

    static BlockHosts of(BlockLocation[] blocks) throws IOException {
        var hosts = new BlockHosts();
        for (BlockLocation block : blocks) {
            hosts.byStart.put(block.getOffset(), block.getHosts());
        }
        return hosts;
    }

    /** Those that have this byte of the file. The result must not be changed. */
    public String[] at(long position) {
        Map.Entry<Long, String[]> block = byStart.floorEntry(position);
        return block == null ? new String[0] : block.getValue();
    }
}
