package hypercube.spark.runtime.codegen

import scala.util.Try

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.types.DataType

/** Spark's generated code for deterministic, bound expressions. Each instance is for one thread. */
object GeneratedCode {

  /** As in Spark's own joins, a repeated part is not computed ahead, since it may have a guard before it. */
  def predicate(condition: Expression): BasePredicate = {
    val predicate = Try(GeneratePredicate.generate(reusable(condition), useSubexprElimination = false))
      .getOrElse(Predicate.createInterpreted(reusable(condition)))
    predicate.initialize(0)
    predicate
  }

  def projection(values: Seq[Expression]): UnsafeProjection = {
    val projection = UnsafeProjection.create(values.map(reusable))
    projection.initialize(0)
    projection
  }

  /** A row with this one value, which need not be deterministic. No repeated part of it is computed ahead. */
  def value(expression: Expression, partition: Int): UnsafeProjection = {
    val values = Seq(reusable(expression))
    val projection = Try(GenerateUnsafeProjection.generate(values, subexpressionEliminationEnabled = false))
      .getOrElse(InterpretedUnsafeProjection.createProjection(values))
    projection.initialize(partition)
    projection
  }

  /** A batch's queries differ in their constants. Kept out of the code, those cost no executor a new compilation. */
  private def reusable(expression: Expression): Expression =
    expression.freshCopyIfContainsStatefulExpression().transformUp {
      case operation @ (_: BinaryComparison | _: BinaryArithmetic) =>
        operation.mapChildren {
          case Literal(value, dataType) if value != null && WordTypes.areExact(dataType) => Constant(value, dataType)
          case other => other
        }
    }

  private final case class Constant(value: Any, dataType: DataType) extends LeafExpression {
    override def nullable: Boolean = false

    override def eval(input: InternalRow): Any = value

    override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
      val reference = context.addReferenceObj("constant", value, CodeGenerator.boxedType(dataType))
      val declaration = code"${CodeGenerator.javaType(dataType)} ${result.value} = $reference;"
      result.copy(code = declaration, isNull = FalseLiteral)
    }
  }
}
