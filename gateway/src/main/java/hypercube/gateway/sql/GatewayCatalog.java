package hypercube.gateway.sql;

import hypercube.store.catalog.VersionCatalog;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.ProcedureCatalog;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;

/** The store's tables, and the procedures of docs/sql.md beside them. */
public final class GatewayCatalog extends VersionCatalog implements ProcedureCatalog {
    static final Map<String, Procedure> PROCEDURES = Stream.of(
                    QueryProcedures.ALL,
                    StatusProcedures.ALL,
                    StoreProcedures.ALL,
                    SessionProcedures.ALL,
                    FileProcedures.ALL,
                    UserProcedures.ALL)
            .flatMap(List::stream)
            .collect(Collectors.toMap(Procedure::name, procedure -> procedure, (one, other) -> one, TreeMap::new));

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
