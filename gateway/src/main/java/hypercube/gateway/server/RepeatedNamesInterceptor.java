package hypercube.gateway.server;

import hypercube.gateway.internals.ClientType;
import hypercube.gateway.result.ColumnNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.sparkproject.connect.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.protobuf.ByteString;

/**
 * Gives a result's columns distinct {@link ColumnNames} on their way to Spark's JVM client, on which its JDBC driver is
 * built. That client finds each column by its name, and so could not read {@code SELECT a.id, b.id}.
 */
record RepeatedNamesInterceptor() implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        var renaming = new RenamingCall<>(call);
        return new SimpleForwardingServerCallListener<>(next.startCall(renaming, headers)) {
            @Override
            public void onMessage(Q request) {
                renaming.isForJvm = new ClientType(clientOf(request)).isJvm();
                super.onMessage(request);
            }
        };
    }

    private static final class RenamingCall<Q, A> extends SimpleForwardingServerCall<Q, A> {
        private volatile boolean isForJvm;

        RenamingCall(ServerCall<Q, A> call) {
            super(call);
        }

        @Override
        @SuppressWarnings("unchecked")
        public void sendMessage(A answer) {
            super.sendMessage(isForJvm && answer instanceof ExecutePlanResponse part ? (A) renamed(part) : answer);
        }
    }

    private static String clientOf(Object request) {
        if (request instanceof ExecutePlanRequest first) {
            return first.getClientType();
        }
        return request instanceof ReattachExecuteRequest later ? later.getClientType() : "";
    }

    private static ExecutePlanResponse renamed(ExecutePlanResponse part) {
        var changed = part.toBuilder();
        if (part.getSchema().hasStruct()) {
            var columns = changed.getSchemaBuilder().getStructBuilder().getFieldsBuilderList();
            var names = ColumnNames.distinct(columns.stream()
                            .map(DataType.StructField.Builder::getName)
                            .toList())
                    .iterator();
            columns.forEach(column -> column.setName(names.next()));
        }
        if (part.hasArrowBatch() && part.getArrowBatch().getChunkIndex() == 0) {
            changed.getArrowBatchBuilder().setData(renamed(part.getArrowBatch().getData()));
        }
        return changed.build();
    }

    /** Each batch begins with its schema. The rows are not copied. */
    private static ByteString renamed(ByteString batch) {
        try (var input = new ReadChannel(Channels.newChannel(batch.newInput()))) {
            Schema schema = MessageSerializer.deserializeSchema(input);
            List<String> written =
                    schema.getFields().stream().map(Field::getName).toList();
            List<String> distinct = ColumnNames.distinct(written);
            if (distinct.equals(written)) {
                return batch;
            }
            var columns = new ArrayList<Field>();
            for (Field column : schema.getFields()) {
                columns.add(new Field(distinct.get(columns.size()), column.getFieldType(), column.getChildren()));
            }
            var header = ByteString.newOutput();
            MessageSerializer.serialize(
                    new WriteChannel(Channels.newChannel(header)), new Schema(columns, schema.getCustomMetadata()));
            return header.toByteString().concat(batch.substring(Math.toIntExact(input.bytesRead())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
