package hypercube.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.UUID;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.SparkConnectServiceGrpc;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connect.service.SparkConnectService;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sparkproject.connect.grpc.ManagedChannel;
import org.sparkproject.connect.grpc.ManagedChannelBuilder;
import org.sparkproject.connect.grpc.StatusRuntimeException;

/** A site's Spark Connect server, started as Spark's script starts it: first the session, and then the service. */
@Tag("slow")
class OwnConnectServerTest {
    @Test
    void aDateThatConnectWouldChangeIsRefused(@TempDir Path warehouse) {
        var spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.warehouse.dir", warehouse.toString())
                .config("spark.sql.extensions", RuntimeExtension.class.getName())
                .config("spark.connect.grpc.binding.address", "127.0.0.1")
                .config("spark.connect.grpc.binding.port", 0)
                .getOrCreate();
        SparkConnectService.start(spark.sparkContext());
        ManagedChannel channel = ManagedChannelBuilder.forAddress("127.0.0.1", SparkConnectService$.MODULE$.localPort())
                .usePlaintext()
                .build();
        try {
            var server = SparkConnectServiceGrpc.newBlockingStub(channel);
            var schema = server.analyzePlan(schemaOfDay(15)).getSchema().getSchema();
            assertEquals(1, schema.getStruct().getFieldsCount());
            var refusal = assertThrows(StatusRuntimeException.class, () -> server.analyzePlan(schemaOfDay(10)));
            assertTrue(refusal.getMessage().contains("DATE '1582-10-10'"), refusal::toString);
        } finally {
            channel.shutdownNow();
            SparkConnectService.stop(scala.Option.empty(), scala.Option.empty());
            spark.stop();
        }
    }

    private static AnalyzePlanRequest schemaOfDay(int dayOfOctober) {
        var day = Expression.Literal.newBuilder()
                .setDate((int) LocalDate.of(1582, 10, dayOfOctober).toEpochDay());
        var request =
                AnalyzePlanRequest.newBuilder().setSessionId(UUID.randomUUID().toString());
        request.getSchemaBuilder()
                .getPlanBuilder()
                .getRootBuilder()
                .getProjectBuilder()
                .addExpressions(Expression.newBuilder().setLiteral(day));
        return request.build();
    }
}
