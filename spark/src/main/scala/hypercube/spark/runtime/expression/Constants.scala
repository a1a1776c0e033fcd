package hypercube.spark.runtime.expression

import hypercube.core.vector.{RowBatch, VectorExpression}
import hypercube.core.vector.expression.{Constant, WideDecimals}
import hypercube.spark.runtime.columnar.Batches
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{DataType, Decimal, DecimalType}

/** Turns Catalyst's constants into columns. */
private object Constants {
  def one(value: Any, dataType: DataType): VectorExpression =
    if (value == null) Constant.ofNull() else new Constant(batches(Seq(value), dataType).head.values(0))

  /** None may be null. A decimal may have another scale than its type has. */
  def batches(values: Seq[Any], dataType: DataType): Seq[RowBatch] = dataType match {
    case decimal: DecimalType =>
      val unscaled = values.map(_.asInstanceOf[Decimal].toJavaBigDecimal.movePointRight(decimal.scale).toBigInteger)
      unscaled.grouped(RowBatch.MOST_ROWS).map(some => RowBatch.of(some.size, WideDecimals.of(some.toArray))).toSeq
    case _ => Batches.fromRows(values.iterator.map(InternalRow(_)), Seq(dataType)).toSeq
  }
}
