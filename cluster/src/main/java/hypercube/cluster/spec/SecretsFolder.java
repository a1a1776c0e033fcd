package hypercube.cluster.spec;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.gateway.http.ClusterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;

/** The folder of a secure cluster's keys. Every machine needs {@link #secret} and {@link #keyFile}; only gateways need the others. */
public record SecretsFolder(Path folder) {
    private static final int SHORTEST = 32;

    public Path secret() {
        return folder.resolve("cluster.secret");
    }

    public Path keyFile() {
        return folder.resolve("cluster.p12");
    }

    /** The certificate in {@link #keyFile}, for an operator's browser. */
    public Path keyCertificate() {
        return folder.resolve("cluster.crt");
    }

    public String keyPassword() {
        return password("tls");
    }

    public ClusterKey key() {
        var key = new ClusterKey(keyFile(), keyPassword());
        if (!Files.isReadable(key.file())) {
            throw ClusterUsageException.of(
                    "cannot read %s. Make it once with `hypercube cluster keys` and copy it to every machine", key);
        }
        return key;
    }

    public SSLContext tls() {
        var key = key();
        try {
            return key.context();
        } catch (IllegalArgumentException unreadable) {
            throw ClusterUsageException.of("%s is damaged, or belongs to another %s", key, secret().getFileName());
        }
    }

    public Path certificate() {
        return folder.resolve("gateway.crt");
    }

    public Path privateKey() {
        return folder.resolve("gateway.key");
    }

    public Path operatorToken() {
        return folder.resolve("operator.token");
    }

    /** Where the operator finds the password of the user "operator" on the masters' and workers' web pages. */
    public Path webPassword() {
        return folder.resolve("web.password");
    }

    /** That user and password, as the value of an Authorization header. */
    public String webAuthorization() {
        return "Basic " + Base64.getEncoder().encodeToString(("operator:" + password("web")).getBytes(UTF_8));
    }

    /** The settings with which Hadoop's own tools reach the cluster's HDFS. They hold passwords. */
    public Path hdfsSettings() {
        return folder.resolve("hadoop/core-site.xml");
    }

    /** A password for one purpose, from which neither the secret nor another purpose's password can be worked out. */
    public String password(String purpose) {
        try {
            var secret = Files.readString(secret()).strip();
            if (secret.length() < SHORTEST) {
                throw ClusterUsageException.of("%s must hold at least %d characters", secret(), SHORTEST);
            }
            var mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
            return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)));
        } catch (IOException unreadable) {
            throw ClusterUsageException.of(
                    "cannot read %s. Make it once with `hypercube cluster keys` and copy it to every machine,"
                            + " or put 'secure = false' in the cluster file",
                    secret());
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every Java has HmacSHA256", impossible);
        }
    }
}
