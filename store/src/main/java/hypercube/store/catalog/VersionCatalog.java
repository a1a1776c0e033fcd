package hypercube.store.catalog;

import hypercube.store.Store;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionPin;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.NoSuchFunctionException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.connector.catalog.FunctionCatalog;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.functions.UnboundFunction;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Shows a session the tables of one version, read-only: the version that the thread's {@link VersionScope} has settled
 * on, else that of the setting {@value #VERSION}, else the latest. {@link OneVersionExtension} makes the choice stick for
 * a whole plan. A subclass may add procedures.
 */
public class VersionCatalog implements TableCatalog, FunctionCatalog {
    public static final String NAME = "hypercube";
    public static final String VERSION = "spark.hypercube.version";

    private SparkContext spark;
    private Store store;
    private volatile OptionalLong lastRead = OptionalLong.empty();

    /** The Spark settings that make a catalog over this store the default one. */
    public static Map<String, String> settings(String root, Class<? extends VersionCatalog> catalog) {
        String prefix = "spark.sql.catalog." + NAME;
        return Map.of(prefix, catalog.getName(), prefix + ".root", root, "spark.sql.defaultCatalog", NAME);
    }

    public static VersionCatalog of(SparkSession session) {
        return (VersionCatalog)
                session.withActive(() -> session.sessionState().catalogManager().catalog(NAME));
    }

    /** The version that a value of the setting {@value #VERSION} names. Empty for the latest. */
    public static Optional<Long> numberIn(String setting) {
        String chosen = setting.strip();
        if (chosen.isEmpty() || chosen.equalsIgnoreCase("latest")) {
            return Optional.empty();
        }
        if (!chosen.matches("-?[0-9]{1,18}")) {
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION, "%s must be a number or 'latest', not '%s'.".formatted(VERSION, chosen));
        }
        return Optional.of(Long.parseLong(chosen));
    }

    /** Runs an action whose queries all read the pinned version. */
    public static <T> T reading(VersionPin pin, Supplier<T> action) {
        try (var scope = VersionScope.open(
                SparkSession.active().sparkContext(), pin.version().number())) {
            return action.get();
        }
    }

    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {
        spark = SparkSession.active().sparkContext();
        store = Store.at(options.get("root"), spark.hadoopConfiguration());
    }

    public Store store() {
        return store;
    }

    /** Pins the version that a query of this session would read now. Empty before the first load. */
    public Optional<VersionPin> pin(SparkSession session) {
        return VersionScope.version(spark)
                .map(store::pin)
                .or(() -> choose(session.sessionState().conf()));
    }

    /** The version that this session's latest query over the store's tables read. */
    public OptionalLong lastRead() {
        return lastRead;
    }

    /** The version to read now. It stays pinned for as long as a query that starts soon runs. */
    Optional<LoadVersion> version() {
        Optional<Long> settled = VersionScope.version(spark);
        if (settled.isEmpty()) {
            // Within a view or a SQL function, SQLConf.get() has only the settings that Spark captured with it.
            return choose(SparkSession.active().sessionState().conf()).map(QueryVersionPins::cover);
        }
        try (VersionPin pin = store.pin(settled.get())) {
            return Optional.of(pin.version());
        }
    }

    LoadVersion versionForQuery() {
        LoadVersion version = version().orElseThrow();
        lastRead = OptionalLong.of(version.number());
        return version;
    }

    Optional<SnapshotTable> table(LoadVersion version, String name) {
        return Optional.ofNullable(version.tables().get(name))
                .map(snapshot -> new SnapshotTable(store, name, snapshot));
    }

    private Optional<VersionPin> choose(SQLConf settings) {
        Optional<VersionPin> pin = pin(settings);
        pin.ifPresent(chosen -> VersionScope.settle(spark, chosen.version().number()));
        return pin;
    }

    private Optional<VersionPin> pin(SQLConf settings) {
        return numberIn(settings.getConfString(VERSION, "")).map(store::pin).or(store::pinLatest);
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public Identifier[] listTables(String[] namespace) {
        return version().filter(version -> namespace.length == 0).stream()
                .flatMap(version -> version.tables().keySet().stream())
                .map(table -> Identifier.of(namespace, table))
                .toArray(Identifier[]::new);
    }

    @Override
    public Table loadTable(Identifier table) throws NoSuchTableException {
        if (table.namespace().length > 0) {
            throw new NoSuchTableException(table);
        }
        return version()
                .flatMap(version -> table(version, table.name().toLowerCase(Locale.ROOT)))
                .orElseThrow(() -> new NoSuchTableException(table));
    }

    @Override
    public Table loadTable(Identifier table, String version) {
        throw oneVersionOnly();
    }

    @Override
    public Table loadTable(Identifier table, long timestamp) {
        throw oneVersionOnly();
    }

    @Override
    public Table createTable(Identifier table, TableInfo info) {
        throw readOnly();
    }

    @Override
    public Table alterTable(Identifier table, TableChange... changes) {
        throw readOnly();
    }

    @Override
    public boolean dropTable(Identifier table) {
        throw readOnly();
    }

    @Override
    public void renameTable(Identifier from, Identifier to) {
        throw readOnly();
    }

    @Override
    public Identifier[] listFunctions(String[] namespace) {
        return new Identifier[0];
    }

    /** There are none, but saying so lets Spark report a misspelt function as such. */
    @Override
    public UnboundFunction loadFunction(Identifier function) throws NoSuchFunctionException {
        throw new NoSuchFunctionException(function);
    }

    private static CodedException oneVersionOnly() {
        return new CodedException(
                ErrorCode.BAD_SQL, "A query reads one version of all tables; choose it with SET " + VERSION + ".");
    }

    private static CodedException readOnly() {
        return new CodedException(ErrorCode.FORBIDDEN, "Tables change only by a load. A temporary view may serve.");
    }
}
