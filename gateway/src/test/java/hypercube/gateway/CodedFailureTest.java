package hypercube.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.store.error.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkException;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

@Tag("slow")
class CodedFailureTest {
    @Test
    void aSparkThatStopsUnderAQueryOrBeforeItIsALostGateway() throws InterruptedException {
        var spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .create();
        var endless = spark.range(Long.MAX_VALUE).selectExpr("max(id)");
        var running = CompletableFuture.runAsync(endless::collectAsList);
        while (!running.isDone() && spark.sparkContext().statusTracker().getActiveJobIds().length == 0) {
            Thread.sleep(10);
        }
        spark.stop();

        assertLost(running::join);
        assertLost(() -> spark.range(1).collectAsList());
    }

    /** Whatever the request was, it may have been carried out. */
    @Test
    void aConnectionThatClosesUnderARequestIsALostGateway() {
        assertLost(() -> {
            throw new SparkException("org.sparkproject.connect.grpc.StatusRuntimeException: UNKNOWN: channel closed");
        });
    }

    private static void assertLost(Executable query) {
        var failure = CodedFailure.of(assertThrows(Exception.class, query));
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, failure.code(), failure.message());
    }
}
