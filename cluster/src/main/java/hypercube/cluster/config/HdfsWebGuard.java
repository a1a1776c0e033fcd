package hypercube.cluster.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Objects;
import javax.servlet.Filter;
import javax.servlet.FilterChain;
import javax.servlet.FilterConfig;
import javax.servlet.ServletException;
import javax.servlet.ServletRequest;
import javax.servlet.ServletResponse;
import javax.servlet.http.HttpServletRequest;
import javax.servlet.http.HttpServletResponse;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.http.FilterContainer;
import org.apache.hadoop.http.FilterInitializer;

/** Puts every page of HDFS's daemons, and so WebHDFS, behind the password of {@link HdfsPasswords}. */
public final class HdfsWebGuard extends FilterInitializer {
    static final String PASSWORD = "hypercube.hdfs.web.password";

    @Override
    public void initFilter(FilterContainer container, Configuration conf) {
        container.addGlobalFilter("hypercube", OnJetty.class.getName(), Map.of(PASSWORD, conf.get(PASSWORD)));
    }

    /** The JDK puts its version after the password. */
    private static boolean shows(String header, String password) {
        var shown = Objects.toString(header, "").split(" ", 2)[0];
        return MessageDigest.isEqual(password.getBytes(UTF_8), shown.getBytes(UTF_8));
    }

    /** The guard of NameNodes, journals, and the inner server of DataNodes. */
    public static final class OnJetty implements Filter {
        private String password;

        @Override
        public void init(FilterConfig config) {
            password = config.getInitParameter(PASSWORD);
        }

        @Override
        public void doFilter(ServletRequest request, ServletResponse response, FilterChain rest)
                throws IOException, ServletException {
            if (shows(((HttpServletRequest) request).getHeader(HdfsPasswords.WEB_HEADER), password)) {
                rest.doFilter(request, response);
            } else {
                ((HttpServletResponse) response).setStatus(HttpServletResponse.SC_FORBIDDEN);
            }
        }

        @Override
        public void destroy() {}
    }

    /** A DataNode serves WebHDFS in front of its Jetty, and would call the NameNode with its own passwords. */
    @ChannelHandler.Sharable
    public static final class OnDataNode extends ChannelInboundHandlerAdapter {
        private final String password;

        public OnDataNode(String password) {
            this.password = password;
        }

        /** The DataNode finds this by its name, and hands the result to the constructor. */
        public static String initializeState(Configuration conf) {
            return conf.get(PASSWORD);
        }

        @Override
        public void channelRead(ChannelHandlerContext channel, Object message) {
            if (message instanceof HttpRequest request
                    && !shows(request.headers().get(HdfsPasswords.WEB_HEADER), password)) {
                ReferenceCountUtil.release(message);
                channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.FORBIDDEN))
                        .addListener(ChannelFutureListener.CLOSE);
            } else {
                channel.fireChannelRead(message);
            }
        }
    }
}
