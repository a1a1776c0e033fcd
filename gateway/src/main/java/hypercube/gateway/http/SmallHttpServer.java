package hypercube.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedNioFile;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/**
 * Answers one request without a body on each connection. Silence on these ports is taken for death, so no caller may
 * be able to cause it: a request gets a thread only once it has arrived in full, and the oldest connection makes room
 * for a new one. The JDK's server would spend a thread on each unfinished request.
 */
public final class SmallHttpServer implements AutoCloseable {
    static final int MOST_CONNECTIONS = 2048;
    static final int MOST_BYTES = 8192;
    private static final int MOST_DISCARDED_BYTES = 1 << 20;
    private static final int MOST_LINES = 50;
    private static final int BACKLOG = 4096;
    private static final int THREADS = 64;
    private static final Duration LONGEST_ANSWER = Duration.ofMinutes(10);

    public record Request(String method, String path) {}

    /** Is called on several threads, and may block. An exception becomes status 500. */
    public interface Handler {
        HttpAnswer answer(Request request) throws Exception;
    }

    private final Duration longestRequest;
    private final Optional<SSLContext> tls;
    private final Handler handler;
    private final EventLoopGroup loop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http-io", true), NioIoHandler.newFactory());
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_CONNECTIONS),
            new DefaultThreadFactory("http-answer", true));
    /** The oldest comes first. Only the loop's one thread uses this set. */
    private final Set<Channel> connections = new LinkedHashSet<>();

    private final Channel listener;

    /**
     * Takes the port. Callers wait until {@link #start}.
     *
     * @param longestRequest how long a caller has to send its request
     * @param tls if present, only callers whose certificates it trusts are served
     */
    public SmallHttpServer(
            InetSocketAddress address, Duration longestRequest, Optional<SSLContext> tls, Handler handler)
            throws IOException {
        this.tls = tls;
        this.longestRequest = longestRequest;
        this.handler = handler;
        threads.allowCoreThreadTimeOut(true);
        var bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOCATOR, new UnpooledByteBufAllocator(false))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        accept(connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        listener = bound.channel();
    }

    public void start() {
        listener.config().setAutoRead(true);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        threads.shutdownNow();
    }

    private void accept(Channel connection) {
        if (connections.size() >= MOST_CONNECTIONS) {
            connections.iterator().next().close();
        }
        connections.add(connection);
        connection.closeFuture().addListener(closed -> connections.remove(connection));
        tls.ifPresent(context -> {
            var engine = context.createSSLEngine();
            engine.setUseClientMode(false);
            engine.setNeedClientAuth(true);
            // Every question is a new connection, and only this version resumes a session without a key exchange.
            engine.setEnabledProtocols(new String[] {"TLSv1.2"});
            var encryption = new SslHandler(engine, threads);
            encryption.setHandshakeTimeoutMillis(longestRequest.toMillis());
            connection.pipeline().addLast(encryption);
        });
        connection
                .pipeline()
                .addLast(
                        new SizeLimit(),
                        new HttpServerCodec(MOST_BYTES, MOST_BYTES, MOST_BYTES),
                        new HttpObjectAggregator(0, true),
                        new ChunkedWriteHandler(),
                        new Exchange(connection));
    }

    private static Future<?> closeAfter(Channel connection, Duration limit) {
        Future<?> deadline =
                connection.eventLoop().schedule(() -> connection.close(), limit.toMillis(), TimeUnit.MILLISECONDS);
        connection.closeFuture().addListener(closed -> deadline.cancel(false));
        return deadline;
    }

    /**
     * Refuses a request that is larger than web servers commonly take. Lines count too, since a header of three bytes
     * takes a hundred once it is decoded, and all connections together must fit in a supervisor's heap.
     */
    private static final class SizeLimit extends ChannelInboundHandlerAdapter {
        private static final byte[] REFUSAL =
                "HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                        .getBytes(UTF_8);

        private int bytes;
        private int lines;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var arrived = (ByteBuf) message;
            boolean refused = isExceeded();
            bytes += arrived.readableBytes();
            for (int i = arrived.readerIndex(); i < arrived.writerIndex() && !isExceeded(); i++) {
                lines += arrived.getByte(i) == '\n' ? 1 : 0;
            }
            if (!isExceeded()) {
                context.fireChannelRead(arrived);
                return;
            }
            arrived.release();
            if (bytes > MOST_DISCARDED_BYTES) {
                context.close();
            } else if (!refused) {
                // To close with bytes unread would reset the connection, and the caller might never see the answer.
                context.writeAndFlush(Unpooled.wrappedBuffer(REFUSAL))
                        .addListener(sent -> ((SocketChannel) context.channel()).shutdownOutput());
            }
        }

        private boolean isExceeded() {
            return bytes > MOST_BYTES || lines > MOST_LINES;
        }
    }

    /** The one request of a connection, and its answer. */
    private final class Exchange extends SimpleChannelInboundHandler<FullHttpRequest> {
        private final Channel connection;
        private final Future<?> requestDeadline;

        Exchange(Channel connection) {
            this.connection = connection;
            this.requestDeadline = closeAfter(connection, longestRequest);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
            boolean first = requestDeadline.cancel(false);
            if (!first) {
                return;
            }
            connection.config().setAutoRead(false);
            closeAfter(connection, LONGEST_ANSWER);
            if (message.decoderResult().isFailure()) {
                send(HttpAnswer.empty(HTTP_BAD_REQUEST));
                return;
            }
            var request = new Request(
                    message.method().name(), URI.create(message.uri()).getPath());
            threads.execute(() -> {
                try {
                    send(handler.answer(request));
                } catch (Exception failure) {
                    send(HttpAnswer.empty(HTTP_INTERNAL_ERROR));
                }
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            connection.close();
        }

        private void send(HttpAnswer answer) {
            if (answer instanceof HttpAnswer.Text text) {
                var body = text.body().getBytes(UTF_8);
                send(text.status(), text.contentType(), body.length, Unpooled.wrappedBuffer(body));
            } else if (answer instanceof HttpAnswer.Download download) {
                try {
                    var file = new ChunkedNioFile(download.file().toFile());
                    send(HTTP_OK, "application/octet-stream", file.length(), file);
                } catch (IOException unreadable) {
                    throw new UncheckedIOException(unreadable);
                }
            }
        }

        private void send(int status, String contentType, long length, Object body) {
            var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
            head.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .set(HttpHeaderNames.CONTENT_LENGTH, length)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            connection.write(head);
            connection.write(body);
            connection.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
