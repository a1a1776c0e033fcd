package hypercube.gateway.internals;

import org.sparkproject.connect.grpc.CallOptions;
import org.sparkproject.connect.grpc.Channel;
import org.sparkproject.connect.grpc.ClientCall;
import org.sparkproject.connect.grpc.ClientInterceptor;
import org.sparkproject.connect.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.sparkproject.connect.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.MethodDescriptor;

/** Tells a client when its gateway is a standby, which has forwarded a call. Spark's client shows no headers. */
record ForwardingObserver(Runnable forwarded) implements ClientInterceptor {
    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<A> answers, Metadata headers) {
                super.start(observing(answers), headers);
            }
        };
    }

    private <A> ClientCall.Listener<A> observing(ClientCall.Listener<A> answers) {
        return new SimpleForwardingClientCallListener<>(answers) {
            @Override
            public void onHeaders(Metadata headers) {
                if (headers.containsKey(ConnectService.FORWARDED_TO)) {
                    forwarded.run();
                }
                super.onHeaders(headers);
            }
        };
    }
}
