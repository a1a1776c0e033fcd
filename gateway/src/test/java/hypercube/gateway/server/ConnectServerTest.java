package hypercube.gateway.server;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.query.AvailableExecutors;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.DriverSettings;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.apache.spark.SparkConf;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.apache.spark.connect.proto.SparkConnectServiceGrpc;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sparkproject.connect.grpc.Channel;
import org.sparkproject.connect.grpc.StatusRuntimeException;
import org.sparkproject.connect.grpc.netty.NettyChannelBuilder;

@Tag("slow")
class ConnectServerTest {
    /** A deposed gateway that wakes is in this state until its process has ended. */
    @Test
    void aStockClientIsToldThatAGatewayWhoseDriverHasStoppedIsUnavailable(@TempDir Path store) throws Exception {
        var conf = new SparkConf()
                .setMaster("local[1]")
                .set("spark.ui.enabled", "false")
                .set(GatewaySetting.PORT.key(), "0")
                .set(GatewaySetting.STORE.key(), store.toString());
        var spark = SparkSession.builder()
                .config(DriverSettings.addTo(ServerSettings.addTo(conf)))
                .getOrCreate()
                .sparkContext();
        var server = ConnectServer.start(
                spark, ServerContext.open(spark, new AvailableExecutors.Local(1), Optional.empty()), () -> true);
        var channel = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .build();
        try {
            UUID session = UUID.randomUUID();
            query(channel, session);
            spark.stop();
            assertAll(() -> assertUnavailable(channel, session), () -> assertUnavailable(channel, UUID.randomUUID()));
            var reattach = ReattachExecuteRequest.newBuilder()
                    .setSessionId(session.toString())
                    .build();
            String doubt = assertThrows(
                            StatusRuntimeException.class,
                            () -> SparkConnectServiceGrpc.newBlockingStub(channel)
                                    .reattachExecute(reattach)
                                    .next())
                    .getMessage();
            assertTrue(doubt.contains("[OUTCOME_UNKNOWN] The gateway is stopping"), doubt);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
            spark.stop();
        }
    }

    private static void assertUnavailable(Channel channel, UUID session) {
        String error = assertThrows(StatusRuntimeException.class, () -> query(channel, session))
                .getMessage();
        assertTrue(error.contains("[GATEWAY_UNAVAILABLE]"), error);
    }

    private static void query(Channel channel, UUID session) {
        var request = ExecutePlanRequest.newBuilder().setSessionId(session.toString());
        request.getPlanBuilder().getRootBuilder().getSqlBuilder().setQuery("SELECT * FROM range(3)");
        SparkConnectServiceGrpc.newBlockingStub(channel)
                .executePlan(request.build())
                .forEachRemaining(response -> {});
    }
}
