package hypercube.gateway.server;

import hypercube.gateway.Setting;
import hypercube.gateway.access.FunctionGuard;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Optional;
import java.util.UUID;
import org.apache.spark.SparkConf;
import org.sparkproject.connect.grpc.util.CertificateUtils;

/** Closes what Spark leaves open, before it starts. docs/security.md tells what is left to the network. */
final class Security {
    private static final int MIN_TOKEN_LENGTH = 16;

    private Security() {}

    /** Secures the settings if this gateway is to be secure, and then returns the token of {@code admin}. */
    static Optional<String> apply(SparkConf conf) throws IOException, GeneralSecurityException {
        boolean loopback = InetAddress.getByName(Setting.HOST.text(conf)).isLoopbackAddress();
        if (!conf.getBoolean(Setting.SECURE.key(), !loopback)) {
            return Optional.empty();
        }
        String adminToken =
                Files.readString(Path.of(Setting.ADMIN_TOKEN_FILE.text(conf))).strip();
        if (adminToken.length() < MIN_TOKEN_LENGTH) {
            throw new IllegalArgumentException("The token of admin needs " + MIN_TOKEN_LENGTH + " characters or more.");
        }
        if (!conf.contains("spark.authenticate.secret")) {
            throw new IllegalArgumentException(
                    "A secure gateway needs spark.authenticate.secret, the same as the masters' and the workers'.");
        }
        conf.set("spark.authenticate", "true");
        // Either would let a query's text read a file, a secret or the environment.
        conf.set("spark.sql.runSQLOnFiles", "false");
        conf.set("spark.sql.variable.substitute", "false");
        FunctionGuard.install();
        protectPages(conf);
        return Optional.of(adminToken);
    }

    /** Spark's pages take their certificate only from a key store. */
    private static void protectPages(SparkConf conf) throws IOException, GeneralSecurityException {
        String password = UUID.randomUUID().toString();
        var keys = KeyStore.getInstance("PKCS12");
        keys.load(null, null);
        Path file = Files.createTempFile("hypercube-pages", ".p12");
        file.toFile().deleteOnExit();
        try (var key = Files.newInputStream(Path.of(Setting.TLS_KEY.text(conf)));
                var chain = Files.newInputStream(Path.of(Setting.TLS_CERTIFICATE.text(conf)));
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
        conf.set("spark.ui.filters", OperatorsOnly.class.getName());
    }
}
