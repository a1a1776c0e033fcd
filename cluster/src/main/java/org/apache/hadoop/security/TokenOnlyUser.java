package org.apache.hadoop.security;

import java.io.IOException;
import java.net.ConnectException;
import java.security.PrivilegedExceptionAction;
import org.apache.hadoop.security.SaslRpcServer.AuthMethod;
import org.apache.hadoop.security.token.Token;

/**
 * A caller who believes no server that has not proved that it knows the token.
 *
 * <p>Without Kerberos, Hadoop's RPC client goes on unauthenticated if the server asks it to. It also takes an error
 * during the handshake, such as that a file does not exist, for the answer to its call. It runs the handshake through
 * {@link #doAs}, so this is where both become a failure to connect, on which callers turn to another server.
 *
 * <p>The class is in Hadoop's package because the constructor that it needs is not public.
 */
public final class TokenOnlyUser extends UserGroupInformation {
    public TokenOnlyUser(String name, Token<?> token) {
        super(createRemoteUser(name).getSubject());
        addToken(token);
    }

    @Override
    public <T> T doAs(PrivilegedExceptionAction<T> handshake) throws IOException, InterruptedException {
        T outcome;
        try {
            outcome = super.doAs(handshake);
        } catch (IOException | RuntimeException failure) {
            // Hadoop passes the first failure through here again, wrapped.
            throw failure.getCause() instanceof ConnectException first ? first : unproved(failure.toString());
        }
        if (outcome instanceof AuthMethod method && method != AuthMethod.TOKEN) {
            throw unproved("it asks for " + method + " authentication");
        }
        return outcome;
    }

    /** It has no cause, since Hadoop tries no other server if it finds an error of SASL among the causes. */
    private static ConnectException unproved(String reason) {
        return new ConnectException("The server has not proved that it knows the cluster's secret: " + reason);
    }
}
