package hypercube.spark.runtime.expression

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.expression.{FloatingKernels, IntegerKernels}
import hypercube.core.vector.expression.DecimalKernels.Digits
import org.apache.spark.sql.types._

/** Kernels compute in 64 bits, and this fits their results to Spark's numeric types. */
private object Numbers {

  /** Rounds to a float, or declines an integer that is beyond its type. */
  def narrowed(value: VectorExpression, to: DataType): VectorExpression = to match {
    case ByteType => IntegerKernels.within(value, Byte.MinValue.toLong, Byte.MaxValue.toLong)
    case ShortType => IntegerKernels.within(value, Short.MinValue.toLong, Short.MaxValue.toLong)
    case IntegerType | DateType | _: YearMonthIntervalType =>
      IntegerKernels.within(value, Int.MinValue.toLong, Int.MaxValue.toLong)
    case FloatType => FloatingKernels.apply(value, _.toFloat.toDouble)
    case _ => value
  }

  /** Of a decimal or an integer. */
  def digits(dataType: DataType): Digits = dataType match {
    case decimal: DecimalType => new Digits(decimal.precision, decimal.scale)
    case ByteType => new Digits(3, 0)
    case ShortType => new Digits(5, 0)
    case IntegerType => new Digits(10, 0)
    case _ => new Digits(19, 0)
  }
}
