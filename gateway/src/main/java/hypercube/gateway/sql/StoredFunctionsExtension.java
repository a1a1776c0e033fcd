package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.spark.fixes.RefuseRoundedAssignments;
import hypercube.spark.functions.FunctionRules;
import hypercube.spark.functions.SqlFunction;
import hypercube.store.catalog.StoredFunction;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.table.FunctionDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;

/** Lets queries call the store's functions. It must follow the store's own extension. */
public final class StoredFunctionsExtension implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        FunctionRules.install(
                extensions,
                (session, name) -> find((SparkSession) session, QualifiedTableFunctions.partsOf(asJava(name)))
                        .map(function -> callable((SparkSession) session, function)));
        return BoxedUnit.UNIT;
    }

    /** Within a view or a function, a name without a schema is not looked up in the session's current one. */
    static Optional<StoredFunction> find(SparkSession session, List<String> name) {
        List<String> scope = asJava(AnalysisContext.get().catalogAndNamespace());
        List<String> parts = new ArrayList<>();
        if (name.size() == 1) {
            parts.addAll(scope);
        } else if (!scope.isEmpty() && !session.sessionState().catalogManager().isCatalogRegistered(name.get(0))) {
            parts.add(scope.get(0));
        }
        parts.addAll(name);
        return GatewayCatalog.identifierOf(session, parts)
                .flatMap(identifier -> VersionCatalog.of(session).function(identifier));
    }

    /** The session's parser holds the body to its caller's guards. */
    static SqlFunction callable(SparkSession session, StoredFunction function) {
        FunctionDefinition definition = function.definition();
        return new SqlFunction(
                asScala(function.fullName()).toList(),
                definition.parameters(),
                definition.givesTable(),
                definition.returns(),
                definition.body(),
                session.sessionState().sqlParser(),
                function::analyse,
                RefuseRoundedAssignments::ofArgument);
    }
}
