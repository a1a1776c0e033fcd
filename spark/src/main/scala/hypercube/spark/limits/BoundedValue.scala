package hypercube.spark.limits

import scala.util.Try

import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, CodeGenerator, ExprCode}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.types.DataType

/** Gives its child's value, and charges it to the [[ValueBudget]]. It prints as its child, so no column's name changes. */
sealed abstract class BoundedValue extends UnaryExpression {
  override def dataType: DataType = child.dataType
  override def nullable: Boolean = child.nullable
  override def prettyName: String = child.prettyName
  override def sql: String = child.sql
  override def toString: String = child.toString

  protected def measure(isKept: Boolean): BoundedValue.Measure = BoundedValue.Measure(prettyName, dataType, isKept)

  protected def measuringCode(context: CodegenContext, measure: BoundedValue.Measure): ExprCode = {
    val computed = child.genCode(context)
    if (!ValueSizes.varies(dataType)) computed
    else {
      val meter = context.addReferenceObj("measure", measure, classOf[Function1[_, _]].getName)
      computed.copy(code = computed.code + code"if (!${computed.isNull}) $meter.apply(${computed.value});")
    }
  }
}

object BoundedValue {
  final case class Measure(function: String, dataType: DataType, isKept: Boolean) extends (Any => Any) {
    private val varies = ValueSizes.varies(dataType)

    override def apply(value: Any): Any = {
      if (varies) ValueBudget.charge(function, ValueSizes.of(value, dataType), isKept)
      value
    }
  }
}

/** One step of a computation that may grow with each, measured once it is made. It is never folded. */
final case class MeasuredValue(child: Expression, isKept: Boolean) extends BoundedValue {
  @transient private lazy val measured = measure(isKept)

  override def foldable: Boolean = false
  override def eval(input: InternalRow): Any =
    measured(if (TaskContext.get() != null) child.eval(input) else ValueBudget.inOneStep(child.eval(input)))
  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    measuringCode(context, measured)
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(child = newChild)
}

/**
 * A call whose result may be large. Where its size can be forecast, it is charged before it is made.
 *
 * @param foldsLarge whether a large constant is foldable, as it must be for Spark's analysis to accept it as a constant.
 *   Otherwise it is computed by the tasks that need it, and is never part of a plan.
 */
final case class BoundedCall(child: Expression, foldsLarge: Boolean) extends BoundedValue {
  @transient private lazy val forecast = ValueSizes.forecast(child)
  @transient private lazy val measured = measure(isKept = true)

  /** The call, with its arguments read from a row, so that the forecast does not cost a second evaluation of them. */
  @transient private lazy val checked = forecast.filter(_ => !child.isInstanceOf[Nondeterministic]).map { _ =>
    val columns = child.children.zipWithIndex.map { case (argument, index) =>
      BoundReference(index, argument.dataType, argument.nullable)
    }
    BoundedCall.Checked(child.withNewChildren(columns))
  }

  @transient private lazy val isConstant = BoundedCall.isConstant(child)
  @transient private lazy val constant = compute(null)

  /** An argument that raises an error makes it small, so that Spark folds it and treats the error as it always does. */
  @transient private lazy val isSmallConstant = BoundedCall.isSmallAndFoldable(child) &&
    Try(BoundedCall.bytesInvolved(child, child.children.map(_.eval())) <= BoundedCall.FoldedBytes).getOrElse(true)

  @transient override lazy val foldable: Boolean = if (foldsLarge) child.foldable else isSmallConstant

  /** Spark's folding leaves alone what has this tag. It would otherwise fold the child, unchecked. */
  override def getTagValue[T](tag: TreeNodeTag[T]): Option[T] =
    if (tag.name == "FAILED_TO_EVALUATE" && !foldable) Some(().asInstanceOf[T])
    else super.getTagValue(tag)

  override def eval(input: InternalRow): Any =
    if (isConstant && (TaskContext.get() != null || isSmallConstant)) constant else compute(input)

  private def compute(input: InternalRow): Any = (forecast, checked) match {
    case (Some(size), _) if size.isUpperBound && TaskContext.get() != null => measured(child.eval(input))
    case (_, Some(call)) if !child.isInstanceOf[RuntimeReplaceable] =>
      val values = new Array[Any](child.children.size)
      val meetsNull = child.children.indices.exists { index =>
        values(index) = child.children(index).eval(input)
        values(index) == null && stopsAtNull(index)
      }
      if (meetsNull) null else call(values)
    case (Some(size), _) =>
      ValueBudget.charge(prettyName, size.bytes(child.children(_).eval(input)), isKept = true)
      child.eval(input)
    case _ => measured(child.eval(input))
  }

  /** Whether a null there makes the result null, so that the later arguments are not computed and raise no error. */
  private def stopsAtNull(index: Int): Boolean = child match {
    case _: ArrayRepeat => index == 1
    case _: ArrayInsert => index <= 1
    case _: ConcatWs | _: FormatString => index == 0
    case _ => true
  }

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val boxed = context.freshName("boxed")
    def unboxing(compute: String) = result.copy(code = code"""
      Object $boxed = null;
      $compute
      boolean ${result.isNull} = $boxed == null;
      ${CodeGenerator.javaType(dataType)} ${result.value} = ${CodeGenerator.defaultValue(dataType)};
      if (!${result.isNull}) ${result.value} = (${CodeGenerator.boxedType(dataType)}) $boxed;""")
    if (isConstant) {
      unboxing(s"$boxed = ${context.addReferenceObj("constant", this, classOf[Expression].getName)}.eval(null);")
    } else if (checked.isEmpty || forecast.exists(_.isUpperBound)) measuringCode(context, measured)
    else {
      val call = context.addReferenceObj("call", checked.get, classOf[Function1[_, _]].getName)
      val values = context.freshName("values")
      val arguments = child.children.zipWithIndex.map { case (argument, index) =>
        val computed = argument.genCode(context)
        val onNull = if (stopsAtNull(index)) "break;" else ""
        s"${computed.code}\nif (${computed.isNull}) { $onNull } else { $values[$index] = ${computed.value}; }"
      }
      unboxing(s"""
        do {
          Object[] $values = new Object[${arguments.size}];
          ${arguments.mkString("\n")}
          $boxed = $call.apply($values);
        } while (false);""")
    }
  }

  override protected def withNewChildInternal(newChild: Expression): Expression = copy(child = newChild)
}

object BoundedCall {

  /** A larger constant would be copied into every description of the plan, and every task. */
  private[limits] val FoldedBytes = 1 << 20

  /** A call that involves no more is left exactly as Spark made it. */
  private[limits] val SmallBytes = 8 << 10

  /** Stands for a column of strings, when a call is judged by its other arguments. */
  private val AnyText = Literal("x" * 128).value

  private final case class Checked(call: Expression) extends (Array[Any] => Any) {
    @transient private lazy val forecast = ValueSizes.forecast(call).get
    @transient private lazy val measured = BoundedValue.Measure(call.prettyName, call.dataType, isKept = true)

    /** An upper bound only keeps a value from being made. What a query keeps is charged at its real size. */
    override def apply(values: Array[Any]): Any = {
      val rough = forecast.bytes(values(_))
      val bytes = if (rough > FoldedBytes) ValueSizes.byMatches(call, values).getOrElse(rough) else rough
      ValueBudget.charge(call.prettyName, bytes, isKept = !forecast.isUpperBound)
      val result = call.eval(new GenericInternalRow(values))
      if (forecast.isUpperBound) measured(result) else result
    }
  }

  /** The call itself, if it is known to be small. Its arguments are resolved, but may have yet to be cast. */
  private[limits] def around(call: Expression): Expression = {
    val isSmall = call match {
      case _ if ValueSizes.forecast(call).isDefined => Try(isSmallByForecast(call)).getOrElse(false)
      case _ if call.children.exists(isLargeConstant) => false
      case _ if call.children.forall(_.children.isEmpty) || !call.children.forall(isFoldable) => true
      case _ => Try(isWithinSmallBytes(call, call.children.map(valueOf))).getOrElse(true)
    }
    if (isSmall) call else BoundedCall(call, foldsLarge = true)
  }

  /** A column of arrays or a count that is not known makes the forecast fail. */
  private def isSmallByForecast(call: Expression): Boolean = {
    val values = call.children.map(argument => if (isFoldable(argument)) valueOf(argument) else AnyText)
    val hasUnknownPattern = call.isInstanceOf[FormatString] && !isFoldable(call.children.head)
    !hasUnknownPattern && isWithinSmallBytes(call, values)
  }

  private def isWithinSmallBytes(call: Expression, values: Seq[Any]): Boolean =
    bytesInvolved(call, values) <= SmallBytes + literalAllowance(call)

  private def bytesInvolved(call: Expression, values: Seq[Any]): Double = {
    val arguments = values.zip(call.children).map { case (value, argument) => ValueSizes.of(value, argument.dataType) }
    ValueSizes.forecast(call).fold(0.0)(_.bytes(values)).max(arguments.sum)
  }

  /** What the client has spelled out may be converted, whatever its size. */
  private def literalAllowance(call: Expression): Double =
    4 * call.collect { case Literal(value, dataType) => 8 + ValueSizes.of(value, dataType) }.sum

  private def withReplacements(expression: Expression): Expression =
    expression.transform { case replaceable: RuntimeReplaceable => replaceable.replacement }

  private def isFoldable(argument: Expression): Boolean =
    argument.resolved && isSmallAndFoldable(withReplacements(argument))

  private def isSmallAndFoldable(expression: Expression): Boolean = expression.foldable && !hasLargeCall(expression)

  private def hasLargeCall(expression: Expression): Boolean = expression match {
    case call: BoundedCall => !call.isSmallConstant
    case _ => expression.children.exists(hasLargeCall)
  }

  private def valueOf(argument: Expression): Any = withReplacements(argument).eval()

  private def isLargeConstant(argument: Expression): Boolean = argument match {
    case call: BoundedCall => call.isConstant && !call.isSmallConstant
    case _ => argument.resolved && argument.foldable && hasLargeCall(argument)
  }

  /** The optimiser may have reduced the call to a column, which has no arguments either. */
  private def isConstant(call: Expression): Boolean = call.deterministic && call.children.nonEmpty &&
    call.children.forall {
      case inner: BoundedCall => inner.isConstant
      case argument => argument.foldable
    }
}
