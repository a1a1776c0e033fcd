package hypercube.gateway.http;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The one TLS key that all processes of a secure cluster have, in a PKCS12 file. Its certificate is the only one that
 * they trust, so the file is a trust store too. Host names prove nothing more, and are not compared.
 */
public record ClusterKey(Path file, String password) {
    public static final String TYPE = "PKCS12";
    public static final String ALIAS = "hypercube";

    /** Shows this key, and accepts no other. A server must still demand its clients' certificates. */
    public SSLContext context() {
        try {
            var store = KeyStore.getInstance(file.toFile(), password.toCharArray());
            var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, password.toCharArray());
            var context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), new TrustManager[] {new Pinned(store.getCertificate(ALIAS))}, null);
            return context;
        } catch (IOException | GeneralSecurityException failure) {
            throw new IllegalArgumentException("cannot open " + file + ": " + failure.getMessage(), failure);
        }
    }

    @Override
    public String toString() {
        return file.toString();
    }

    /** The JDK's own trust manager would compare host names for its HTTP clients. */
    private static final class Pinned extends X509ExtendedTrustManager {
        private final Certificate own;

        Pinned(Certificate own) {
            this.own = own;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            if (!chain[0].equals(own)) {
                throw new CertificateException("the peer does not have the cluster's key");
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket)
                throws CertificateException {
            checkServerTrusted(chain, kind);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
                throws CertificateException {
            checkServerTrusted(chain, kind);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
            checkServerTrusted(chain, kind);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket)
                throws CertificateException {
            checkServerTrusted(chain, kind);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
                throws CertificateException {
            checkServerTrusted(chain, kind);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
