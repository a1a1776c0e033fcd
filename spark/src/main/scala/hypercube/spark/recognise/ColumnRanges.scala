package hypercube.spark.recognise

import org.apache.spark.sql.catalyst.expressions._

/**
 * What filters say about single columns. A column that has a range is not null.
 *
 * @param residual those of the filters that the ranges do not replace
 */
private[spark] final case class ColumnRanges(ranges: Seq[(Attribute, ValueRange)], residual: Seq[Expression]) {
  def apply(column: Attribute): ValueRange = ranges.find(_._1.exprId == column.exprId).fold(ValueRange.Any)(_._2)
}

private[spark] object ColumnRanges {

  def of(filters: Seq[Expression]): ColumnRanges = {
    val residual = filters.filter(ValueRange.equalTo(_).isEmpty)
    val loose = residual.flatMap(Inequality.of).flatMap(_.limits)
    ColumnRanges(merged(filters.flatMap(ValueRange.equalTo) ++ loose), residual)
  }

  /** One range for each column. */
  def merged(limits: Seq[(Attribute, ValueRange)]): Seq[(Attribute, ValueRange)] =
    limits.map(_._1).distinctBy(_.exprId).map { column =>
      column -> limits.collect { case (other, range) if other.exprId == column.exprId => range }.reduce(_.and(_))
    }
}
