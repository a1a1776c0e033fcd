package hypercube.spark.fuzz;

import java.util.function.BiFunction;

/** The constructs that may stand between a hop and its table. Each names itself in a comment of the SQL. */
enum Layer {
    FILTER(RowLayers::filter),
    COMPUTED_MEASURE(RowLayers::computedMeasure),
    COMPUTED_KEY(RowLayers::computedKey),
    DISTINCT(RowLayers::distinct),
    EXPLODE(RowLayers::explode),
    LIMIT(RowLayers::limit),
    UNION_OF_TABLES(RowLayers::unionOfTables),
    UNION_WITH_CONSTANTS(RowLayers::unionWithConstants),
    UNION_WITH_COMPUTED_KEY(RowLayers::unionWithComputedKey),
    UNION_WITH_UNREADABLE(RowLayers::unionWithUnreadable),
    SET_OPERATION(RowLayers::setOperation),
    INNER_LOOKUP(JoinLayers::innerLookup),
    LEFT_LOOKUP(JoinLayers::leftLookup),
    RANGE_LOOKUP(JoinLayers::rangeLookup),
    JOIN_BY_KEY(JoinLayers::joinByKey),
    OUTER_JOIN_BY_KEY(JoinLayers::outerJoinByKey),
    FULL_JOIN(JoinLayers::fullJoin),
    EXISTS(JoinLayers::exists),
    IN(JoinLayers::in),
    NOT_EXISTS(JoinLayers::notExists),
    NOT_IN(JoinLayers::notIn),
    LEFT_JOIN_IS_NULL(JoinLayers::leftJoinIsNull),
    SUBQUERY_UNDER_OR(JoinLayers::subqueryUnderOr),
    SCALAR_SUBQUERY(JoinLayers::scalarSubquery),
    GROUP_BY_ACCOUNT(GroupLayers::groupByAccount),
    GROUP_BY_OTHER_KEY(GroupLayers::groupByOtherKey),
    STACKED_GROUPS(GroupLayers::stackedGroups),
    ROLLUP(GroupLayers::rollup),
    GLOBAL_AGGREGATE(GroupLayers::globalAggregate),
    JOIN_TO_OWN_GROUPS(GroupLayers::joinToOwnGroups),
    WINDOW_BY_ACCOUNT(GroupLayers::windowByAccount),
    WINDOW_BY_OTHER_KEY(GroupLayers::windowByOtherKey),
    GUARDED_BY_FILTER(GuardedLayers::byFilter),
    GUARDED_BY_JOIN(GuardedLayers::byJoin),
    GUARDED_BY_GROUP(GuardedLayers::byGroup);

    private final BiFunction<HopGrammar, Syntax, Syntax> select;

    Layer(BiFunction<HopGrammar, Syntax, Syntax> select) {
        this.select = select;
    }

    Syntax over(HopGrammar hops, Syntax below) {
        return Syntax.subquery("/* " + this + " */ $", select.apply(hops, below));
    }
}
