package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.gateway.query.ServerContext;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Spark's web pages show everybody's queries, so they ask for an operator's token, as the browser's password. */
public final class OperatorAuthFilter extends HttpFilter {
    private static final long serialVersionUID = 1;

    @Override
    protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        if (request.isSecure() && isOperator(String.valueOf(request.getHeader("Authorization")))) {
            chain.doFilter(request, response);
        } else {
            response.setHeader("WWW-Authenticate", "Basic realm=\"An operator's token, as the password\"");
            response.sendError(HttpServletResponse.SC_UNAUTHORIZED);
        }
    }

    private static boolean isOperator(String authorization) {
        try {
            byte[] decoded = Base64.getDecoder().decode(authorization.replaceFirst("^Basic ", ""));
            String token = new String(decoded, StandardCharsets.UTF_8).replaceFirst("^[^:]*:", "");
            ServerContext serverContext = ServerContext.current();
            return serverContext != null
                    && serverContext.users().orElseThrow().authenticate(token).mayDoAnything();
        } catch (IllegalArgumentException | CodedException unknown) {
            return false;
        }
    }
}
