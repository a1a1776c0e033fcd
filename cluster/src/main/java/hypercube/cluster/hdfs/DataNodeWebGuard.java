package hypercube.cluster.hdfs;

import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;
import javax.servlet.Filter;
import javax.servlet.FilterChain;
import javax.servlet.FilterConfig;
import javax.servlet.ServletRequest;
import javax.servlet.ServletResponse;
import javax.servlet.http.HttpServletResponse;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.http.FilterContainer;
import org.apache.hadoop.http.FilterInitializer;

/**
 * A DataNode's web port passes requests on to an inner server on loopback, which has no TLS and which any user of the
 * machine can reach. This closes the inner server, and answers the supervisor's one kind of question at the outer.
 */
public final class DataNodeWebGuard extends FilterInitializer {
    @Override
    public void initFilter(FilterContainer container, Configuration settings) {
        container.addGlobalFilter("hypercube", Closed.class.getName(), Map.of());
    }

    public static final class Closed implements Filter {
        @Override
        public void init(FilterConfig config) {}

        @Override
        public void doFilter(ServletRequest request, ServletResponse response, FilterChain rest) {
            ((HttpServletResponse) response).setStatus(HttpServletResponse.SC_FORBIDDEN);
        }

        @Override
        public void destroy() {}
    }

    /** Serves one attribute of a JMX bean, in the form of Hadoop's own page. */
    @ChannelHandler.Sharable
    public static final class Attributes extends SimpleChannelInboundHandler<HttpRequest> {
        private static final Pattern QUESTION = Pattern.compile("/jmx\\?get=(.+)::(\\w+)");

        private final ObjectMapper json;

        public Attributes(ObjectMapper json) {
            this.json = json;
        }

        /** The DataNode finds this by its name, and hands the result to the constructor. */
        public static ObjectMapper initializeState(Configuration settings) {
            return JsonMappers.create();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext channel, HttpRequest request) throws IOException {
            FullHttpResponse response = answer(QUESTION.matcher(request.uri()));
            HttpUtil.setContentLength(response, response.content().readableBytes());
            channel.writeAndFlush(response);
        }

        private FullHttpResponse answer(Matcher question) throws IOException {
            if (!question.matches()) {
                return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.FORBIDDEN);
            }
            try {
                Object value = ManagementFactory.getPlatformMBeanServer()
                        .getAttribute(new ObjectName(question.group(1)), question.group(2));
                byte[] body = json.writeValueAsBytes(
                        Map.of("beans", List.of(Collections.singletonMap(question.group(2), value))));
                return new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
            } catch (JMException | JMRuntimeException stillStarting) {
                return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_FOUND);
            }
        }
    }
}
