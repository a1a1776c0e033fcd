package hypercube.cluster.hdfs;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.SocketFactory;
import javax.security.sasl.Sasl;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.retry.RetryPolicy;
import org.apache.hadoop.ipc.AlignmentContext;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.ProtocolProxy;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.KerberosInfo;
import org.apache.hadoop.security.SaslPropertiesResolver;
import org.apache.hadoop.security.SecurityInfo;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.TokenOnlyUser;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.SecretManager;
import org.apache.hadoop.security.token.Token;
import org.apache.hadoop.security.token.TokenIdentifier;
import org.apache.hadoop.security.token.TokenInfo;
import org.apache.hadoop.security.token.TokenSelector;

/**
 * Hadoop's RPC with its token authentication on every protocol. The cluster has one token, whose password is derived
 * from its secret. Both ends prove by SASL that they know it, neither sends it, and all that follows is encrypted.
 */
public final class SecureRpcEngine extends ProtobufRpcEngine2 {
    private static final String USER = "hypercube";
    private static final Text KIND = new Text("HYPERCUBE");

    /** By password. Hadoop shares a connection only among the calls of the same user object. */
    private static final Map<String, UserGroupInformation> CALLERS = new ConcurrentHashMap<>();

    static {
        SecurityUtil.setSecurityInfoProviders(new TokenOnEveryProtocol());
    }

    @Override
    public <T> ProtocolProxy<T> getProxy(
            Class<T> protocol,
            long version,
            InetSocketAddress address,
            UserGroupInformation user,
            Configuration settings,
            SocketFactory sockets,
            int timeoutMillis,
            RetryPolicy retries,
            AtomicBoolean fellBack,
            AlignmentContext alignment)
            throws IOException {
        boolean ours = HdfsCredentials.areInUse(settings);
        return super.getProxy(
                protocol,
                version,
                address,
                ours ? caller(settings) : user,
                ours ? withPrivacy(settings) : settings,
                sockets,
                timeoutMillis,
                retries,
                fellBack,
                alignment);
    }

    @Override
    public RPC.Server getServer(
            Class<?> protocol,
            Object service,
            String host,
            int port,
            int handlers,
            int readers,
            int queuePerHandler,
            boolean verbose,
            Configuration settings,
            SecretManager<? extends TokenIdentifier> unused,
            String portRange,
            AlignmentContext alignment)
            throws IOException {
        if (!HdfsCredentials.areInUse(settings)) {
            return super.getServer(
                    protocol,
                    service,
                    host,
                    port,
                    handlers,
                    readers,
                    queuePerHandler,
                    verbose,
                    settings,
                    unused,
                    portRange,
                    alignment);
        }
        Configuration own = withPrivacy(settings);
        // For the server alone. A whole daemon with this setting would look for a Kerberos keytab.
        own.set("hadoop.security.authentication", "token");
        var password = new OnePassword(HdfsCredentials.rpcPassword(settings));
        return super.getServer(
                protocol,
                service,
                host,
                port,
                handlers,
                readers,
                queuePerHandler,
                verbose,
                own,
                password,
                portRange,
                alignment);
    }

    private static UserGroupInformation caller(Configuration settings) {
        return CALLERS.computeIfAbsent(
                settings.get(HdfsCredentials.RPC_PASSWORD),
                any -> new TokenOnlyUser(
                        USER, new Token<>(new Member().getBytes(), HdfsCredentials.rpcPassword(settings), KIND, KIND)));
    }

    private static Configuration withPrivacy(Configuration settings) {
        var own = new Configuration(settings);
        own.setClass("hadoop.security.saslproperties.resolver.class", Privacy.class, SaslPropertiesResolver.class);
        return own;
    }

    /** With {@code hadoop.rpc.protection} alone, whoever relays a handshake could have both ends choose a 40-bit key. */
    private static final class Privacy extends SaslPropertiesResolver {
        private static final Map<String, String> PROPERTIES =
                Map.of(Sasl.QOP, "auth-conf", Sasl.STRENGTH, "high", Sasl.SERVER_AUTH, "true");

        @Override
        public Map<String, String> getServerProperties(InetAddress client) {
            return PROPERTIES;
        }

        @Override
        public Map<String, String> getClientProperties(InetAddress server) {
            return PROPERTIES;
        }
    }

    /** The token says no more than that its holder belongs to the cluster. */
    private static final class Member extends TokenIdentifier {
        @Override
        public Text getKind() {
            return KIND;
        }

        @Override
        public UserGroupInformation getUser() {
            return UserGroupInformation.createRemoteUser(USER);
        }

        @Override
        public void write(DataOutput out) throws IOException {
            out.writeBytes(USER);
        }

        @Override
        public void readFields(DataInput in) {}
    }

    private static final class OnePassword extends SecretManager<Member> {
        private final byte[] password;

        OnePassword(byte[] password) {
            this.password = password;
        }

        @Override
        protected byte[] createPassword(Member member) {
            return password;
        }

        @Override
        public byte[] retrievePassword(Member member) {
            return password;
        }

        @Override
        public Member createIdentifier() {
            return new Member();
        }
    }

    /** Hadoop's clients otherwise offer a token only on the protocols that are annotated for one. */
    @TokenInfo(OnlyToken.class)
    private static final class TokenOnEveryProtocol extends SecurityInfo {
        @Override
        public KerberosInfo getKerberosInfo(Class<?> protocol, Configuration settings) {
            return null;
        }

        @Override
        public TokenInfo getTokenInfo(Class<?> protocol, Configuration settings) {
            return HdfsCredentials.areInUse(settings) ? getClass().getAnnotation(TokenInfo.class) : null;
        }
    }

    /** Public, since Hadoop makes it by reflection. */
    public static final class OnlyToken implements TokenSelector<TokenIdentifier> {
        @Override
        @SuppressWarnings("unchecked")
        public Token<TokenIdentifier> selectToken(Text service, Collection<Token<? extends TokenIdentifier>> tokens) {
            return (Token<TokenIdentifier>) tokens.iterator().next();
        }
    }
}
