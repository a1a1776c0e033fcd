package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.IntegerType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;
import static org.apache.spark.sql.types.DataTypes.createArrayType;
import static org.apache.spark.sql.types.DataTypes.createMapType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.store.ExpiryResult;
import hypercube.store.LoadSpec;
import hypercube.store.ReferenceDataGenerator;
import hypercube.store.RetentionPolicy;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import hypercube.store.input.CsvOptions;
import hypercube.store.input.FileListing;
import hypercube.store.version.LoadVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;

/** The procedures that make, list, pin and expire load versions. */
final class StoreProcedures {
    private static final int MAX_PIN_HOURS = 7 * 24;
    private static final String LOAD_COLUMNS =
            "version BIGINT, tables ARRAY<STRUCT<name: STRING, rows: BIGINT, columns: STRING, notes: ARRAY<STRING>>>, repeated BOOLEAN";

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "load",
                    "Publishes one version, and answers once it is durable.",
                    OPERATOR,
                    List.of(
                            required("tables", createMapType(StringType, createArrayType(StringType))),
                            optional("append", BooleanType),
                            optional("key", StringType),
                            optional("id", StringType),
                            optional("sizes", createMapType(StringType, createArrayType(LongType))),
                            optional("csv", createMapType(StringType, StringType)),
                            ChangeProcedures.IF_VERSION,
                            optional("evolve", BooleanType)),
                    StoreProcedures::load),
            new Procedure(
                    "loaded",
                    "Gives the version that a load with this key has published, or NULL if there is none.",
                    OPERATOR,
                    List.of(required("key", StringType)),
                    StoreProcedures::loaded),
            new Procedure(
                    "generate",
                    "Writes the reference tables as Parquet, to try things on.",
                    OPERATOR,
                    List.of(
                            required("transfers", LongType),
                            required("seed", LongType),
                            required("out", StringType),
                            optional("id", StringType)),
                    StoreProcedures::generate),
            new Procedure(
                    "versions",
                    "Lists the published versions, with their tables' rows.",
                    ANALYST,
                    List.of(),
                    StoreProcedures::versions),
            new Procedure(
                    "pin",
                    "Makes the session read one version, and keeps that version from expiry.",
                    ANALYST,
                    List.of(
                            optional("version", LongType),
                            optional("name", StringType),
                            optional("hours", IntegerType)),
                    StoreProcedures::pin),
            new Procedure(
                    "unpin",
                    "Lets a pinned version go. The session reads the latest again.",
                    ANALYST,
                    List.of(optional("name", StringType)),
                    StoreProcedures::unpin),
            new Procedure(
                    "read_context",
                    "Tells which load made a version, and the session's time zone, for a client that finds earlier results.",
                    ANALYST,
                    List.of(required("version", LongType)),
                    StoreProcedures::readContext),
            new Procedure(
                    "expire",
                    "Expires old versions that nobody reads, and collects what crashed loads left.",
                    OPERATOR,
                    List.of(required("keep", IntegerType), optional("older_than_hours", IntegerType)),
                    StoreProcedures::expire));

    private StoreProcedures() {}

    private static ProcedureResult load(ProcedureCall call) {
        if (call.flag("evolve") && !call.flag("append")) {
            throw call.bad("evolve", "is only for an append");
        }
        var load = new LoadSpec(
                call.flag("evolve")
                        ? LoadSpec.Mode.EVOLVE
                        : call.flag("append") ? LoadSpec.Mode.APPEND : LoadSpec.Mode.REPLACE,
                ChangeProcedures.conditions(call),
                sources(call),
                csvOptions(call));
        String text = load.sources().stream()
                .map(source -> source.table() + "=" + source.path())
                .collect(Collectors.joining(" ", load.mode() + " ", ""));
        return ChangeProcedures.publishing(call, text, () -> {
            List<Row> tables = new ArrayList<>();
            long version = store(call)
                    .load(
                            call.session(),
                            load,
                            table -> tables.add(
                                    RowFactory.create(table.name(), table.rows(), table.columns(), table.notes())))
                    .number();
            return ProcedureResult.row(LOAD_COLUMNS, version, tables, tables.isEmpty());
        });
    }

    private static CsvOptions csvOptions(ProcedureCall call) {
        Map<String, String> options = new HashMap<>();
        call.find("csv", MapData.class).ifPresent(given -> {
            for (int i = 0; i < given.numElements(); i++) {
                String name = given.keyArray().getUTF8String(i).toString();
                if (given.valueArray().isNullAt(i)) {
                    throw call.bad("csv", "needs a value for " + name);
                }
                options.put(name, given.valueArray().getUTF8String(i).toString());
            }
        });
        return new CsvOptions(options);
    }

    private static ProcedureResult loaded(ProcedureCall call) {
        return ProcedureResult.row(
                "version BIGINT",
                store(call).withKey(call.text("key")).map(LoadVersion::number).orElse(null));
    }

    private static List<LoadSpec.Source> sources(ProcedureCall call) {
        Map<String, FileListing.Size> sizes = sizes(call);
        MapData tables = call.need("tables", MapData.class);
        var sources = new ArrayList<LoadSpec.Source>();
        for (int i = 0; i < tables.numElements(); i++) {
            String table = tables.keyArray().getUTF8String(i).toString();
            Object[] paths = tables.valueArray().isNullAt(i)
                    ? new Object[0]
                    : tables.valueArray().getArray(i).toObjectArray(StringType);
            if (paths.length == 0 || Arrays.asList(paths).contains(null)) {
                throw call.bad("tables", "needs paths for " + table);
            }
            Stream.of(paths)
                    .map(Object::toString)
                    .forEach(path ->
                            sources.add(new LoadSpec.Source(table, path, Optional.ofNullable(sizes.get(path)))));
        }
        if (!sources.stream().map(LoadSpec.Source::path).toList().containsAll(sizes.keySet())) {
            throw call.bad("sizes", "names a path that is not among the tables'");
        }
        for (LoadSpec.Source source : sources) {
            if (source.expected().isEmpty()
                    && call.serverContext().transferArea().isUploadedFolder(source.path())) {
                throw call.bad("sizes", "must give array(files, bytes) for the uploaded " + source.path());
            }
        }
        return sources;
    }

    private static Map<String, FileListing.Size> sizes(ProcedureCall call) {
        var sizes = new HashMap<String, FileListing.Size>();
        call.find("sizes", MapData.class).ifPresent(given -> {
            for (int i = 0; i < given.numElements(); i++) {
                ArrayData size = given.valueArray().isNullAt(i)
                        ? null
                        : given.valueArray().getArray(i);
                if (size == null || size.numElements() != 2 || size.isNullAt(0) || size.isNullAt(1)) {
                    throw call.bad("sizes", "needs array(files, bytes) for each path");
                }
                sizes.put(
                        given.keyArray().getUTF8String(i).toString(),
                        new FileListing.Size(size.getLong(0), size.getLong(1)));
            }
        });
        return sizes;
    }

    private static ProcedureResult generate(ProcedureCall call) {
        long transfers = call.need("transfers", Long.class);
        long seed = call.need("seed", Long.class);
        return call.tracked(transfers + " transfers to " + call.text("out"), run -> {
            run.admit();
            return ProcedureResult.row(
                    "tables MAP<STRING, BIGINT>",
                    ReferenceDataGenerator.generate(call.session(), transfers, seed, call.text("out")));
        });
    }

    private static ProcedureResult versions(ProcedureCall call) {
        return ProcedureResult.rows(
                VersionRows.COLUMNS,
                VersionRows.of(
                        store(call).versions(),
                        key -> ChangeProcedures.maySee(call, key),
                        VersionCatalog.of(call.session())::visibleIn));
    }

    private static ProcedureResult pin(ProcedureCall call) {
        long version = call.find("version", Long.class)
                .or(() -> store(call).latest().map(LoadVersion::number))
                .orElseThrow(() -> new CodedException(ErrorCode.UNKNOWN_VERSION, "Nothing has been loaded yet."));
        store(call).keep(version, pinName(call), Duration.ofHours(call.number("hours", 24, 1, MAX_PIN_HOURS)));
        if (call.find("name", String.class).isEmpty()) {
            call.session().conf().set(SessionSettingsGuard.PIN, ownPin(call));
        }
        call.session().conf().set(VersionCatalog.VERSION, version);
        VersionScope.unsettle(call.session().sparkContext());
        return ProcedureResult.row("version BIGINT", version);
    }

    private static ProcedureResult unpin(ProcedureCall call) throws IOException {
        store(call).fence().requireNoSuccessor();
        store(call).release(pinName(call));
        call.session().conf().unset(VersionCatalog.VERSION);
        VersionScope.unsettle(call.session().sparkContext());
        return ProcedureResult.row("unpinned BOOLEAN", true);
    }

    /** Every store numbers its versions from 1, but no two loads anywhere have one id. */
    private static ProcedureResult readContext(ProcedureCall call) {
        return ProcedureResult.row(
                "load STRING, time_zone STRING",
                store(call).version(call.need("version", Long.class)).load(),
                call.session().sessionState().conf().sessionLocalTimeZone());
    }

    /** A pin with a name of its own can be renewed or let go from another session, on any gateway. */
    static String pinName(ProcedureCall call) {
        return call.user().name() + "/" + call.find("name", String.class).orElseGet(() -> ownPin(call));
    }

    private static String ownPin(ProcedureCall call) {
        return call.session()
                .conf()
                .get(SessionSettingsGuard.PIN, call.session().sessionUUID());
    }

    private static ProcedureResult expire(ProcedureCall call) {
        var age = Duration.ofHours(call.number("older_than_hours", 0, 0, Integer.MAX_VALUE));
        call.serverContext().audit().starting(call.user().name(), "expire");
        ExpiryResult expiry = store(call).expire(new RetentionPolicy(call.need("keep", Integer.class), age));
        call.serverContext().audit().did(call.user().name(), "expire", Map.of("versions", expiry.expired()));
        return ProcedureResult.rows(
                "version BIGINT",
                expiry.expired().stream().map(RowFactory::create).toList());
    }

    private static Store store(ProcedureCall call) {
        return VersionCatalog.of(call.session()).store();
    }
}
