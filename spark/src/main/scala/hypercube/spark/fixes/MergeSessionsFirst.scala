package hypercube.spark.fixes

import scala.collection.mutable

import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Max, PivotFirst}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.toPrettySQL
import org.apache.spark.sql.hypercube.ExpressionInternals.{withNormalFloats, withSortedMaps}
import org.apache.spark.sql.types.{LongType, Metadata, MetadataBuilder, StructType}

/**
 * Gives each row its whole `session_window` before the rows are grouped, so that the session is an ordinary key.
 *
 * Spark gives each row its own span, from its time to the end of its gap, and merges the spans only as the aggregate runs.
 * Yet every optimisation takes the span for the key of the row's group.
 */
private object MergeSessionsFirst extends Rule[LogicalPlan] with AliasHelper {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !hasSessions(plan)) plan
    else {
      val spans = new UnmergedSpans(plan)
      plan.foreachWithSubqueries {
        case window: Window => spans.checkPartitions(window)
        case node => (groupingOf(node) ++ sidesOf(node)).foreach(spans.check)
      }
      def merged(grouping: Groups): Option[LogicalPlan] =
        spans.readBy(grouping).headOption.map(span => grouping.over(withSessions(grouping.rows, span, grouping.keys)))
      val withPivots = plan.transformUpWithSubqueries { case node => pivotOf(node).flatMap(merged).getOrElse(node) }
      RemoveMarks(withPivots.transformUpWithSubqueries {
        case node if sidesOf(node).nonEmpty =>
          node.withNewChildren(sidesOf(node).map(side => merged(side).getOrElse(side.rows)))
        case node => groupingOf(node).flatMap(merged).getOrElse(node)
      })
    }

  /** A GROUP BY or a DISTINCT. `over` gives the same operator over other rows. */
  private final case class Groups(
      keys: Seq[Expression],
      results: Seq[Expression],
      rows: LogicalPlan,
      over: LogicalPlan => LogicalPlan)

  private def groupingOf(node: LogicalPlan): Option[Groups] = PartialFunction.condOpt(node) {
    case all: Aggregate =>
      Groups(all.groupingExpressions, all.aggregateExpressions, all.child, rows => all.copy(child = rows))
    case Distinct(Project(columns, input))
        if columns.forall(column => column.deterministic && !SubqueryExpression.hasSubquery(column)) =>
      Groups(columns.map(trimAliases), Nil, input, rows => Distinct(Project(columns, rows)))
    case Distinct(input) => Groups(input.output, Nil, input, Distinct(_))
    case Deduplicate(keys, input) => Groups(keys, Nil, input, Deduplicate(keys, _))
  }

  /** Spark first groups a PIVOT's rows by its keys and its column, but the cells of a row share their session. */
  private def pivotOf(node: LogicalPlan): Option[Groups] = PartialFunction.condOpt(node) {
    case pivot @ Aggregate(keys, arrays, cells: Aggregate, _) if arrays.exists(_.exists(_.isInstanceOf[PivotFirst])) =>
      val over = (rows: LogicalPlan) => pivot.copy(child = cells.copy(child = rows))
      Groups(cells.groupingExpressions.take(keys.size), cells.aggregateExpressions, cells.child, over)
  }

  /** INTERSECT and EXCEPT, without ALL, take the distinct rows of each side. */
  private def sidesOf(node: LogicalPlan): Seq[Groups] = node match {
    case Intersect(_, _, false) | Except(_, _, false) =>
      node.children.map(side => Groups(side.output, Nil, side, identity))
    case _ => Nil
  }

  private def refuse(value: Expression, reason: String): Nothing = throw new AnalysisException(
    s"Cannot find the sessions for ${toPrettySQL(value)}, which $reason. " +
      "Group by the session_window itself in a subquery, and use its sessions outside.",
    line = None
  ) {}

  /** Spark merges the groups of any key that has the mark, even sessions that are finished or were read from a file. */
  object RemoveMarks extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan) || !hasSessions(plan)) plan
      else
        plan.transformUpWithSubqueries {
          case node if node.children.nonEmpty =>
            node.transformExpressionsUp {
              case column: Attribute if isMarked(column) => column.withMetadata(unmarked(column))
              case alias: Alias if isMarked(alias) =>
                Alias(alias.child, alias.name)(alias.exprId, alias.qualifier, Some(unmarked(alias)))
            }
        }

    private def unmarked(column: NamedExpression): Metadata =
      new MetadataBuilder().withMetadata(column.metadata).remove(SessionWindow.marker).build()
  }

  private def hasSessions(plan: LogicalPlan): Boolean = plan.collectFirstWithSubqueries {
    case node if node.expressions.exists(_.exists(isMarked)) => ()
  }.nonEmpty

  private def isMarked(value: Expression): Boolean = value match {
    case column: NamedExpression => column.resolved && column.metadata.contains(SessionWindow.marker)
    case _ => false
  }

  /** The same columns, with the session in place of the span. A span that begins after all earlier ones end opens one. */
  private def withSessions(rows: LogicalPlan, span: Attribute, allKeys: Seq[Expression]): LogicalPlan = {
    val keys = allKeys.filterNot(_.references.contains(span)).map(key => withNormalFloats(withSortedMaps(key)))
    val fields = span.dataType.asInstanceOf[StructType].fields
    def edge(at: Int): Alias =
      Alias(PreciseTimestampConversion(GetStructField(span, at), fields(at).dataType, LongType), fields(at).name)()
    val (from, to) = (edge(0), edge(1))
    def greatest(value: Expression, by: Seq[Expression], last: Option[Expression], input: LogicalPlan): Window = {
      val order = last.map(_ => SortOrder(from.toAttribute, Ascending)).toSeq
      val frame = last.fold(SpecifiedWindowFrame(RowFrame, UnboundedPreceding, UnboundedFollowing))(
        SpecifiedWindowFrame(RangeFrame, UnboundedPreceding, _))
      val call = WindowExpression(Max(value).toAggregateExpression(), WindowSpecDefinition(by, order, frame))
      Window(Seq(Alias(call, "session_bound")()), by, order, input)
    }
    // The span goes no further, so that nothing that is known of it is believed of the session, which takes its id.
    val spanned = Project(rows.output.filterNot(_.semanticEquals(span)) :+ from :+ to, rows)
    val reached = greatest(to.toAttribute, keys, Some(Literal(-1L)), spanned)
    val opening = If(LessThanOrEqual(from.toAttribute, reached.output.last), Literal(null, LongType), from.toAttribute)
    val begun = greatest(opening, keys, Some(CurrentRow), reached)
    val ended = greatest(to.toAttribute, keys :+ begun.output.last, None, begun)
    val bounds = CreateNamedStruct(fields.toSeq.zip(Seq(begun, ended)).flatMap { case (field, bound) =>
      Seq(Literal(field.name), PreciseTimestampConversion(bound.output.last, LongType, field.dataType))
    })
    val session = if (span.nullable) If(IsNull(from.toAttribute), Literal(null, span.dataType), bounds) else bounds
    val merged = Alias(session, span.name)(span.exprId, span.qualifier)
    Project(rows.output.map(column => if (column.semanticEquals(span)) merged else column), ended)
  }

  /** Tells the spans that `session_window` makes from sessions that are finished, which have the same mark. */
  private final class UnmergedSpans(query: LogicalPlan) {
    private val definitions = query.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte.child }.toMap
    private val readsSpan = mutable.Map.empty[ExprId, Boolean]

    /** Those that are keys come first. */
    def readBy(grouping: Groups): Seq[Attribute] = {
      val read = (grouping.keys ++ grouping.results).flatMap(_.references)
      (grouping.keys ++ read)
        .collect { case column: Attribute if isMarked(column) && isSpan(column, grouping.rows) => column }
        .distinctBy(_.exprId)
    }

    /** Refuses a grouping that does not tell which rows may share a session, or that has only the remains of a span. */
    def check(grouping: Groups): Unit = {
      val counted = grouping.results.flatMap(_.collect {
        case call: AggregateExpression if call.isDistinct => call.aggregateFunction
      })
      (grouping.keys ++ counted)
        .flatMap(_.references)
        .find(isComputedFromSpan(_, grouping.rows))
        .foreach(refuse(_, "is computed from a session_window before its rows are grouped"))
      val spans = readBy(grouping)
      for (span <- spans.headOption if !grouping.keys.exists(span.semanticEquals)) {
        spans.lift(1).foreach(refuse(_, "is a second session_window"))
        grouping.keys
          .find(key => key.references.contains(span) && key.references.size > 1)
          .foreach(refuse(_, "mixes a session_window with other columns"))
      }
    }

    /** Windows with different keys would each need another session in the same column. */
    def checkPartitions(window: Window): Unit = window.partitionSpec
      .flatMap(_.references)
      .find(key => isSpan(key, window.child) || isComputedFromSpan(key, window.child))
      .foreach(refuse(_, "partitions a window by a session_window before its rows are grouped"))

    private def isSpan(value: Expression, rows: LogicalPlan): Boolean = isDefinedBy(value, rows) {
      case (made @ Alias(_: CreateNamedStruct, _), _) => isMarked(made)
      case _ => false
    }

    private def isComputedFromSpan(value: Expression, rows: LogicalPlan): Boolean =
      isDefinedBy(value, rows) { (made, input) =>
        readsSpan.getOrElseUpdate(
          made.exprId,
          made.references.exists(column => isSpan(column, input) || isComputedFromSpan(column, input)))
      }

    /** Follows a column down to the expressions that compute it, and their inputs, but not through a grouping. */
    private def isDefinedBy(value: Expression, rows: LogicalPlan)(test: (Alias, LogicalPlan) => Boolean): Boolean = {
      val place = rows.output.indexWhere(_.semanticEquals(value))
      def follow(column: Expression, source: LogicalPlan) = isDefinedBy(column, source)(test)
      def followInto(source: LogicalPlan) = follow(source.output(place), source)
      place >= 0 && (rows match {
        case _: Aggregate | _: Distinct | _: Deduplicate | _: SetOperation => false
        case Project(columns, input) =>
          columns(place) match {
            case Alias(column: Attribute, _) => follow(column, input)
            case made: Alias => test(made, input)
            case column => follow(column, input)
          }
        case Expand(projections, _, input) => projections.exists(values => follow(values(place), input))
        case union: Union => union.children.exists(followInto)
        case reader: CTERelationRef => !reader.recursive && definitions.get(reader.cteId).exists(followInto)
        case _ => rows.children.exists(follow(value, _))
      })
    }
  }
}
