package hypercube.store.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.PublishConditions;
import hypercube.store.Receipt;
import hypercube.store.Store;
import hypercube.store.TableDraft;
import hypercube.store.TableName;
import hypercube.store.input.InputSchema;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.VersionPin;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.AsOfVersion;
import org.apache.spark.sql.catalyst.analysis.NoSuchFunctionException;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.TimeTravelSpec;
import org.apache.spark.sql.connector.catalog.FunctionCatalog;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.connector.catalog.functions.UnboundFunction;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Shows a session the tables and views of one version: the version that the thread's {@link VersionScope} has settled
 * on, else that of the setting {@value #VERSION}, else the latest. {@link OneVersionExtension} makes the choice stick for
 * a whole plan. Tables change only within {@link #change}. A subclass may add procedures, and say who is reading.
 */
public class VersionCatalog implements TableCatalog, FunctionCatalog, SupportsNamespaces {
    public static final String NAME = "hypercube";
    public static final String VERSION = "spark.hypercube.version";

    private static final ThreadLocal<TableDraft> DRAFT = new ThreadLocal<>();

    private SparkContext spark;
    private Store store;
    private volatile OptionalLong lastRead = OptionalLong.empty();

    /** The Spark settings that make a catalog over this store the default one. */
    public static Map<String, String> settings(String root, Class<? extends VersionCatalog> catalog) {
        String prefix = "spark.sql.catalog." + NAME;
        return Map.of(prefix, catalog.getName(), prefix + ".root", root, "spark.sql.defaultCatalog", NAME);
    }

    /** The stored view or function whose text this thread is analysing. The names in that text are its owner's. */
    public static Optional<TableName> enclosingDefinition() {
        return StoredView.enclosing();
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

    /** Empty unless the table is a store's, and everybody's. */
    public static Optional<String> publicNameOf(Table table) {
        return table instanceof SnapshotTable stored
                        && TableName.parse(stored.name()).owner().isEmpty()
                ? Optional.of(stored.name())
                : Optional.empty();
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

    /** The table or view that a statement with this name would change, or else a refusal. */
    public TableName nameToChange(Identifier identifier) {
        TableNames names = names(store.latest());
        TableName.valid(identifier.name());
        TableName name = names.resolve(identifier).orElseThrow(() -> noSchema(identifier));
        if (!names.mayChange(name)) {
            throw new CodedException(
                    ErrorCode.FORBIDDEN,
                    "%s is an analyst, and may change only their own tables and views, which %s is not."
                            .formatted(analyst().orElseThrow(), name));
        } else if (!names.schemas().contains(name.owner().orElse(TableNames.DEFAULT))) {
            throw noSchema(identifier);
        }
        return name;
    }

    /** Runs a statement over the latest version, and publishes what it does to the table. */
    public Receipt change(TableName table, PublishConditions conditions, Consumer<TableDraft> statement) {
        return store.change(table, conditions, (draft, base) -> {
            DRAFT.set(draft);
            try (var scope = base.map(
                            pin -> VersionScope.open(spark, pin.version().number()))
                    .orElseGet(() -> VersionScope.open(spark))) {
                statement.accept(draft);
            } finally {
                DRAFT.remove();
            }
        });
    }

    /** Makes a draft a view, once its query has proved sound. */
    public void defineView(TableDraft draft, String query) {
        new InputSchema(
                "The view " + draft.name(),
                StoredView.analyse(draft.name(), query).schema());
        draft.create(new StructType(), TableTraits.ofView(query));
    }

    /** The tables and views of a version that the reader may know of, by their full names. */
    public Map<String, Snapshot> visibleIn(LoadVersion version) {
        TableNames names = names(Optional.of(version));
        return Maps.filterKeys(
                version.tables(), name -> names.find(TableName.parse(name)).isPresent());
    }

    public boolean isView(Identifier identifier) {
        TableNames names = names(version());
        return names.resolve(identifier)
                .flatMap(names::find)
                .filter(snapshot -> traitsOf(snapshot).view() != null)
                .isPresent();
    }

    /** Whether the name's snapshot is damaged. It is then listed as a table, since its kind is not known. */
    public boolean isUnreadable(Identifier identifier) {
        TableNames names = names(version());
        return names.resolve(identifier)
                .flatMap(names::find)
                .filter(this::isDamaged)
                .isPresent();
    }

    /** Empty if there is no such function, and also if the reader may not know of it. */
    public Optional<StoredFunction> function(Identifier identifier) {
        Optional<StoredFunction> found = function(names(version()), identifier);
        // A change that runs again does so over a later version, whose function of this name may be another.
        draft().filter(any -> found.isPresent()).ifPresent(TableDraft::markUnrepeatable);
        return found;
    }

    /** For whom this thread reads. Empty for an operator. */
    protected Optional<String> analyst() {
        return Optional.empty();
    }

    /** The change that this thread is making. */
    static Optional<TableDraft> draft() {
        return Optional.ofNullable(DRAFT.get());
    }

    /** The version to read now. It stays pinned for as long as a query that starts soon runs. */
    Optional<LoadVersion> version() {
        Optional<Long> settled = VersionScope.version(spark);
        if (settled.isEmpty()) {
            // Within a view or a SQL function, SQLConf.get() has only the settings that Spark captured with it.
            return choose(SparkSession.active().sessionState().conf()).map(QueryVersionPins::cover);
        }
        return Optional.of(VersionScope.read(store, settled.get()));
    }

    LoadVersion versionForQuery() {
        LoadVersion version = version().orElseThrow();
        lastRead = OptionalLong.of(version.number());
        return version;
    }

    Optional<SnapshotTable> table(LoadVersion version, String name) {
        return names(Optional.of(version))
                .find(TableName.parse(name))
                .map(snapshot -> new SnapshotTable(store, name, snapshot));
    }

    /** An identifier that means a table to this reader: the one that was written if it does, or else the full one. */
    Identifier identifierOf(TableName table, Identifier written) {
        return names(version()).resolve(written).equals(Optional.of(table))
                ? written
                : Identifier.of(TableNames.namespaceOf(table), table.table());
    }

    /** A version that a query has named. It stays pinned as the query's own does. */
    LoadVersion versionAsOf(TimeTravelSpec travel) {
        if (travel instanceof AsOfVersion named) {
            if (!named.version().matches("[0-9]{1,18}")) {
                throw new CodedException(
                        ErrorCode.UNKNOWN_VERSION,
                        "VERSION AS OF takes a number, not '%s'.".formatted(named.version()));
            }
            return QueryVersionPins.cover(store.pin(Long.parseLong(named.version())));
        }
        throw onlyNumbers();
    }

    private TableNames names(Optional<LoadVersion> version) {
        Supplier<LoadVersion> latest = Suppliers.memoize(() -> store.latest().orElseThrow());
        return new TableNames(
                name -> isStillShared(name, version.orElseThrow(), latest.get()), tablesOf(version), analyst());
    }

    /** A table that has taken a dropped one's name is another table, and sharing it opens nothing of the first. */
    private boolean isStillShared(String name, LoadVersion version, LoadVersion latest) {
        Snapshot now = latest.tables().get(name);
        return now != null
                && now.sharedWithAll()
                && (now.equals(version.tables().get(name)) || store.hasLasted(name, version, latest));
    }

    private static Map<String, Snapshot> tablesOf(Optional<LoadVersion> version) {
        return version.<Map<String, Snapshot>>map(LoadVersion::tables).orElse(Map.of());
    }

    private boolean isDamaged(Snapshot snapshot) {
        return store.onDisk(() -> store.snapshots().readUnlessDamaged(snapshot)).isEmpty();
    }

    private TableTraits traitsOf(Snapshot snapshot) {
        return store.onDisk(() -> store.snapshots().read(snapshot)).traits();
    }

    private Optional<VersionPin> choose(SQLConf settings) {
        Optional<VersionPin> pin = pin(settings);
        pin.ifPresent(chosen -> VersionScope.settle(spark, store, chosen.version()));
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
    public String[] defaultNamespace() {
        return new String[] {TableNames.DEFAULT};
    }

    @Override
    public String[][] listNamespaces() {
        return names(version()).schemas().stream()
                .map(schema -> new String[] {schema})
                .toArray(String[][]::new);
    }

    @Override
    public String[][] listNamespaces(String[] namespace) throws NoSuchNamespaceException {
        loadNamespaceMetadata(namespace);
        return namespace.length == 0 ? listNamespaces() : new String[0][];
    }

    @Override
    public Map<String, String> loadNamespaceMetadata(String[] namespace) throws NoSuchNamespaceException {
        if (namespace.length > 1
                || namespace.length == 1
                        && !TableNames.isDefault(namespace)
                        && !names(version()).schemas().contains(namespace[0].toLowerCase(Locale.ROOT))) {
            throw new NoSuchNamespaceException(namespace);
        }
        return Map.of();
    }

    @Override
    public void createNamespace(String[] namespace, Map<String, String> metadata) {
        throw fixedSchemas();
    }

    @Override
    public void alterNamespace(String[] namespace, NamespaceChange... changes) {
        throw fixedSchemas();
    }

    @Override
    public boolean dropNamespace(String[] namespace, boolean cascade) {
        throw fixedSchemas();
    }

    @Override
    public Identifier[] listTables(String[] namespace) throws NoSuchNamespaceException {
        return list(namespace, false);
    }

    /** Spark asks this before it replaces a table, which must not depend on reading the table. */
    @Override
    public boolean tableExists(Identifier identifier) {
        return isUnreadable(identifier) || TableCatalog.super.tableExists(identifier);
    }

    @Override
    public Table loadTable(Identifier identifier) throws NoSuchTableException {
        Optional<LoadVersion> version = version();
        SnapshotTable table = load(identifier, version);
        TableName name = TableName.parse(table.name());
        TableTraits traits = traitsOf(table.snapshot());
        if (traits.view() != null) {
            return StoredView.of(name, traits, version.orElseThrow().number());
        }
        return draft().filter(draft -> draft.name().equals(name))
                .<Table>map(draft -> new DraftTable(draft, table.schema(), Optional.of(table)))
                .orElse(table);
    }

    @Override
    public Table loadTable(Identifier identifier, Set<TableWritePrivilege> privileges) throws NoSuchTableException {
        draftOf(identifier);
        return loadTable(identifier);
    }

    @Override
    public Table loadTable(Identifier identifier, String version) throws NoSuchTableException {
        SnapshotTable table = load(identifier, Optional.of(versionAsOf(new AsOfVersion(version))));
        if (traitsOf(table.snapshot()).view() != null) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "VERSION AS OF takes a table, and %s is a view. Choose the whole query's version with SET %s."
                            .formatted(table.name(), VERSION));
        }
        return table;
    }

    @Override
    public Table loadTable(Identifier table, long timestamp) {
        throw onlyNumbers();
    }

    @Override
    public Table createTable(Identifier table, TableInfo info) {
        return DraftTable.create(draftOf(table), info);
    }

    @Override
    public Table alterTable(Identifier table, TableChange... changes) {
        throw notAltered();
    }

    @Override
    public boolean dropTable(Identifier table) {
        draftOf(table).drop();
        return true;
    }

    @Override
    public void renameTable(Identifier from, Identifier to) {
        throw notAltered();
    }

    @Override
    public Identifier[] listFunctions(String[] namespace) throws NoSuchNamespaceException {
        return list(namespace, true);
    }

    /** A {@link StoredFunction} is found before Spark asks. Saying that there are no others lets it report a misspelt name. */
    @Override
    public UnboundFunction loadFunction(Identifier function) throws NoSuchFunctionException {
        throw new NoSuchFunctionException(function);
    }

    private SnapshotTable load(Identifier identifier, Optional<LoadVersion> version) throws NoSuchTableException {
        TableNames names = names(version);
        return names.resolve(identifier)
                .filter(name -> function(names, identifier).isEmpty())
                .flatMap(name -> names.find(name).map(snapshot -> new SnapshotTable(store, name.toString(), snapshot)))
                .orElseThrow(() -> new NoSuchTableException(identifier));
    }

    private Identifier[] list(String[] namespace, boolean functions) throws NoSuchNamespaceException {
        loadNamespaceMetadata(namespace);
        TableNames names = names(version());
        return names.in(namespace).stream()
                .map(name -> Identifier.of(namespace, name))
                .filter(identifier -> functions == isListedAsFunction(names, identifier))
                .toArray(Identifier[]::new);
    }

    private boolean isListedAsFunction(TableNames names, Identifier identifier) {
        Snapshot snapshot = names.resolve(identifier).flatMap(names::find).orElseThrow();
        return snapshot.rows() == 0
                && !isDamaged(snapshot)
                && function(names, identifier).isPresent();
    }

    private Optional<StoredFunction> function(TableNames names, Identifier identifier) {
        return names.resolve(identifier)
                .flatMap(name -> names.find(name)
                        .filter(snapshot -> snapshot.rows() == 0)
                        .map(snapshot -> traitsOf(snapshot).function())
                        .map(definition -> new StoredFunction(name, definition)));
    }

    private TableDraft draftOf(Identifier identifier) {
        TableDraft draft = draft().orElseThrow(
                        () -> new CodedException(
                                ErrorCode.FORBIDDEN,
                                "Tables change only by a load, or by an SQL statement that is sent by itself: not from a script or a DataFrame's writer."));
        if (!names(version()).resolve(identifier).equals(Optional.of(draft.name()))) {
            throw new CodedException(
                    ErrorCode.TABLE_CHANGED,
                    "The name %s has just come to mean another table.".formatted(identifier.name()));
        }
        return draft;
    }

    private static CodedException onlyNumbers() {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "Choose a version by its number, with VERSION AS OF. CALL versions() gives each one's time.");
    }

    private static CodedException notAltered() {
        return new CodedException(
                ErrorCode.FORBIDDEN,
                "A table gains columns by load --append --evolve. For any other change, use CREATE OR REPLACE TABLE ... AS.");
    }

    private static CodedException fixedSchemas() {
        return new CodedException(ErrorCode.FORBIDDEN, "The schemas are fixed: public, and one for each analyst.");
    }

    private static CodedException noSchema(Identifier identifier) {
        return new CodedException(
                ErrorCode.BAD_SQL,
                "There is no schema %s. See SHOW SCHEMAS.".formatted(String.join(".", identifier.namespace())));
    }
}
