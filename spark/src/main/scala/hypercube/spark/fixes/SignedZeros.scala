package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types._

/** 0.0 equals -0.0, and only a few functions tell them apart. */
private object SignedZeros {
  def mayShowIn(query: LogicalPlan): Boolean = query.collectWithSubqueries {
    case node if node.expressions.exists(_.exists(call => showsSigns(call) && call.children.exists(mayBeIn))) => ()
  }.nonEmpty

  def mayBeIn(value: Expression): Boolean = hasFloats(value.dataType)

  private def hasFloats(dataType: DataType): Boolean = dataType match {
    case ArrayType(element, _) => hasFloats(element)
    case MapType(keys, values, _) => hasFloats(keys) || hasFloats(values)
    case StructType(fields) => fields.exists(field => hasFloats(field.dataType))
    case _ => dataType == DoubleType || dataType == FloatType
  }

  private def showsSigns(call: Expression): Boolean = call.resolved && (call match {
    case Pow(_, DoubleLiteral(exponent)) => exponent < 0
    case Pow(_, Cast(IntegerLiteral(exponent), _, _, _)) => exponent < 0
    case _: Pow | _: Cot | _: Csc | _: UserDefinedExpression => true
    case _: Unevaluable | _: BaseGroupingSets => false
    case _ => call.dataType.isInstanceOf[StringType]
  })
}
