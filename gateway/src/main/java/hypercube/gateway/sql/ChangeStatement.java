package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.query.ServerContext;
import hypercube.store.TableDraft;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.table.TableTraits.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunctionName;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.ColumnDefinition;
import org.apache.spark.sql.catalyst.plans.logical.CreateTable;
import org.apache.spark.sql.catalyst.plans.logical.CreateUserDefinedFunction;
import org.apache.spark.sql.catalyst.plans.logical.CreateView;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.DropFunction;
import org.apache.spark.sql.catalyst.plans.logical.DropTable;
import org.apache.spark.sql.catalyst.plans.logical.DropView;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTable;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.TruncateTable;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedWith;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import scala.collection.immutable.List$;
import scala.collection.immutable.Seq;

/** A parsed statement that changes one of the store's tables, views or functions, and so publishes a version. */
record ChangeStatement(String sql, LogicalPlan plan, Identifier target) {
    /** Empty for any other statement, such as one about a temporary view or another catalog. */
    static Optional<ChangeStatement> of(SparkSession session, String sql, LogicalPlan parsed) {
        LogicalPlan plan = targetOf(parsed)
                .map(target -> withComputedName(parsed, target, session))
                .orElse(parsed);
        boolean ignoresViews = plan instanceof CreateView || plan instanceof V2CreateTablePlan || isAboutFunction(plan);
        return targetOf(plan)
                .flatMap(ChangeStatement::nameOf)
                .filter(name ->
                        ignoresViews || !session.sessionState().catalog().isTempView(name))
                .flatMap(name -> GatewayCatalog.identifierOf(session, asJava(name)))
                .map(target -> new ChangeStatement(sql, plan, target));
    }

    boolean onlyRemoves() {
        LogicalPlan statement = plan instanceof UnresolvedWith with ? with.child() : plan;
        return Stream.of(
                        DropTable.class, DropView.class, DropFunction.class, TruncateTable.class, DeleteFromTable.class)
                .anyMatch(kind -> kind.isInstance(statement));
    }

    boolean isDelete() {
        return (plan instanceof UnresolvedWith with ? with.child() : plan) instanceof DeleteFromTable;
    }

    /** Carries the statement out on the draft of its table. */
    void applyTo(TableDraft draft, SparkSession session) {
        DbtGuard.check(session, this, draft);
        Kind kind = kind();
        Optional<Kind> found = draft.isUnreadable()
                ? Optional.of(Kind.TABLE).filter(table -> draft.hasRows())
                : draft.found().map(own -> own.traits().kind());
        if (found.filter(other -> other != kind).isPresent()) {
            throw mistake("%s is a %s, and this statement is for a %s.".formatted(draft.name(), found.get(), kind));
        } else if (plan instanceof CreateView view) {
            if (mayDefine(draft, view.replace(), view.allowExisting())) {
                VersionCatalog.of(session).defineView(draft, queryOf(view));
            }
        } else if (plan instanceof CreateUserDefinedFunction function) {
            if (mayDefine(draft, function.replace(), function.ignoreIfExists())) {
                FunctionStatements.define(session, draft, function);
            }
        } else if (plan instanceof DropTable && draft.isUnreadable()) {
            draft.drop();
        } else if (plan instanceof DropView drop) {
            drop(draft, drop.ifExists());
        } else if (plan instanceof DropFunction drop) {
            drop(draft, drop.ifExists());
        } else if (plan.exists(part -> part instanceof MergeIntoTable merge && merge.withSchemaEvolution())) {
            throw mistake("A MERGE cannot add columns, so leave out WITH SCHEMA EVOLUTION. A load with --evolve can.");
        } else if (plan.exists(OverwriteByExpression.class::isInstance)) {
            throw mistake(
                    "An INSERT has no REPLACE WHERE here. Write a MERGE, or an INSERT OVERWRITE that also selects the rows that stay.");
        } else {
            declaredColumns(plan).forEach(ChangeStatement::requireNoLength);
            SparkInternals.carryOut(session, withFullName(plan));
        }
    }

    /**
     * Spark resolves the target anew. With its full name it stays the table whose rights were checked, even if the session
     * has since got another current catalog, or a temporary view of that name.
     */
    private LogicalPlan withFullName(LogicalPlan part) {
        Seq<String> name = asScala(
                        Stream.of(new String[] {VersionCatalog.NAME}, target.namespace(), new String[] {target.name()})
                                .flatMap(Stream::of)
                                .toList())
                .toList();
        if (part instanceof UnresolvedRelation relation) {
            var named = relation.copy(name, relation.options(), relation.isStreaming());
            named.copyTagsFrom(relation);
            return named;
        } else if (part instanceof UnresolvedTable table) {
            return table.copy(name, table.commandName(), table.suggestAlternative());
        } else if (part instanceof UnresolvedIdentifier identifier) {
            return identifier.copy(name, identifier.allowTemp());
        } else if (part instanceof PlanWithUnresolvedIdentifier late) {
            return late.copy(
                    late.identifierExpr(),
                    late.children(),
                    (computed, children) -> late.planBuilder().apply(name, children));
        } else if (part instanceof InsertIntoStatement insert) {
            return insert.copy(
                    withFullName(insert.table()),
                    insert.partitionSpec(),
                    insert.userSpecifiedCols(),
                    insert.query(),
                    insert.overwrite(),
                    insert.ifPartitionNotExists(),
                    insert.byName());
        } else if (part instanceof UnresolvedWith with) {
            requireTargetOutside(with);
        }
        List<LogicalPlan> children = new ArrayList<>(asJava(part.children()));
        children.set(0, withFullName(children.get(0)));
        return part.withNewChildren(asScala(children).toList());
    }

    /** Except in an INSERT, Spark would change whichever table the query of that name reads. */
    private void requireTargetOutside(UnresolvedWith with) {
        boolean hasOnePart = targetOf(with)
                .orElseThrow()
                .exists(part -> part instanceof UnresolvedRelation relation
                                && relation.multipartIdentifier().size() == 1
                        || part instanceof PlanWithUnresolvedIdentifier);
        if (hasOnePart
                && !(with.child() instanceof InsertIntoStatement)
                && !(with.child() instanceof PlanWithUnresolvedIdentifier)
                && with.cteRelations().exists(query -> query._1().equalsIgnoreCase(target.name()))) {
            throw mistake("%s names both the table to change and a query after WITH. Rename that query."
                    .formatted(target.name()));
        }
    }

    private static List<ColumnDefinition> declaredColumns(LogicalPlan plan) {
        if (plan instanceof CreateTable create) {
            return asJava(create.columns());
        }
        return plan instanceof ReplaceTable replace ? asJava(replace.columns()) : List.of();
    }

    private static void requireNoLength(ColumnDefinition column) {
        if (CharVarcharUtils.hasCharVarchar(column.dataType())) {
            throw mistake("The column %s is %s, but a table neither limits nor pads its text. Write STRING."
                    .formatted(column.name(), column.dataType().sql()));
        }
    }

    private static String queryOf(CreateView view) {
        if (view.collation().exists(name -> !name.equalsIgnoreCase("UTF8_BINARY"))) {
            throw mistake("A view has no DEFAULT COLLATION. Write COLLATE in its query.");
        }
        String query = view.originalText().get();
        String columns = asJava(view.userSpecifiedColumns()).stream()
                .map(column -> QuotingUtils.quoteIdentifier(column._1()))
                .collect(Collectors.joining(", "));
        return columns.isEmpty() ? query : "SELECT * FROM (%s\n) AS named(%s)".formatted(query, columns);
    }

    private static Optional<LogicalPlan> targetOf(LogicalPlan plan) {
        if (plan instanceof UnresolvedWith with) {
            return targetOf(with.child());
        } else if (plan instanceof PlanWithUnresolvedIdentifier late) {
            return targetOf(withAnyName(late)).map(target -> late);
        } else if (plan instanceof InsertIntoStatement insert) {
            return Optional.of(insert.table());
        } else if (plan instanceof OverwriteByExpression insert) {
            return Optional.of((LogicalPlan) insert.table());
        } else if (plan instanceof V2CreateTablePlan create) {
            return Optional.of(create.name());
        }
        boolean isFirstChild = Stream.of(
                        DeleteFromTable.class,
                        UpdateTable.class,
                        MergeIntoTable.class,
                        TruncateTable.class,
                        DropTable.class,
                        DropView.class,
                        CreateView.class,
                        CreateUserDefinedFunction.class,
                        DropFunction.class)
                .anyMatch(kind -> kind.isInstance(plan));
        return isFirstChild ? Optional.of(plan.children().head()) : Optional.empty();
    }

    /** Some statements are built only once their IDENTIFIER clause has a value, but are otherwise the same for any name. */
    private static LogicalPlan withAnyName(PlanWithUnresolvedIdentifier late) {
        Seq<String> anyName = asScala(List.of("name")).toList();
        return late.planBuilder().apply(anyName, late.children());
    }

    private static Optional<Seq<String>> nameOf(LogicalPlan target) {
        if (target instanceof SubqueryAlias alias) {
            return nameOf(alias.child());
        } else if (target instanceof UnresolvedRelation relation) {
            return Optional.of(relation.multipartIdentifier());
        } else if (target instanceof UnresolvedTable table) {
            return Optional.of(table.multipartIdentifier());
        } else if (target instanceof UnresolvedFunctionName function) {
            return Optional.of(function.multipartIdentifier());
        }
        return target instanceof UnresolvedIdentifier name ? Optional.of(name.nameParts()) : Optional.empty();
    }

    /** The name is computed only once, since one that has the time in it would come out differently in each run. */
    private static LogicalPlan withComputedName(LogicalPlan statement, LogicalPlan target, SparkSession session) {
        if (target instanceof SubqueryAlias alias) {
            return withComputedName(statement, alias.child(), session);
        } else if (target instanceof PlanWithUnresolvedIdentifier late) {
            return computedName(late, session)
                    .map(name -> replacing(statement, late, late.planBuilder().apply(name, late.children())))
                    .orElse(statement);
        }
        return statement;
    }

    private static LogicalPlan replacing(LogicalPlan plan, LogicalPlan part, LogicalPlan replacement) {
        return plan == part ? replacement : plan.mapChildren(child -> replacing(child, part, replacement));
    }

    /** An analyst may not compute names, and nothing of the statement is evaluated before it is refused. */
    private static Optional<Seq<String>> computedName(PlanWithUnresolvedIdentifier late, SparkSession session) {
        var computed = new AtomicReference<Seq<String>>();
        if (ServerContext.current().caller(session).mayDoAnything()) {
            SparkInternals.analyse(session, late.copy(late.identifierExpr(), List$.MODULE$.empty(), (name, none) -> {
                computed.set(name);
                return new OneRowRelation();
            }));
        }
        return Optional.ofNullable(computed.get());
    }

    private static boolean isAboutFunction(LogicalPlan plan) {
        return plan instanceof CreateUserDefinedFunction || plan instanceof DropFunction;
    }

    private Kind kind() {
        boolean isAboutView = plan instanceof CreateView || plan instanceof DropView;
        return isAboutView ? Kind.VIEW : isAboutFunction(plan) ? Kind.FUNCTION : Kind.TABLE;
    }

    private boolean mayDefine(TableDraft draft, boolean replaces, boolean allowsExisting) {
        if (draft.exists() && !replaces && !allowsExisting) {
            throw mistake("The %s %s exists already. Write CREATE OR REPLACE %s."
                    .formatted(kind(), draft.name(), kind().name()));
        }
        return !draft.exists() || replaces;
    }

    private void drop(TableDraft draft, boolean ifExists) {
        if (!draft.exists() && !ifExists) {
            throw mistake("There is no %s %s.".formatted(kind(), draft.name()));
        }
        draft.drop();
    }

    private static CodedException mistake(String reason) {
        return new CodedException(ErrorCode.BAD_SQL, reason);
    }
}
