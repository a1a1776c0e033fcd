package hypercube.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Objects;

/** Puts the web pages of Spark's masters and workers behind a password that a browser can ask for. */
public final class PasswordFilter extends HttpFilter {
    private static final long serialVersionUID = 1;

    @Override
    protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain rest)
            throws IOException, ServletException {
        var shown = Objects.toString(request.getHeader("Authorization"), "");
        if (MessageDigest.isEqual(getInitParameter("password").getBytes(UTF_8), shown.getBytes(UTF_8))) {
            rest.doFilter(request, response);
        } else {
            response.setHeader("WWW-Authenticate", "Basic realm=\"hypercube\"");
            response.sendError(HttpServletResponse.SC_UNAUTHORIZED);
        }
    }
}
