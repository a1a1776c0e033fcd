package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.gateway.access.UserRole;
import hypercube.store.catalog.VersionCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.analysis.CurrentNamespace$;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.UnresolvedNamespace;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ShowTablesExtended;
import org.apache.spark.sql.catalyst.util.StringUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * {@code SHOW TABLE EXTENDED} over the store, where Spark would call a view a table. It holds only a schema's name and a
 * pattern, and the catalog lists only what the caller may read, so an analyst may send it.
 */
final class ExtendedTableListing {
    /** SHOW TABLE EXTENDED IN */
    private static final int WORDS_BEFORE_SCHEMA = 4;

    private ExtendedTableListing() {}

    /** Empty for any other statement or catalog, and if the schema's name is computed. */
    static Optional<Procedure> of(SparkSession session, LogicalPlan parsed) {
        if (!(parsed instanceof ShowTablesExtended show)) {
            return Optional.empty();
        }
        List<String> parts = new ArrayList<>();
        if (show.namespace() instanceof UnresolvedNamespace schema) {
            parts.addAll(asJava(schema.multipartIdentifier()));
        } else if (!(show.namespace() instanceof CurrentNamespace$)) {
            return Optional.empty();
        }
        parts.add("any");
        return GatewayCatalog.identifierOf(session, parts)
                .map(any -> new Procedure(
                        "show_table_extended",
                        "",
                        UserRole.ANALYST,
                        List.of(),
                        call -> list(session, any.namespace(), asWritten(show, any.namespace()), show.pattern())));
    }

    /** dbt takes a table for missing, and replaces it, unless the answer spells its schema as the question did. */
    private static String asWritten(ShowTablesExtended show, String[] namespace) {
        if (show.namespace() instanceof CurrentNamespace$) {
            return String.join(".", namespace);
        }
        String sql = show.origin().sqlText().get();
        List<? extends Token> words = SqlLexer.of(sql).getAllTokens().stream()
                .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
                .toList();
        int like = words.stream().map(Token::getType).toList().lastIndexOf(SqlBaseLexer.LIKE);
        return sql.substring(
                sql.offsetByCodePoints(0, words.get(WORDS_BEFORE_SCHEMA).getStartIndex()),
                sql.offsetByCodePoints(0, words.get(like - 1).getStopIndex() + 1));
    }

    private static ProcedureResult list(SparkSession session, String[] namespace, String schema, String pattern)
            throws NoSuchNamespaceException, NoSuchTableException {
        VersionCatalog catalog = VersionCatalog.of(session);
        List<String> names =
                Stream.of(catalog.listTables(namespace)).map(Identifier::name).toList();
        List<Row> rows = new ArrayList<>();
        for (String name : asJava(StringUtils.filterPattern(asScala(names).toSeq(), pattern))) {
            String information = informationOn(catalog, Identifier.of(namespace, name));
            rows.add(RowFactory.create(schema, name, false, information));
        }
        for (var view : asJava(session.sessionState().catalog().listLocalTempViews(pattern))) {
            rows.add(RowFactory.create("", view.table(), true, "Table: %s\nType: VIEW\n".formatted(view.table())));
        }
        return ProcedureResult.rows(
                "namespace STRING, tableName STRING, isTemporary BOOLEAN, information STRING", rows);
    }

    /** By the provider, dbt knows that it can replace a table in one statement, and need not drop it first. */
    private static String informationOn(VersionCatalog catalog, Identifier table) throws NoSuchTableException {
        boolean isReadable = !catalog.isUnreadable(table);
        return "Catalog: %s\nNamespace: %s\nTable: %s\nType: %s\nSchema: %s\n"
                .formatted(
                        VersionCatalog.NAME,
                        String.join(".", table.namespace()),
                        table.name(),
                        isReadable && catalog.isView(table) ? "VIEW" : "MANAGED\nProvider: iceberg",
                        CatalogV2Util.v2ColumnsToStructType(
                                        isReadable ? catalog.loadTable(table).columns() : new Column[0])
                                .treeString());
    }
}
