package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.AnalysedPlanGuard;
import hypercube.gateway.access.FunctionGuard;
import hypercube.gateway.access.TypeGuard;
import hypercube.gateway.query.ServerContext;
import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.sparkproject.connect.grpc.ChannelCredentials;
import org.sparkproject.connect.grpc.TlsChannelCredentials;
import org.sparkproject.connect.grpc.util.AdvancedTlsX509TrustManager;
import org.sparkproject.connect.grpc.util.CertificateUtils;
import scala.runtime.BoxedUnit;

/** Closes what Spark leaves open, before it starts. docs/operating/security.md tells what is left to the network. */
final class SecuritySettings {
    private static final int MIN_TOKEN_LENGTH = 16;

    private static final Map<String, String> CLOSED = Map.of(
            "spark.authenticate", "true",
            // Either would let a query's text read a file, a secret or the environment.
            "spark.sql.runSQLOnFiles", "false",
            "spark.sql.variable.substitute", "false",
            // A log that an analyst has put in their own folder would list files elsewhere, and Spark would read those.
            "spark.sql.streaming.fileStreamSink.ignoreMetadata", "true",
            // Spark would make an instance of the class that a schema names, before any plan could be checked.
            "spark.sql.udt.allowCreatingUDTFromString", "false");

    private SecuritySettings() {}

    /** Secures the settings if this gateway is to be secure, and then returns the token of {@code admin}. */
    static Optional<String> apply(SparkConf conf) throws IOException, GeneralSecurityException {
        boolean loopback = InetAddress.getByName(GatewaySetting.HOST.text(conf)).isLoopbackAddress();
        if (!conf.getBoolean(GatewaySetting.SECURE.key(), !loopback)) {
            return Optional.empty();
        }
        String adminToken = Files.readString(LocationParser.local(GatewaySetting.ADMIN_TOKEN_FILE.text(conf)))
                .strip();
        if (adminToken.length() < MIN_TOKEN_LENGTH) {
            throw new IllegalArgumentException("The token of admin needs " + MIN_TOKEN_LENGTH + " characters or more.");
        }
        if (!conf.contains("spark.authenticate.secret")) {
            throw new IllegalArgumentException(
                    "A secure gateway needs spark.authenticate.secret, the same as the masters' and the workers'.");
        }
        CLOSED.forEach(conf::set);
        new FunctionGuard(SecuritySettings::refusal).install();
        protectPages(conf);
        return Optional.of(adminToken);
    }

    static void guardPlans(SparkSessionExtensions extensions) {
        var guard = new TypeGuard(SecuritySettings::refusal);
        extensions.injectCheckRule(session -> plan -> {
            guard.check(plan);
            checkAnalystsPlan((SparkSession) session, plan);
            return BoxedUnit.UNIT;
        });
    }

    /** A session that names no caller is the gateway's own, such as the one in which a load reads its files. */
    private static void checkAnalystsPlan(SparkSession session, LogicalPlan analysed) {
        ServerContext serverContext = ServerContext.current();
        String caller = session.conf().get(ServerContext.CALLER, "");
        try {
            serverContext
                    .users()
                    .flatMap(users -> users.named(caller))
                    .filter(user -> !user.mayDoAnything())
                    .ifPresent(analyst ->
                            new AnalysedPlanGuard(analyst, analyst.name(), serverContext.pathGuard()).check(analysed));
        } catch (CodedException refusal) {
            throw serverContext.audit().refused(caller, "sql", refusal);
        }
    }

    /**
     * How a standby knows the active gateway, to which it sends its clients' tokens: by the certificate that all gateways
     * share, whichever names are in it.
     */
    static ChannelCredentials trustOwnCertificate(SparkConf conf) throws IOException, GeneralSecurityException {
        var trust = AdvancedTlsX509TrustManager.newBuilder()
                .setVerification(AdvancedTlsX509TrustManager.Verification.CERTIFICATE_ONLY_VERIFICATION)
                .build();
        try (var chain = Files.newInputStream(LocationParser.local(GatewaySetting.TLS_CERTIFICATE.text(conf)))) {
            trust.updateTrustCredentials(Arrays.copyOf(CertificateUtils.getX509Certificates(chain), 1));
        }
        return TlsChannelCredentials.newBuilder().trustManager(trust).build();
    }

    private static CodedException refusal(String what) {
        ServerContext serverContext = ServerContext.current();
        var why = new CodedException(ErrorCode.FORBIDDEN, "A secure gateway does not allow " + what + ".");
        return serverContext
                .audit()
                .refused(serverContext.caller(SparkSession.active()).name(), "sql", why);
    }

    /** Spark's pages take their certificate only from a key store. */
    private static void protectPages(SparkConf conf) throws IOException, GeneralSecurityException {
        String password = UUID.randomUUID().toString();
        var keys = KeyStore.getInstance("PKCS12");
        keys.load(null, null);
        Path file = Files.createTempFile("hypercube-pages", ".p12");
        file.toFile().deleteOnExit();
        try (var key = Files.newInputStream(LocationParser.local(GatewaySetting.TLS_KEY.text(conf)));
                var chain = Files.newInputStream(LocationParser.local(GatewaySetting.TLS_CERTIFICATE.text(conf)));
                var out = Files.newOutputStream(file)) {
            keys.setKeyEntry(
                    "gateway",
                    CertificateUtils.getPrivateKey(key),
                    password.toCharArray(),
                    CertificateUtils.getX509Certificates(chain));
            keys.store(out, password.toCharArray());
        }
        conf.set("spark.ssl.ui.enabled", "true");
        conf.set("spark.ssl.ui.protocol", "TLS");
        conf.set("spark.ssl.ui.keyStore", file.toString());
        conf.set("spark.ssl.ui.keyStorePassword", password);
        conf.set("spark.ssl.ui.keyPassword", password);
        conf.set("spark.ui.filters", OperatorAuthFilter.class.getName());
    }
}
