package hypercube.spark.runtime.expression

import scala.collection.mutable

import hypercube.core.vector.{RowBatch, ValueKind, VectorExpression}
import hypercube.core.vector.expression.{InputColumn, OncePerEntry, OncePerInput}
import hypercube.spark.limits.BoundedValue
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution
import org.apache.spark.sql.types.{DateType, DecimalType, TimestampType, UserDefinedType}

/**
 * Translates a bound, deterministic expression into kernels. A call that has none runs as Spark's generated code,
 * together with those of its arguments that kernels do not cover. The result declines any batch in which something fails.
 */
final class KernelCompiler(checkCancelled: Runnable) {
  private val generated = mutable.Buffer.empty[Expression]
  private val rules = Seq(
    new ConditionRules(compile).rule,
    new ArithmeticRules(compile).rule,
    new CastRules(compile).rule,
    new HashRules(compile).rule,
    new TimeRules(compile).rule,
    new TextRules(compile, generatedPart).rule
  ).reduce(_.orElse(_))

  /** Whether what is being compiled lies within a part that is computed once for each entry of a column. */
  private var isWithinEntry = false

  /** The calls that have been left to Spark's generated code so far. */
  def callsWithoutKernel: Seq[Expression] = generated.toSeq

  def compile(expression: Expression): VectorExpression = expression match {
    case column: BoundReference => new InputColumn(column.ordinal)
    case Literal(value, dataType) => Constants.one(value, dataType)
    case _: execution.ScalarSubquery | GetStructField(_: execution.ScalarSubquery, _, _) =>
      Constants.one(expression.eval(null), expression.dataType)
    case tagged: TaggingExpression if !tagged.isInstanceOf[KnownNotNull] => compile(tagged.child)
    case _ if isWithinEntry || isCheaperThanLookup(expression) => call(expression)
    case _ =>
      ExpressionInputs(expression).ordinals match {
        case Array(column) => oncePerEntry(expression, column)
        case _ => call(expression)
      }
  }

  private def oncePerEntry(expression: Expression, column: Int): VectorExpression = {
    isWithinEntry = true
    try new OncePerEntry(ValueKinds.of(expression.dataType), column, call(expression))
    finally isWithinEntry = false
  }

  private def call(expression: Expression): VectorExpression =
    Some(expression).filter(hasOrdinaryTypes).collect(rules).getOrElse {
      generated += expression
      overKernels(withCoarseArguments(expression))
    }

  /** Arguments repeat more often than the columns that they come from, as a day does than a time. */
  private def overKernels(call: Expression): VectorExpression = {
    val mayBeSplit = call.nullIntolerant && !call.isInstanceOf[BoundedValue]
    val arguments =
      call.children.distinct.filter(_ => mayBeSplit).flatMap(child => whollyKernels(child).map(child -> _))
    if (arguments.isEmpty) generatedPart(call)
    else {
      val rest = generatedPart(call.mapChildren { child =>
        arguments.indexWhere(_._1 == child) match {
          case -1 =>
            child.transformUp { case read: BoundReference => read.copy(ordinal = arguments.size + read.ordinal) }
          case place => BoundReference(place, child.dataType, child.nullable)
        }
      })
      batch => rest.evaluate(RowBatch.of(batch.size, arguments.map(_._2.evaluate(batch)): _*).beside(batch))
    }
  }

  private def whollyKernels(argument: Expression): Option[VectorExpression] = {
    val isComputed = argument.children.nonEmpty && ExpressionInputs(argument).columns.nonEmpty
    lazy val apart = new KernelCompiler(checkCancelled)
    Option
      .when(isComputed && ValueKinds.of(argument.dataType) != ValueKind.OPAQUE)(apart.compile(argument))
      .filter(_ => apart.generated.isEmpty)
  }

  /** A format that shows nothing finer than the day gives the same for the day's start. */
  private def withCoarseArguments(call: Expression): Expression = call match {
    case format @ DateFormatClass(time, StringLiteral(pattern), zone)
        if time.dataType == TimestampType && pattern.matches("[yMLdDEQ\\-/., ]+") =>
      format.copy(left = Cast(Cast(time, DateType, zone), TimestampType, zone))
    case _ => call
  }

  private def generatedPart(expression: Expression): VectorExpression = {
    val inputs = ExpressionInputs(expression)
    val code = new Tentative(new GeneratedExpression(expression, partition = 0, checkCancelled, isPart = true))
    if (inputs.columns.isEmpty) code else new OncePerInput(ValueKinds.of(expression.dataType), inputs.asKey, code)
  }

  private def hasOrdinaryTypes(call: Expression): Boolean = (call +: call.children).map(_.dataType).forall {
    case decimal: DecimalType => decimal.scale >= 0
    case other => !other.isInstanceOf[UserDefinedType[_]]
  }

  private def isCheaperThanLookup(expression: Expression): Boolean = expression match {
    case IsNull(_: BoundReference) | IsNotNull(_: BoundReference) => true
    case _: BoundReference | _: Literal => WordTypes.hold(expression.dataType)
    case _: BinaryComparison | _: And | _: Add | _: Subtract | _: UnscaledValue =>
      expression.children.forall(isCheaperThanLookup)
    case Cast(child, to, _, _) =>
      CastRules.keepsWords(child.dataType, to) && isCheaperThanLookup(child)
    case _ => false
  }
}
