package hypercube.gateway.access;

import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import scala.Product;
import scala.collection.Iterator;

/** Finds every operator in what the parser made. */
public final class ParsedPlanWalker {
    private ParsedPlanWalker() {}

    /** Looks through every field, since subqueries and a command's query are not among a plan's children. */
    public static void forEachOperator(Object parsed, Consumer<LogicalPlan> visitor) {
        if (parsed instanceof LogicalPlan plan) {
            visitor.accept(plan);
        }
        Iterator<?> parts = parsed instanceof scala.collection.Iterable<?> items
                ? items.iterator()
                : parsed instanceof Product product ? product.productIterator() : null;
        while (parts != null && parts.hasNext()) {
            forEachOperator(parts.next(), visitor);
        }
    }
}
