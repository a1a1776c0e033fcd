package hypercube.cluster.spec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static ClusterSpec parse(String text) {
        return ClusterFile.parse(text, Path.of("/etc/hypercube"));
    }

    private static String names(ClusterSpec spec, DaemonRole role) {
        return spec.with(role).toString();
    }

    @Test
    void oneLineDescribesAThousandSecureMachines() {
        var spec = parse("machines = rack[1-25]-node[01-40]");
        assertEquals(1000, spec.with(DaemonRole.WORKER).size());
        assertEquals(1000, spec.with(DaemonRole.DATANODE).size());
        assertEquals("rack25-node40", spec.machines().get(999).address());
        assertEquals("[rack1-node01, rack1-node02, rack1-node03]", names(spec, DaemonRole.JOURNAL));
        assertEquals(
                Path.of("/etc/hypercube/secrets"), spec.secrets().orElseThrow().folder());
        assertEquals(List.of(DaemonRole.DATANODE, DaemonRole.WORKER), spec.rolesOf(spec.machine("rack2-node07")));
    }

    @Test
    void theFirstGatewayIsApartFromTheOtherLeaders() {
        var spec = parse("machines = a, b, c");
        assertEquals("[a, b]", names(spec, DaemonRole.NAMENODE));
        assertEquals("[a, b]", names(spec, DaemonRole.MASTER));
        assertEquals("[c, a]", names(spec, DaemonRole.GATEWAY));
    }

    @Test
    void theLeadersAreInDifferentRacksOnceThereAreThree() {
        var spec = parse("machines = m[1-9]\nracks = z: m[7-9]; y: m[4-6]; x: m[1-3]");
        assertEquals("[m1, m4, m7]", names(spec, DaemonRole.JOURNAL));
        assertEquals("[m1, m4]", names(spec, DaemonRole.NAMENODE));
        assertEquals("[m7, m1]", names(spec, DaemonRole.GATEWAY));
        assertEquals("y", spec.racksByHost().get("m5"));
        assertEquals(
                "[m1, m2, m3]", names(parse("machines = m[1-9]\nracks = a: m[1-4]; b: m[5-9]"), DaemonRole.JOURNAL));
    }

    @Test
    void twoDotsAfterALinkLeadAboveItsTarget(@TempDir Path folder) throws IOException {
        Path disk = Files.createDirectories(folder.resolve("disk/below"))
                .getParent()
                .toRealPath();
        Files.createSymbolicLink(folder.resolve("link"), disk.resolve("below"));
        var spec = ClusterFile.parse("machines = a, b, c\ndata = link/../data", folder);
        assertEquals(disk.resolve("data/a"), spec.folders(spec.machine("a")).root());
    }

    @Test
    void whatIsWrittenWins() {
        var spec = parse("""
                machines  = head[1-3], w[1-4]
                addresses = 192.0.2.[1-7]
                workers   = w[1-4]
                gateways  = head[1-3]
                data      = disk
                secure    = false
                port.gateway = 14000
                spark.io.compression.codec = zstd
                dfs.replication = 4
                """);
        assertEquals("[w1, w2, w3, w4]", names(spec, DaemonRole.DATANODE));
        assertEquals("sc://192.0.2.3:14000", spec.gatewayUrls().get(2));
        assertEquals(
                Path.of("/etc/hypercube/disk/w1"),
                spec.folders(spec.machine("w1")).root());
        assertEquals(Map.of("spark.io.compression.codec", "zstd"), spec.sparkSettings());
        assertEquals(Map.of("dfs.replication", "4"), spec.hadoopSettings());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            machines = a b                   | machines: name at least 3
            machines = a b a                 | a is named twice
            machines = n[9-1]                | runs backwards
            machines = n[1-999][1-999]       | more than 10000 names
            machines = a b ../c              | '../c' is neither a host name
            addresses = x y                  | there are 2 for 4 machines
            coordinators = m[1-4]            | name 3, 5 or 7
            draining = m3 m4                 | at least 3 storage machines must stay
            gateways = m1                    | gateways: name at least 2
            masters = m1 m9                  | masters: m9 is not one of the machines
            port.master = 8020               | port.namenode and port.master are both 8020
            port.master = 80                 | from 1024 to 65535
            worker.memory = 3                | at least 512m
            secure = no                      | neither true nor false
            data = hdfs://nn/data            | data: 'hdfs://nn/data' is a URL
            secrets = s3a://b/keys           | secrets: 's3a://b/keys' is a URL
            spark.hypercube.store = s3a://b/ | Cannot write to 's3a://b/'
            racks = m[1-4]                   | racks: 'm[1-4]' is not a rack with its machines
            racks = a: m1 m2, b: m3 m4       | is not a rack with its machines
            racks = a: m[1-4]; b:            | 'b:' is not a rack with its machines
            racks = a/1: m1; b: m[2-4]       | 'a/1' is not a rack's name
            racks = a: m1; a: m[2-4]         | rack a is named twice
            racks = a: m[1-2]; b: m[2-4]     | m2 is in both rack a and rack b
            racks = a: m[1-2]; b: m3         | m4 is in no rack
            racks = a: m[1-2]; b: m[3-5]     | racks: m5 is not one of the machines
            racks = a: m[1-4]                | name at least 2 racks
            gatways = m1 m2                  | there is no setting 'gatways'
            """)
    void aMistakeIsNamed(String line, String complaint) {
        var refusal = assertThrows(CodedException.class, () -> parse("machines = m[1-4]\n" + line));
        assertEquals(2, refusal.code().exitCode());
        assertTrue(refusal.reason().contains(complaint), refusal.reason());
    }
}
