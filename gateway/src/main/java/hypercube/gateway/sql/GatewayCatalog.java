package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.query.ServerContext;
import hypercube.store.catalog.VersionCatalog;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.ProcedureCatalog;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;

/** The store's tables, and the procedures of docs/reference/sql.md beside them. */
public final class GatewayCatalog extends VersionCatalog implements ProcedureCatalog {
    static final Map<String, Procedure> PROCEDURES = Stream.of(
                    QueryProcedures.ALL,
                    NightProcedures.ALL,
                    LayoutProcedures.ALL,
                    NamedNightProcedures.ALL,
                    StatusProcedures.ALL,
                    StoreProcedures.ALL,
                    BackupProcedures.ALL,
                    ChangeProcedures.ALL,
                    SessionProcedures.ALL,
                    FileProcedures.ALL,
                    UserProcedures.ALL)
            .flatMap(List::stream)
            .collect(Collectors.toMap(Procedure::name, procedure -> procedure, (one, other) -> one, TreeMap::new));

    /** The author of the night's query that this thread is analysing for an operator. */
    private static final ThreadLocal<String> AUTHOR = new ThreadLocal<>();

    /** Lets work see only the tables that an analyst of this name would. */
    static <T> T readingFor(String author, Supplier<T> work) {
        AUTHOR.set(author);
        try {
            return work.get();
        } finally {
            AUTHOR.remove();
        }
    }

    /** What a name is within this catalog, as Spark would look it up. Empty if it is another catalog's. */
    static Optional<Identifier> identifierOf(SparkSession session, List<String> parts) {
        var catalogs = session.sessionState().catalogManager();
        boolean hasCatalog = parts.size() > 1 && catalogs.isCatalogRegistered(parts.get(0));
        String catalog = hasCatalog ? parts.get(0) : catalogs.currentCatalog().name();
        if (parts.isEmpty()
                || !catalog.equals(NAME)
                || parts.size() > 1
                        && parts.get(0)
                                .equalsIgnoreCase(
                                        session.sessionState().catalog().globalTempDatabase())) {
            return Optional.empty();
        }
        String[] namespace = parts.size() == 1
                ? catalogs.currentNamespace()
                : parts.subList(hasCatalog ? 1 : 0, parts.size() - 1).toArray(String[]::new);
        return Optional.of(Identifier.of(namespace, parts.get(parts.size() - 1)));
    }

    @Override
    protected Optional<String> analyst() {
        return analystOf(SparkSession.active());
    }

    /** With whose rights this thread reads. Empty for an operator's. */
    static Optional<String> analystOf(SparkSession session) {
        User user = ServerContext.current().caller(session);
        return user.mayDoAnything() ? Optional.ofNullable(AUTHOR.get()) : Optional.of(user.name());
    }

    @Override
    public UnboundProcedure loadProcedure(Identifier name) {
        Procedure procedure = PROCEDURES.get(name.name().toLowerCase(Locale.ROOT));
        if (procedure == null) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "There is no procedure %s. There are: %s."
                            .formatted(name.name(), String.join(", ", PROCEDURES.keySet())));
        }
        return procedure;
    }

    @Override
    public Identifier[] listProcedures(String[] namespace) {
        return PROCEDURES.keySet().stream()
                .map(name -> Identifier.of(namespace, name))
                .toArray(Identifier[]::new);
    }
}
