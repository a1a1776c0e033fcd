package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.PullOutNestedDataOuterRefExpressions
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.PLAN_EXPRESSION
import org.apache.spark.sql.types._

/**
 * Hands a correlated subquery each collated or floating outer column as plain text, from which it gets the column back.
 *
 * Spark computes the subquery once for all outer values that are equal, although it may tell 'a' from 'A', or 0.0 from -0.0.
 */
private object KeepOuterSpellingsApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsPattern(PLAN_EXPRESSION) || !SparkFixesExtension.appliesTo(plan)) plan
    else {
      lazy val zerosDiffer = SignedZeros.mayShowIn(plan)
      def spelling(column: Attribute): Option[Alias] = {
        val plain = asPlainText(column.dataType, zerosDiffer)
        Option.when(plain != column.dataType)(Alias(cast(column, plain), column.name)())
      }
      val readsSuchMap = plan.collectFirstWithSubqueries {
        case node
            if node.resolved && outerColumns(node)
              .filter(_.dataType.isInstanceOf[MapType])
              .exists(spelling(_).nonEmpty) =>
          ()
      }.nonEmpty
      val grouped = plan.transformUpWithSubqueries {
        case groups: Aggregate if groups.resolved && keysInSubqueries(groups).exists(spelling(_).nonEmpty) =>
          AfterGrouping.split(groups)
      }
      (if (readsSuchMap) withLookUpsOutside(grouped) else grouped).transformUpWithSubqueries {
        case node @ (_: Filter | _: Project | _: Aggregate | _: Join | _: LateralJoin) if node.resolved =>
          val spellings = AttributeMap(outerColumns(node).flatMap(column => spelling(column).map(column -> _)))
          if (spellings.isEmpty) node else readingSpellings(node, spellings)
      }
    }

  /** Spark cannot join on a map, and hands the subquery the values that it looks up. It does so only for a bare column. */
  private def withLookUpsOutside(plan: LogicalPlan): LogicalPlan =
    plan
      .transformAllExpressionsWithSubqueries { case NullableElements(map) if map.dataType.isInstanceOf[MapType] => map }
      .transformUpWithSubqueries { case node if node.subqueries.nonEmpty => PullOutNestedDataOuterRefExpressions(node) }

  private def outerColumns(node: LogicalPlan): Seq[Attribute] = {
    val subqueries = node.expressions.flatMap(_.collect { case subquery: SubqueryExpression => subquery })
    AttributeSet(subqueries.flatMap(_.getOuterAttrs)).intersect(node.inputSet).toSeq
  }

  /** A subquery that reads a key after the rows are grouped must be given the spelling that its group has kept. */
  private def keysInSubqueries(groups: Aggregate): Seq[Attribute] =
    AfterGrouping.partsOf(groups).collect { case subquery: SubqueryExpression => subquery.references }.flatten

  private def readingSpellings(node: LogicalPlan, spellings: AttributeMap[Alias]): LogicalPlan = {
    val changed = node
      .mapChildren { rows =>
        val added = rows.output.flatMap(spellings.get).distinct
        if (added.isEmpty) rows else Project(rows.output ++ added, rows)
      }
      .transformExpressionsUp { case subquery: SubqueryExpression =>
        val outer = subquery.getOuterAttrs.map(_.transformUp {
          case column: Attribute if spellings.contains(column) => spellings(column).toAttribute
        })
        val rows = subquery.plan.transformAllExpressions {
          case OuterReference(column: Attribute) if spellings.contains(column) =>
            cast(OuterReference(spellings(column).toAttribute), column.dataType)
        }
        subquery.withNewOuterAttrs(outer).withNewPlan(rows)
      }
    if (changed.output.size == node.output.size) changed else Project(node.output, changed)
  }

  private def cast(value: Expression, to: DataType): Expression =
    Cast(value, to, Some(conf.sessionLocalTimeZone), EvalMode.ANSI)

  private def asPlainText(whole: DataType, zerosDiffer: => Boolean): DataType = {
    def plain(part: DataType): DataType = part match {
      case text: StringType if text.collationId != StringType.collationId => StringType
      case DoubleType | FloatType if zerosDiffer => StringType
      case array: ArrayType => array.copy(elementType = plain(array.elementType))
      case map: MapType => map.copy(keyType = plain(map.keyType), valueType = plain(map.valueType))
      case StructType(fields) => StructType(fields.map(field => field.copy(dataType = plain(field.dataType))))
      case other => other
    }
    plain(whole)
  }
}
