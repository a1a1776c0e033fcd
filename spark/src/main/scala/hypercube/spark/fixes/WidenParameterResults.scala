package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.analysis.TypeCoercion
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.GENERATOR
import org.apache.spark.sql.types.{DataType, DecimalType, DoubleType, NumericType}

/**
 * The decimal type of `amount * :rate` depends on the parameter's value. Spark widens no types in `stack`, or in the first part of
 * a recursive WITH, so this rule widens such a result there, where the query would otherwise be refused.
 */
private object WidenParameterResults extends Rule[LogicalPlan] {

  /** Keeps Spark from checking a recursion's types, and remembers how the recursion was before it was resolved. */
  private final case class Trial(child: LogicalPlan, original: () => LogicalPlan) extends UnaryNode {
    override lazy val resolved: Boolean = false
    override def output: Seq[Attribute] = child.output
    override protected def withNewChildInternal(other: LogicalPlan): Trial = copy(child = other)
  }

  override def apply(plan: LogicalPlan): LogicalPlan = {
    val results = new DerivedValues(plan, _.getTagValue(MixedOperands.Converted).isDefined)
    def isResult(value: Expression): Boolean = value.dataType.isInstanceOf[DecimalType] && results.contains(value)
    plan.resolveOperatorsUp {
      case loop: UnionLoop => widened(loop, isResult)
      case node if !node.resolved =>
        node.transformExpressionsUpWithPruning(_.containsPattern(GENERATOR)) {
          case stack: Stack if stack.childrenResolved && !stack.resolved => widened(stack, isResult)
        }
    }
  }

  /** A product has more digits at each step of a recursion, so that only a DOUBLE can hold it. */
  private def widened(loop: UnionLoop, isResult: Expression => Boolean): LogicalPlan = loop.recursion match {
    case Trial(step, original) if step.resolved =>
      val columns = loop.anchor.output.zipWithIndex.map { case (first, at) =>
        val grows = step.output.lift(at).exists(next => !commonType(Seq(first, next)).contains(first.dataType))
        if (grows && isResult(first)) asDouble(first) else first
      }
      if (columns == loop.anchor.output) loop.copy(recursion = withDoublesOf(loop.anchor, step))
      else {
        val again = original().resolveOperatorsUp {
          case previous: UnionLoopRef if previous.loopId == loop.id =>
            previous.copy(output = previous.output.lazyZip(columns.map(_.dataType)).map(_.withDataType(_)))
        }
        loop.copy(anchor = Project(columns, loop.anchor), recursion = Trial(again, original))
      }
    case step if step.resolved || step.isInstanceOf[Trial] || !loop.anchor.output.exists(isResult) => loop
    case step => loop.copy(recursion = Trial(step, () => step))
  }

  /** A quotient may lose places here, but an account number must not become its neighbour. */
  private def asDouble(column: Attribute): NamedExpression =
    Alias(Unrounded.below(cast(column, DoubleType), CastLoss.WholeOnly), column.name)()

  private def withDoublesOf(anchor: LogicalPlan, step: LogicalPlan): LogicalPlan = {
    val isWidened = ImplicitCast.columnsOf(anchor).map(ImplicitCast.operandOf(_).isInstanceOf[Unrounded])
    val columns = step.output.zipWithIndex.map { case (next, at) =>
      if (isWidened.lift(at).contains(true) && next.dataType.isInstanceOf[DecimalType]) asDouble(next) else next
    }
    if (columns == step.output) step else Project(columns, step)
  }

  private def widened(stack: Stack, isResult: Expression => Boolean): Expression =
    stack.children.headOption.flatMap(MixedOperands.constant) match {
      case Some(IntegerLiteral(rows)) if rows > 0 =>
        val cells = stack.children.tail.zipWithIndex
        val width = (cells.size - 1) / rows + 1
        val types = cells.groupMap(_._2 % width)(_._1).transform { (_, column) =>
          commonType(column).filter(_.isInstanceOf[NumericType] && column.exists(isResult))
        }
        Stack(stack.children.head +: cells.map { case (cell, at) =>
          types(at % width).filter(_ != cell.dataType).fold(cell)(cast(cell, _))
        })
      case _ => stack
    }

  private def commonType(values: Seq[Expression]): Option[DataType] =
    TypeCoercion.findWiderCommonType(values.map(_.dataType))

  private def cast(value: Expression, to: DataType): Cast = Cast(value, to, Some(conf.sessionLocalTimeZone))
}
