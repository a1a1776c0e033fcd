package hypercube.store.catalog;

import hypercube.store.TableName;
import hypercube.store.table.FunctionDefinition;
import hypercube.store.table.TableTraits;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** A function of one version. As in a view, the names in its body mean what they do to its owner. */
public record StoredFunction(TableName name, FunctionDefinition definition) {
    /** The name that means this function to every reader. */
    public List<String> fullName() {
        return Stream.of(new String[] {VersionCatalog.NAME}, TableNames.namespaceOf(name), new String[] {name.table()})
                .flatMap(Stream::of)
                .toList();
    }

    /** Analyses a plan that was made from the definition, with the rights of this thread's reader. */
    public LogicalPlan analyse(LogicalPlan parsed) {
        return StoredView.inReadersNames(
                StoredView.analyse(TableTraits.Kind.FUNCTION, name, definition.body(), parsed));
    }
}
