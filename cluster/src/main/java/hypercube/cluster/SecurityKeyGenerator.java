package hypercube.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.SecretsFolder;
import hypercube.gateway.http.ClusterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Makes whichever of a secure cluster's keys are missing, so that an operator may bring its own certificate. */
public final class SecurityKeyGenerator {
    private SecurityKeyGenerator() {}

    public static SecretsFolder make(ClusterSpec spec)
            throws IOException, InterruptedException, GeneralSecurityException {
        var secrets = spec.secrets()
                .orElseThrow(() -> ClusterUsageException.of("a cluster with 'secure = false' has no keys"));
        Files.createDirectories(
                secrets.folder(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        for (var file : new Path[] {secrets.secret(), secrets.operatorToken()}) {
            if (!Files.exists(file)) {
                writePrivately(file, random() + "\n");
            }
        }
        Files.deleteIfExists(secrets.webPassword());
        writePrivately(secrets.webPassword(), secrets.password("web") + "\n");
        Files.createDirectories(secrets.hdfsSettings().getParent());
        Files.deleteIfExists(secrets.hdfsSettings());
        writePrivately(secrets.hdfsSettings(), "");
        HdfsSettings.writeForTools(spec, secrets.hdfsSettings());
        if (!Files.exists(secrets.certificate())) {
            certify(spec, secrets);
        }
        if (!Files.exists(secrets.keyFile())) {
            makeClusterKey(spec, secrets);
        }
        // This refuses a key that was made with another secret.
        secrets.tls();
        Files.writeString(
                secrets.keyCertificate(),
                certificate(KeyStore.getInstance(
                        secrets.keyFile().toFile(), secrets.keyPassword().toCharArray())));
        return secrets;
    }

    private static void makeClusterKey(ClusterSpec spec, SecretsFolder secrets)
            throws IOException, InterruptedException, GeneralSecurityException {
        // No machine's clock, however wrong, may find it too young or too old.
        var dates = "-startdate 1970/01/01 -validity 365000";
        var file = generate(secrets, spec.with(DaemonRole.MASTER), dates, secrets.keyPassword());
        var password = secrets.keyPassword().toCharArray();
        var store = KeyStore.getInstance(file.toFile(), password);
        // ZooKeeper trusts only a certificate that has an entry of its own.
        store.setCertificateEntry("trusted", store.getCertificate(ClusterKey.ALIAS));
        try (var out = Files.newOutputStream(file)) {
            store.store(out, password);
        }
        Files.move(file, secrets.keyFile());
    }

    /** One self-signed certificate that names every gateway. */
    private static void certify(ClusterSpec spec, SecretsFolder secrets)
            throws IOException, InterruptedException, GeneralSecurityException {
        var password = random();
        var file = generate(secrets, spec.with(DaemonRole.GATEWAY), "-validity 825", password);
        try {
            var store = KeyStore.getInstance(file.toFile(), password.toCharArray());
            var key = store.getKey(ClusterKey.ALIAS, password.toCharArray());
            writePrivately(secrets.privateKey(), pem("PRIVATE KEY", key.getEncoded()));
            Files.writeString(secrets.certificate(), certificate(store));
        } finally {
            Files.deleteIfExists(file);
        }
    }

    /** A temporary key store with a new key, whose self-signed certificate names those machines. */
    private static Path generate(SecretsFolder secrets, List<Machine> machines, String dates, String password)
            throws IOException, InterruptedException {
        var names = machines.stream()
                .map(Machine::address)
                .map(address -> (address.matches("[\\d.]+") ? "ip:" : "dns:") + address)
                .collect(Collectors.joining(","));
        var file = secrets.folder().resolve("unfinished.p12");
        Files.deleteIfExists(file);
        var keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        var options =
                "-genkeypair -keyalg EC -groupname secp256r1 -dname CN=hypercube -ext bc:c -storepass:env PASSWORD ";
        keytool.command().addAll(List.of((options + dates).split(" ")));
        keytool.command()
                .addAll(List.of("-alias", ClusterKey.ALIAS, "-ext", "san=" + names, "-keystore", file.toString()));
        keytool.environment().put("PASSWORD", password);
        var process = keytool.redirectErrorStream(true).start();
        var output = new String(process.getInputStream().readAllBytes(), US_ASCII);
        if (process.waitFor() != 0) {
            throw new IOException("keytool failed: " + output);
        }
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }

    private static String certificate(KeyStore store) throws GeneralSecurityException {
        return pem("CERTIFICATE", store.getCertificate(ClusterKey.ALIAS).getEncoded());
    }

    private static String pem(String kind, byte[] bytes) {
        var body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(kind, body);
    }

    private static String random() {
        var bytes = new byte[32];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private static void writePrivately(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text);
    }
}
