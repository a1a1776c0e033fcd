package hypercube.spark.limits

import hypercube.core.error.CodedException
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, CodeGenerator, ExprCode}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.types.DataType

/**
 * Stands for Spark's `TryEval`, with which `try_to_binary` and its kin give null for any error in their arguments. A
 * refusal by the [[ValueBudget]] is no error in the data, so it fails the query here.
 */
final case class TryUnlessRefused(child: Expression) extends UnaryExpression {
  override def dataType: DataType = child.dataType
  override def nullable: Boolean = true
  override def nullIntolerant: Boolean = true
  override def prettyName: String = "tryeval"

  override def eval(input: InternalRow): Any =
    try child.eval(input)
    catch { case error: Exception if !error.isInstanceOf[CodedException] => null }

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val computed = child.genCode(context)
    val error = context.freshName("error")
    result.copy(code = code"""
      boolean ${result.isNull} = true;
      ${CodeGenerator.javaType(dataType)} ${result.value} = ${CodeGenerator.defaultValue(dataType)};
      try {
        ${computed.code}
        ${result.isNull} = ${computed.isNull};
        ${result.value} = ${computed.value};
      } catch (Exception $error) {
        if ($error instanceof ${classOf[CodedException].getName}) throw (RuntimeException) $error;
      }""")
  }

  override protected def withNewChildInternal(newChild: Expression): Expression = copy(child = newChild)
}
