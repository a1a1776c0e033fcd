package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.analysis.{
  ExpressionWithUnresolvedIdentifier,
  UnresolvedExtractValue,
  UnresolvedFunction
}
import org.apache.spark.sql.catalyst.expressions.{Expression, NonNullLiteral, TaggingExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{ArrayType, DataType}

/**
 * An array that is indexed, with a type that allows NULL elements. Any other value keeps its type.
 *
 * If an array holds no NULL, Spark declares its element never NULL, whatever the index. Generated code then takes a NULL
 * index for -1.
 */
private final case class NullableElements(child: Expression) extends TaggingExpression {
  override def dataType: DataType = child.dataType match {
    case array: ArrayType => array.copy(containsNull = true)
    case other => other
  }
  override def foldable: Boolean = child.foldable
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql
  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object NullableElements {

  /** Runs before any type is known, since the types of the columns and structs above are derived from the element's. */
  object Add extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveExpressions {
          case item @ UnresolvedExtractValue(array, index) if isNeeded(array, index) =>
            item.withNewChildren(Seq(NullableElements(array), index))
          case call: UnresolvedFunction => mended(call)
          case unnamed: ExpressionWithUnresolvedIdentifier if !unnamed.exprBuilder.isInstanceOf[MendOnceNamed] =>
            unnamed.copy(exprBuilder = MendOnceNamed(unnamed.exprBuilder))
        }
  }

  private type CallBuilder = (Seq[String], Seq[Expression]) => Expression

  /** Spark learns the name in `IDENTIFIER(name)(...)` and resolves the call with no extension's rule in between. */
  private final case class MendOnceNamed(build: CallBuilder) extends CallBuilder {
    override def apply(name: Seq[String], arguments: Seq[Expression]): Expression = mended(build(name, arguments))
  }

  private def mended(value: Expression): Expression = value match {
    case call @ ElementAtCall(array, index) if isNeeded(array, index) =>
      call.copy(arguments = Seq(NullableElements(array), index))
    case _ => value
  }

  private def isNeeded(array: Expression, index: Expression): Boolean =
    !array.isInstanceOf[NullableElements] && !PartialFunction.cond(index) { case NonNullLiteral(_, _) => true }

  private object ElementAtCall {
    def unapply(call: UnresolvedFunction): Option[(Expression, Expression)] = PartialFunction.condOpt(call.arguments) {
      case Seq(array, index) if call.nameParts.last.equalsIgnoreCase("element_at") => (array, index)
    }
  }
}
