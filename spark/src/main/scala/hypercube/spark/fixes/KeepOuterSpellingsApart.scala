package hypercube.spark.fixes

import hypercube.spark.rules.RowBytes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.PLAN_EXPRESSION
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.types._

/**
 * Hands a correlated subquery each collated or floating outer column as plain text or bytes, from which it gets it back.
 *
 * Spark computes the subquery once for all outer values that are equal, although it may tell 'a' from 'A', or 0.0 from -0.0.
 */
private object KeepOuterSpellingsApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsPattern(PLAN_EXPRESSION) || !SparkFixesExtension.appliesTo(plan)) plan
    else {
      lazy val zerosDiffer = SignedZeros.mayShowIn(plan)
      def spelling(column: Attribute): Option[Alias] = {
        val isFloating = column.dataType == DoubleType || column.dataType == FloatType
        val plain = if (isFloating && zerosDiffer) StringType else uncollated(column.dataType)
        val needsBytes = !isFloating && SignedZeros.mayBeIn(column) && zerosDiffer || !isBinaryStable(plain)
        if (needsBytes) Some(Alias(RowBytes(Seq(column)), column.name)())
        else Option.when(plain != column.dataType)(Alias(cast(column, plain), column.name)())
      }
      plan.transformUpWithSubqueries {
        case node @ (_: Filter | _: Project | _: Aggregate | _: Join | _: LateralJoin) if node.resolved =>
          val spellings = AttributeMap(outerColumns(node).flatMap(column => spelling(column).map(column -> _)))
          if (spellings.isEmpty) node else readingSpellings(node, spellings)
      }
    }

  private def outerColumns(node: LogicalPlan): Seq[Attribute] = {
    val subqueries = node.expressions.flatMap(_.collect { case subquery: SubqueryExpression => subquery })
    // An EXISTS or an IN may read a key after the rows are grouped, when their spellings are gone.
    val keys = node match {
      case aggregate: Aggregate if !subqueries.forall(_.isInstanceOf[ScalarSubquery]) => aggregate.groupingExpressions
      case _ => Nil
    }
    (AttributeSet(subqueries.flatMap(_.getOuterAttrs)).intersect(node.inputSet) -- AttributeSet(keys)).toSeq
  }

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
            val spelled = OuterReference(spellings(column).toAttribute)
            if (spelled.dataType == BinaryType) ValueOfBytes(spelled, column.dataType, column.nullable)
            else cast(spelled, column.dataType)
        }
        subquery.withNewOuterAttrs(outer).withNewPlan(rows)
      }
    if (changed.output.size == node.output.size) changed else Project(node.output, changed)
  }

  private def cast(value: Expression, to: DataType): Expression =
    Cast(value, to, Some(conf.sessionLocalTimeZone), EvalMode.ANSI)

  private def uncollated(dataType: DataType): DataType = dataType match {
    case text: StringType if text.collationId != StringType.collationId => StringType
    case array: ArrayType => array.copy(elementType = uncollated(array.elementType))
    case StructType(fields) => StructType(fields.map(field => field.copy(dataType = uncollated(field.dataType))))
    case other => other
  }
}
