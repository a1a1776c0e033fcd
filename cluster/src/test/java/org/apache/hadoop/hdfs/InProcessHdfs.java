package org.apache.hadoop.hdfs;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/** What the tests share that run HDFS's servers in their own process. */
public final class InProcessHdfs {
    public static final String ANY_PORT = "127.0.0.1:0";

    private InProcessHdfs() {}

    /** The servers look for the folders of their web pages on the class path, and share one system of metrics. */
    public static void prepare() throws Exception {
        DefaultMetricsSystem.setMiniClusterMode(true);
        var classes = InProcessHdfs.class.getProtectionDomain().getCodeSource();
        for (var pages : List.of("hdfs", "datanode", "journal", "static")) {
            Files.createDirectories(Path.of(classes.getLocation().toURI()).resolve("webapps/" + pages));
        }
    }

    public static void await(String what, Duration limit, Callable<Boolean> condition) throws Exception {
        var deadline = Instant.now().plus(limit);
        while (!condition.call()) {
            assertTrue(Instant.now().isBefore(deadline), "Waited in vain for " + what);
            Thread.sleep(100);
        }
    }
}
