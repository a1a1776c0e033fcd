package hypercube.store.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import org.apache.hadoop.fs.BlockLocation;
import org.junit.jupiter.api.Test;

class BlockHostsTest {
    @Test
    void aByteIsOnTheHostsOfItsOwnBlock() throws IOException {
        String[] first = {"writer", "a", "b"};
        String[] second = {"writer", "c", "d"};
        var hosts = BlockHosts.of(
                new BlockLocation[] {new BlockLocation(null, first, 0, 100), new BlockLocation(null, second, 100, 60)});

        assertArrayEquals(first, hosts.at(99));
        assertArrayEquals(second, hosts.at(100));
        assertArrayEquals(new String[0], BlockHosts.NONE.at(0));
    }
}
