package hypercube.gateway.sql;

import hypercube.gateway.access.UserRole;
import hypercube.store.catalog.VersionCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.UnresolvedNamespace;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ShowViews;
import org.apache.spark.sql.catalyst.util.StringUtils;
import org.apache.spark.sql.classic.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** {@code SHOW VIEWS}, which Spark answers only for its own catalog. */
final class ViewListing {
    private ViewListing() {}

    /** Empty for any other statement, or catalog. */
    static Optional<Procedure> of(SparkSession session, LogicalPlan parsed) {
        if (!(parsed instanceof ShowViews show)) {
            return Optional.empty();
        }
        List<String> parts = new ArrayList<>();
        if (show.namespace() instanceof UnresolvedNamespace schema) {
            parts.addAll(CollectionConverters.asJava(schema.multipartIdentifier()));
        }
        parts.add("any");
        return GatewayCatalog.identifierOf(session, parts)
                .map(any -> new Procedure(
                        "show_views",
                        "",
                        UserRole.ANALYST,
                        List.of(),
                        call -> list(session, any.namespace(), show.pattern().getOrElse(() -> "*"))));
    }

    private static ProcedureResult list(SparkSession session, String[] namespace, String pattern)
            throws NoSuchNamespaceException {
        VersionCatalog catalog = VersionCatalog.of(session);
        Stream<Row> stored = Arrays.stream(catalog.listTables(namespace))
                .filter(name -> !catalog.isUnreadable(name) && catalog.isView(name))
                .map(view -> RowFactory.create(String.join(".", namespace), view.name(), false));
        Stream<Row> temporary =
                CollectionConverters.asJava(session.sessionState().catalog().getTempViewNames()).stream()
                        .map(name -> RowFactory.create("", name, true));
        return ProcedureResult.rows(
                "namespace STRING, viewName STRING, isTemporary BOOLEAN",
                Stream.concat(stored, temporary)
                        .filter(view -> StringUtils.filterPattern(
                                        CollectionConverters.asScala(List.of(view.getString(1)))
                                                .toSeq(),
                                        pattern)
                                .nonEmpty())
                        .toList());
    }
}
