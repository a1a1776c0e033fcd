package hypercube.gateway.server;

import hypercube.gateway.GatewaySetting;
import hypercube.gateway.connections.HalfOpenConnectionReaper;
import hypercube.gateway.internals.ConnectService;
import hypercube.gateway.internals.SessionArtifacts;
import hypercube.gateway.query.ServerContext;
import hypercube.store.disk.LocationParser;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.sparkproject.connect.grpc.InsecureChannelCredentials;
import org.sparkproject.connect.grpc.Server;
import org.sparkproject.connect.grpc.netty.NettyServerBuilder;

/** Spark's Connect service behind our own listener, which has TLS and an {@link AuthInterceptor}. */
final class ConnectServer {
    private static final int MAX_REQUEST_BYTES = 128 << 20;
    private static final int PING_SECONDS = 30;

    /** A client that has been cut off may send its query again through a standby, so the first should not run for long. */
    private static final int SECONDS_UNTIL_PING = 10;

    private ConnectServer() {}

    /** @param hasTakenOver until it is true, calls are held even if this gateway is the active one */
    static Server start(SparkContext spark, ServerContext serverContext, BooleanSupplier hasTakenOver)
            throws IOException, GeneralSecurityException {
        SparkConf conf = serverContext.conf();
        var address = new InetSocketAddress(GatewaySetting.HOST.text(conf), GatewaySetting.PORT.count(conf));
        var departures = new DepartureWatcher();
        var deserted = new DesertedSessions();
        var server = NettyServerBuilder.forAddress(address)
                .maxInboundMessageSize(MAX_REQUEST_BYTES)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .keepAliveTime(SECONDS_UNTIL_PING, TimeUnit.SECONDS)
                .keepAliveTimeout(PING_SECONDS, TimeUnit.SECONDS)
                .addTransportFilter(departures)
                .addTransportFilter(deserted)
                .addService(ConnectService.start(spark));
        server.intercept(new FlowControlInterceptor());
        // Spark's failures are kept by a session, whose user is known only after authentication.
        server.intercept(new InlineFailureInterceptor());
        server.intercept(new ErrorCodeInterceptor(spark));
        SessionArtifacts.hideFromOtherJobs(spark);
        server.intercept(new RepeatedNamesInterceptor());
        server.intercept(new ArtifactInterceptor());
        serverContext.quarantine().ifPresent(quarantine -> server.intercept(new QuarantineInterceptor(quarantine)));
        GatewaySetting.CALLERS_FOLDER.find(conf).ifPresent(folder -> {
            var copy = ServerContext.folder(conf, "callers/" + GatewaySetting.NAME.text(conf));
            new HalfOpenConnectionReaper(address, LocationParser.local(folder), copy, Duration.ofSeconds(PING_SECONDS))
                    .watch(server);
        });
        // The last to be added is the first to be passed, so unauthenticated clients are never logged.
        var authentication = new AuthInterceptor(serverContext, spark, departures, deserted);
        server.intercept(authentication);
        server.intercept(new CutOffInterceptor(serverContext.contact()));
        var standby = new StandbyInterceptor(
                serverContext.leadership(),
                hasTakenOver,
                authentication,
                serverContext.users().isPresent()
                        ? SecuritySettings.trustOwnCertificate(conf)
                        : InsecureChannelCredentials.create(),
                GatewaySetting.WORKER_WAIT.duration(conf));
        server.addTransportFilter(standby).intercept(standby);
        // This one is for the other interceptors' refusals.
        server.intercept(new ErrorCodeInterceptor(spark));
        server.intercept(new DoubtInterceptor());
        server.intercept(new LongErrorInterceptor());
        if (serverContext.users().isPresent()) {
            server.useTransportSecurity(
                    new File(GatewaySetting.TLS_CERTIFICATE.text(conf)), new File(GatewaySetting.TLS_KEY.text(conf)));
        }
        return server.build().start();
    }
}
