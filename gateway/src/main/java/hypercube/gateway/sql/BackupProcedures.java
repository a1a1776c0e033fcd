package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.gateway.Json;
import hypercube.gateway.query.AuditLog;
import hypercube.store.Backup;
import hypercube.store.Inventory;
import hypercube.store.Store;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;

/** The procedures that copy the store out and back in. They need no workers. */
final class BackupProcedures {
    private static final int CHUNK_BYTES = 8 << 20;
    private static final Duration HOLD = Duration.ofHours(24);
    private static final ProcedureParameter VERSION = optional("version", LongType);

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "backup",
                    "Copies the store, or one version, to a folder that the cluster can write. It may be repeated with its key.",
                    OPERATOR,
                    List.of(required("out", StringType), VERSION, optional("key", StringType)),
                    call -> audited(call, "out", backup -> backUp(call, backup))),
            new Procedure(
                    "restore",
                    "Fills an empty store from a backup, or from one of its versions.",
                    OPERATOR,
                    List.of(required("url", StringType), VERSION),
                    call -> audited(
                            call, "url", backup -> store(call).restore(backup, call.find("version", Long.class)))),
            new Procedure(
                    "list_backup",
                    "Lists the files of a backup that the client writes, and pins them under a name for a day.",
                    OPERATOR,
                    List.of(required("name", StringType), VERSION),
                    BackupProcedures::list),
            new Procedure(
                    "read_stored",
                    "Gives the next bytes of a file that `list_backup` has listed.",
                    OPERATOR,
                    List.of(required("name", StringType), required("offset", LongType)),
                    BackupProcedures::read));

    private BackupProcedures() {}

    private static ProcedureResult audited(ProcedureCall call, String place, Function<Backup, Inventory> copy) {
        Backup backup = Backup.at(
                call.place(place).toString(), call.session().sparkContext().hadoopConfiguration());
        AuditLog audit = call.serverContext().audit();
        audit.starting(call.user().name(), call.procedure().name());
        Inventory copied = copy.apply(backup);
        audit.did(
                call.user().name(),
                call.procedure().name(),
                Map.of(place, backup.folder().toString(), "version", copied.latest()));
        VersionScope.unsettle(call.session().sparkContext());
        return ProcedureResult.row(
                "version BIGINT, versions BIGINT, files INT",
                copied.latest(),
                copied.versions(),
                copied.files().size());
    }

    /** The quarantine holds back a new copy, but not the answer that a key's copy is complete. */
    private static Inventory backUp(ProcedureCall call, Backup backup) {
        Optional<Long> version = call.find("version", Long.class);
        try {
            ChangeProcedures.refuseIfQuarantined(call);
        } catch (CodedException refusal) {
            return backup.writtenFor(key(call), version).orElseThrow(() -> refusal);
        }
        return store(call).backUp(version, backup, key(call));
    }

    private static ProcedureResult list(ProcedureCall call) {
        call.serverContext().audit().starting(call.user().name(), "list_backup");
        Inventory inventory =
                store(call).listForBackup(call.find("version", Long.class), StoreProcedures.pinName(call), HOLD);
        call.serverContext().audit().did(call.user().name(), "list_backup", Map.of("version", inventory.latest()));
        return ProcedureResult.row("inventory STRING", Json.write(inventory));
    }

    private static ProcedureResult read(ProcedureCall call) throws IOException {
        try (InputStream in = store(call).open(call.text("name"))) {
            in.skipNBytes(call.number("offset", 0, 0, Long.MAX_VALUE));
            byte[] bytes = in.readNBytes(CHUNK_BYTES);
            return ProcedureResult.row("bytes BINARY, is_last BOOLEAN", bytes, bytes.length < CHUNK_BYTES);
        }
    }

    private static String key(ProcedureCall call) {
        return call.find("key", String.class).orElseGet(() -> UUID.randomUUID().toString());
    }

    private static Store store(ProcedureCall call) {
        return VersionCatalog.of(call.session()).store();
    }
}
