package hypercube.spark;

import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;
import scala.collection.immutable.List$;
import scala.collection.immutable.Seq;

/** Fails on 0 in a task's first attempt. It is not a user's function, since a pass computes no key with one of those. */
public final class FailingKey {
    private FailingKey() {}

    static Expression call(Seq<Expression> arguments) {
        return new StaticInvoke(
                FailingKey.class,
                DataTypes.LongType,
                "of",
                arguments,
                List$.MODULE$.empty(),
                true,
                true,
                true,
                Option.empty());
    }

    public static long of(long id) {
        if (id == 0 && TaskContext.get() != null && TaskContext.get().attemptNumber() == 0) {
            throw new IllegalStateException("This row has no key");
        }
        return id;
    }
}
