package hypercube.store.catalog;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.types.Metadata;
import scala.Option;
import scala.collection.immutable.List$;
import scala.jdk.javaapi.CollectionConverters;

/** Puts one plan in the place of another, to whose columns other operators refer already. */
public final class StandIn {
    private StandIn() {}

    public static LogicalPlan of(LogicalPlan original, LogicalPlan replacement) {
        List<NamedExpression> columns = new ArrayList<>();
        for (int at = 0; at < replacement.output().size(); at++) {
            Attribute column = original.output().apply(at);
            columns.add(new Alias(
                    replacement.output().apply(at),
                    column.name(),
                    column.exprId(),
                    List$.MODULE$.empty(),
                    Option.apply(Metadata.empty()),
                    List$.MODULE$.empty()));
        }
        return new Project(CollectionConverters.asScala(columns).toSeq(), replacement);
    }
}
