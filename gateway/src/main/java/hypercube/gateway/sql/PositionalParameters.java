package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.RequestWalker;
import hypercube.gateway.internals.ParserCaller;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.PositionalParameterContext;
import org.sparkproject.connect.protobuf.Message;
import scala.Tuple2;
import scala.collection.immutable.Map;

/**
 * Gives each {@code ?} its own value. The planner of Spark Connect 4.1.3 puts the values into a map under the names
 * {@code _pos_0}, {@code _pos_1} and so on, and hands the parser that map's values, which are in the order of a hash if
 * there are more than four. A session that calls the parser itself, as it does for a command, keeps them in order, and so does
 * Spark Connect 4.1.4.
 */
public final class PositionalParameters {
    private static final int KEPT_IN_ORDER = 4;

    private PositionalParameters() {}

    /** Values in the field of Spark 3's clients come in order, but the parser cannot tell them from the others. */
    public static void checkRequest(Message request) {
        RequestWalker.forEachMessage(request, message -> {
            if (message instanceof SQL sql && deprecatedValues(sql) > KEPT_IN_ORDER) {
                throw new CodedException(
                        ErrorCode.BAD_SQL,
                        "This client can pass only %d parameters by position. Name them, or use a client of Spark 4."
                                .formatted(KEPT_IN_ORDER));
            }
        });
    }

    static ParameterContext inOrder(ParameterContext context) {
        if (!(context instanceof PositionalParameterContext positional) || !ParserCaller.isConnectPlanner("4.1.3")) {
            return context;
        }
        List<Expression> given = List.copyOf(asJava(positional.params()));
        var named = IntStream.range(0, given.size())
                .mapToObj(position -> new Tuple2<>("_pos_" + position, position))
                .toList();
        var ordered = new Expression[given.size()];
        int next = 0;
        for (int position : asJava(Map.from(asScala(named)).values())) {
            ordered[position] = given.get(next++);
        }
        return new PositionalParameterContext(asScala(List.of(ordered)).toSeq());
    }

    private static int deprecatedValues(SQL sql) {
        return sql.getRepeatedFieldCount(SQL.getDescriptor().findFieldByName("pos_args"));
    }
}
