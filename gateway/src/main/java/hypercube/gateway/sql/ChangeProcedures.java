package hypercube.gateway.sql;

import static hypercube.gateway.access.UserRole.ANALYST;
import static hypercube.gateway.access.UserRole.OPERATOR;
import static hypercube.gateway.sql.Procedure.optional;
import static hypercube.gateway.sql.Procedure.required;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.apache.spark.sql.types.DataTypes.StringType;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.quarantine.QueryFingerprint;
import hypercube.gateway.query.TrackedQuery;
import hypercube.store.PublishConditions;
import hypercube.store.Receipt;
import hypercube.store.Store;
import hypercube.store.TableDraft;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadVersion;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/** The procedures that publish a version from what the store has already. */
final class ChangeProcedures {
    static final ProcedureParameter KEY = optional("key", StringType);
    static final ProcedureParameter IF_VERSION = optional("if_version", LongType);

    private static final ProcedureParameter ID = optional("id", StringType);
    private static final String ANALYSTS_KEY = "analyst: ";
    private static final String COLUMNS =
            "version BIGINT, repeated BOOLEAN, name STRING, rows_before BIGINT, rows BIGINT, files_removed INT, files_added INT";

    static final List<Procedure> ALL = List.of(
            new Procedure(
                    "change",
                    "Runs a statement that changes a table or a view, with a load's key and condition. With skip_others, any other gives no row.",
                    ANALYST,
                    List.of(required("sql", StringType), KEY, IF_VERSION, ID, optional("skip_others", BooleanType)),
                    ChangeProcedures::change),
            new Procedure(
                    "rollback",
                    "Publishes an earlier version's tables again, or one of them, as a new version.",
                    OPERATOR,
                    List.of(required("version", LongType), optional("name", StringType), KEY, IF_VERSION, ID),
                    ChangeProcedures::rollBack),
            new Procedure(
                    "compact",
                    "Merges a table's small files. No row becomes new, and appends may go on.",
                    ANALYST,
                    List.of(required("name", StringType), KEY, IF_VERSION, ID),
                    ChangeProcedures::compact),
            new Procedure(
                    "share",
                    "Lets everybody read one of the caller's tables or views, or with false no longer.",
                    ANALYST,
                    List.of(required("name", StringType), optional("shared", BooleanType)),
                    ChangeProcedures::share));

    /** JDBC's {@code executeUpdate} throws if its answer has columns, although the change has been saved by then. */
    record CarryOut(ChangeStatement statement) implements Procedure.Body {
        @Override
        public ProcedureResult answer(ProcedureCall call) {
            boolean mayBeJdbc = ConnectExecution.ownsThisThread()
                    && ConnectExecution.ofThisThread(call.session().sparkContext())
                            .client()
                            .mayBeJdbc();
            ProcedureResult receipt = change(call, statement);
            return mayBeJdbc ? ProcedureResult.NONE : receipt;
        }
    }

    private ChangeProcedures() {}

    /** What a statement that is sent by itself calls. */
    static Procedure carryingOut(ChangeStatement statement) {
        return new Procedure("change", "", ANALYST, List.of(), new CarryOut(statement));
    }

    /** An analyst's keys are kept apart, or one could make another's load pass for a repeat. */
    static PublishConditions conditions(ProcedureCall call) {
        Optional<RequestKeys.Key> key = call.find("key", String.class)
                .map(own -> new RequestKeys.Key(own, false))
                .or(() -> RequestKeys.next(call.session()));
        String prefix = call.user().mayDoAnything() ? "" : keyPrefix(call);
        return new PublishConditions(
                key.map(any -> prefix + any.text()),
                call.find("if_version", Long.class),
                key.filter(RequestKeys.Key::isRecent).isPresent());
    }

    /**
     * Tracks work that publishes a version. To the client a failure means that nothing was published, so none that comes
     * afterwards reaches it.
     */
    static ProcedureResult publishing(ProcedureCall call, String text, Supplier<ProcedureResult> work) {
        return publishing(call, text, true, work);
    }

    private static ProcedureResult publishing(
            ProcedureCall call, String text, boolean needsRoom, Supplier<ProcedureResult> work) {
        if (call.find("key", String.class).isEmpty() && !call.procedure().name().equals("share")) {
            RequestKeys.refuseIfResentUnnoticed(call.session());
        }
        var saved = new AtomicReference<ProcedureResult>();
        try {
            return call.tracked(text, run -> {
                refuseUnlessSaved(call, run.query(), needsRoom);
                run.admit();
                saved.set(work.get());
                run.query().note("version", versionIn(saved.get()));
                VersionScope.unsettle(call.session().sparkContext());
                return saved.get();
            });
        } catch (RuntimeException | Error failed) {
            if (saved.get() == null) {
                throw failed;
            }
            LoggerFactory.getLogger(ChangeProcedures.class).warn("Cannot tidy up after a saved version", failed);
            return saved.get();
        } finally {
            RequestKeys.advance(call.session(), Optional.ofNullable(saved.get()).map(ChangeProcedures::versionIn));
        }
    }

    private static long versionIn(ProcedureResult receipt) {
        return receipt.rows()[0].getLong(0);
    }

    /** The quarantine and the store's reserve hold back new work, but never the answer that a key's version is saved. */
    private static void refuseUnlessSaved(ProcedureCall call, TrackedQuery query, boolean needsRoom) {
        Store store = VersionCatalog.of(call.session()).store();
        Optional<String> key = earlierKey(call);
        BooleanSupplier isNew = () -> key.flatMap(store::withKey).isEmpty();
        try {
            refuseIfQuarantined(call);
            if (needsRoom) {
                call.serverContext().requireRoomFor(call.user());
                query.writingWhen(isNew);
            }
        } catch (CodedException refusal) {
            if (isNew.getAsBoolean()) {
                throw refusal;
            }
        }
    }

    /** The call's key, if an earlier request may have had it. */
    private static Optional<String> earlierKey(ProcedureCall call) {
        PublishConditions conditions = conditions(call);
        return conditions.key().filter(any -> !conditions.isKeyRecent());
    }

    static void refuseIfQuarantined(ProcedureCall call) {
        if (ConnectExecution.ownsThisThread()) {
            var execution = ConnectExecution.ofThisThread(call.session().sparkContext());
            call.serverContext()
                    .quarantine()
                    .ifPresent(quarantine -> QueryFingerprint.of(execution.request())
                            .map(QueryFingerprint::hash)
                            .ifPresent(quarantine::refuseIfDeferred));
        }
    }

    static boolean maySee(ProcedureCall call, String key) {
        return call.user().mayDoAnything() || !key.startsWith(ANALYSTS_KEY) || key.startsWith(keyPrefix(call));
    }

    private static String keyPrefix(ProcedureCall call) {
        return ANALYSTS_KEY + call.user().name() + ": ";
    }

    private static ProcedureResult change(ProcedureCall call) throws ParseException {
        Optional<ChangeStatement> statement =
                GatewayParser.changeIn(call.session().sessionState().sqlParser().parsePlan(call.text("sql")));
        if (statement.isEmpty() && !call.flag("skip_others")) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "This needs one statement that changes a table or a view of the store, such as a DELETE or a CREATE VIEW. There is no ALTER: a table gains columns by load --append --evolve.");
        }
        return statement.map(own -> change(call, own)).orElse(ProcedureResult.rows(COLUMNS, List.of()));
    }

    private static ProcedureResult change(ProcedureCall call, ChangeStatement statement) {
        return change(call, statement.sql(), statement.target(), !statement.onlyRemoves(), draft -> {
            if (statement.isDelete()) {
                call.serverContext().requireRoomToDelete(call.user());
            }
            statement.applyTo(draft, call.session());
        });
    }

    private static ProcedureResult compact(ProcedureCall call) throws ParseException {
        return change(call, "COMPACT " + call.text("name"), named(call), true, draft -> {
            if (draft.found()
                    .filter(found -> found.traits().kind() == TableTraits.Kind.TABLE)
                    .isEmpty()) {
                throw call.bad("name", "must be that of a table, which %s is not".formatted(draft.name()));
            }
            draft.compact(call.session());
        });
    }

    private static ProcedureResult share(ProcedureCall call) throws ParseException {
        boolean shared = call.find("shared", Boolean.class).orElse(true);
        return change(call, (shared ? "SHARE " : "UNSHARE ") + call.text("name"), named(call), shared, draft -> {
            if (draft.found().isEmpty() || draft.name().owner().isEmpty()) {
                throw call.bad(
                        "name", "must be that of an analyst's table or view, which %s is not".formatted(draft.name()));
            }
            draft.share(shared);
        });
    }

    private static ProcedureResult change(
            ProcedureCall call, String text, Identifier target, boolean needsRoom, Consumer<TableDraft> edit) {
        VersionCatalog catalog = VersionCatalog.of(call.session());
        TableName name;
        try {
            name = catalog.nameToChange(target);
        } catch (CodedException refusal) {
            // Once a drop has been saved, its name may mean a table of everybody's, or its schema may be gone.
            Optional<LoadVersion> saved = earlierKey(call).flatMap(catalog.store()::withKey);
            Receipt repeat = new Receipt(saved.orElseThrow(() -> audited(call, refusal)), true, Optional.empty());
            return publishing(call, text, false, () -> answer(repeat));
        }
        refuseIfPinned(call);
        Consumer<TableDraft> checked = edit.andThen(draft -> stopIfAnswered(call));
        return publishing(call, text, needsRoom, () -> answer(catalog.change(name, conditions(call), checked)));
    }

    /** A limit on planning refuses the request at once, and its thread may finish planning before it can be stopped. */
    private static void stopIfAnswered(ProcedureCall call) {
        if (ConnectExecution.ownsThisThread()
                && ConnectExecution.ofThisThread(call.session().sparkContext()).isAnswered()) {
            throw new CodedException(ErrorCode.CANCELLED, "The client has been told that the request has failed.");
        }
    }

    private static void refuseIfPinned(ProcedureCall call) {
        VersionCatalog.numberIn(call.session().conf().get(VersionCatalog.VERSION, ""))
                .ifPresent(pinned -> {
                    throw new CodedException(
                            ErrorCode.BAD_OPTION,
                            "The session reads version %d, and only the latest can be changed. CALL unpin() first, and read older rows with VERSION AS OF."
                                    .formatted(pinned));
                });
    }

    private static ProcedureResult rollBack(ProcedureCall call) {
        refuseIfPinned(call);
        long version = call.need("version", Long.class);
        Optional<TableName> table =
                call.find("name", String.class).map(name -> TableName.written(name.toLowerCase(Locale.ROOT)));
        Store store = VersionCatalog.of(call.session()).store();
        return publishing(
                call,
                "ROLLBACK %s TO %d".formatted(table.map(TableName::toString).orElse("ALL"), version),
                () -> answer(store.rollBack(version, table, conditions(call))));
    }

    private static CodedException audited(ProcedureCall call, CodedException refusal) {
        return refusal.code() == ErrorCode.FORBIDDEN
                ? call.serverContext()
                        .audit()
                        .refused(call.user().name(), call.procedure().name(), refusal)
                : refusal;
    }

    private static Identifier named(ProcedureCall call) throws ParseException {
        var parts = call.session().sessionState().sqlParser().parseMultipartIdentifier(call.text("name"));
        return GatewayCatalog.identifierOf(call.session(), CollectionConverters.asJava(parts))
                .orElseThrow(() -> call.bad("name", "is not in the store"));
    }

    private static ProcedureResult answer(Receipt receipt) {
        long version = receipt.version().number();
        return receipt.change()
                .map(change -> ProcedureResult.row(
                        COLUMNS,
                        version,
                        false,
                        change.table().toString(),
                        change.rowsBefore(),
                        change.rows(),
                        change.filesRemoved(),
                        change.filesAdded()))
                .orElseGet(
                        () -> ProcedureResult.row(COLUMNS, version, receipt.repeated(), null, null, null, null, null));
    }
}
