package org.apache.spark.sql.hypercube

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.optimizer.{InsertMapSortInRepartitionExpressions, NormalizeFloatingNumbers}
import org.apache.spark.sql.catalyst.plans.logical.{OneRowRelation, RepartitionByExpression}
import org.apache.spark.sql.types.DataType

object ExpressionInternals {

  /** The value with 0.0 for each -0.0 in it, and one pattern of bits for every NaN. */
  def withNormalFloats(value: Expression): Expression = NormalizeFloatingNumbers.normalize(value)

  /** The value with the entries of each map in it sorted by key. Spark offers that only as a rule on plans. */
  def withSortedMaps(value: Expression): Expression =
    InsertMapSortInRepartitionExpressions(RepartitionByExpression(Seq(value), OneRowRelation(), None)).expressions.head

  /** The type in which every element, field and map value may be NULL. */
  def withNullableParts(dataType: DataType): DataType = dataType.asNullable
}
