package hypercube.gateway.internals;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import io.netty.channel.ChannelOption;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.connect.SparkSession;
import org.apache.spark.sql.connect.client.RetryPolicy;
import org.apache.spark.sql.connect.client.SparkConnectClient;
import org.apache.spark.sql.connect.common.LiteralValueProtoConverter;
import org.sparkproject.connect.grpc.ChannelCredentials;
import org.sparkproject.connect.grpc.InsecureChannelCredentials;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.TlsChannelCredentials;
import org.sparkproject.connect.grpc.netty.NettyChannelBuilder;
import org.sparkproject.connect.grpc.stub.MetadataUtils;
import scala.Option;
import scala.collection.immutable.List$;
import scala.runtime.BoxedUnit;

/** Spark's own Connect client, on a channel that notices a frozen gateway. */
public final class RemoteConnectClient {
    private static final int CONNECT_MILLIS = 5000;
    private static final int PING_SECONDS = 10;
    private static final int MOST_TRAILER_BYTES = 1 << 20;

    private RemoteConnectClient() {}

    public static org.apache.spark.sql.SparkSession connect(String url) {
        try {
            var settings = SparkConnectClient.builder()
                    .userId(System.getProperty("user.name"))
                    .connectionString(url)
                    .disableReattachableExecute()
                    .retryPolicy(List$.MODULE$.<RetryPolicy>empty());
            var headers = new Metadata();
            if (settings.token().isDefined()) {
                headers.put(
                        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                        "Bearer " + settings.token().get());
            }
            var channel = NettyChannelBuilder.forAddress(
                            new InetSocketAddress(settings.host(), settings.port()), credentials(settings))
                    .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                    .keepAliveTime(PING_SECONDS, TimeUnit.SECONDS)
                    .keepAliveTimeout(PING_SECONDS, TimeUnit.SECONDS)
                    .maxInboundMessageSize(settings.grpcMaxMessageSize())
                    .maxInboundMetadataSize(MOST_TRAILER_BYTES)
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers), new RemoteFailureInterceptor())
                    .build();
            return SparkSession.builder()
                    .client(new SparkConnectClient(settings.configuration(), channel))
                    .create();
        } catch (IllegalArgumentException | IOException e) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Cannot use the gateway %s: %s".formatted(url.replaceFirst("/;.*", ""), e.getMessage()));
        }
    }

    /** As a relation rather than a command, whose answer the client would send back in order to read it. */
    public static List<Row> call(org.apache.spark.sql.SparkSession session, String sql, Map<String, ?> arguments) {
        return ((SparkSession) session)
                .newDataFrame(relation -> {
                    var statement = relation.getSqlBuilder().setQuery(sql);
                    arguments.forEach((name, value) -> statement.putNamedArguments(
                            name,
                            Expression.newBuilder()
                                    .setLiteral(LiteralValueProtoConverter.toLiteralProto(value))
                                    .build()));
                    return BoxedUnit.UNIT;
                })
                .collectAsList();
    }

    /** A token never travels without TLS. */
    private static ChannelCredentials credentials(SparkConnectClient.Builder settings) throws IOException {
        if (!settings.sslEnabled() && settings.token().isEmpty()) {
            return InsecureChannelCredentials.create();
        }
        Option<String> authority = settings.options().get("ca");
        var tls = TlsChannelCredentials.newBuilder();
        return (authority.isDefined() ? tls.trustManager(new File(authority.get())) : tls).build();
    }
}
