package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The packaged jar is all that the {@code pyspark} package from PyPI needs. */
@Tag("slow")
class StockSparkIT {
    private static final String VERSION = org.apache.spark.package$.MODULE$.SPARK_VERSION();
    private static final Path VENV = Path.of("target", "pyspark-" + VERSION).toAbsolutePath();

    @Test
    void runsACyclicJoinInOneRound() throws Exception {
        var python = VENV.resolve("bin/python").toString();
        if (!Files.exists(VENV.resolve("bin/spark-submit"))) {
            run("python3", "-m", "venv", VENV.toString());
            run(python, "-m", "pip", "install", "--quiet", "pyspark==" + VERSION);
        }
        run(python, "src/test/python/stock_spark.py", "target/hypercube-extension.jar");
    }

    private static void run(String... command) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().remove("SPARK_HOME");
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        var process = builder.start();
        var output = new String(process.getInputStream().readAllBytes());
        assertEquals(0, process.waitFor(), output);
        output.lines().reduce((line, next) -> next).ifPresent(System.out::println);
    }
}
