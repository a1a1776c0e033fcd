package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Max}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.hypercube.ExpressionInternals.{withNormalFloats, withSortedMaps}
import org.apache.spark.sql.types.{LongType, Metadata, MetadataBuilder, StructType}

/**
 * Gives each row its whole `session_window` before the rows are grouped, so that the session is an ordinary key.
 *
 * Spark gives each row its own span, from its time to the end of its gap, and merges the spans only as the aggregate runs.
 * Yet every optimisation takes the span for the key of the row's group.
 */
private object MergeSessionsFirst extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !hasSessions(plan)) plan
    else {
      val spans = new UnmergedSpans(plan)
      def merging(grouping: UnaryNode, keys: Seq[Expression]): LogicalPlan =
        grouping.mapChildren(rows =>
          (keys +: distinctValues(grouping).map(keys ++ _)).view
            .flatMap(all => spans.among(all, rows).map(withSessions(rows, _, all)))
            .headOption
            .getOrElse(rows))
      RemoveMarks(plan.transformUpWithSubqueries {
        case aggregate: Aggregate => merging(aggregate, aggregate.groupingExpressions)
        case distinct: Distinct => merging(distinct, distinct.output)
        case distinct: Deduplicate => merging(distinct, distinct.keys)
      })
    }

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

  private def distinctValues(grouping: LogicalPlan): Seq[Seq[Expression]] = grouping.expressions.flatMap(_.collect {
    case call: AggregateExpression if call.isDistinct => call.aggregateFunction.children
  })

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

    def among(keys: Seq[Expression], rows: LogicalPlan): Option[Attribute] =
      keys.map(_.references.toSeq).collectFirst { case Seq(key) if isMarked(key) && isSpan(key, rows) => key }

    private def isSpan(value: Expression, rows: LogicalPlan): Boolean = {
      val place = rows.output.indexWhere(_.semanticEquals(value))
      def isSpanAt(source: LogicalPlan) = isSpan(source.output(place), source)
      place >= 0 && (rows match {
        case _: Aggregate | _: Distinct | _: Deduplicate | _: SetOperation => false
        case Project(columns, input) =>
          columns(place) match {
            case made @ Alias(_: CreateNamedStruct, _) => isMarked(made)
            case Alias(column, _) => isSpan(column, input)
            case column => isSpan(column, input)
          }
        case Expand(projections, _, input) => projections.exists(values => isSpan(values(place), input))
        case union: Union => union.children.exists(isSpanAt)
        case reader: CTERelationRef => !reader.recursive && definitions.get(reader.cteId).exists(isSpanAt)
        case _ => rows.children.exists(isSpan(value, _))
      })
    }
  }
}
