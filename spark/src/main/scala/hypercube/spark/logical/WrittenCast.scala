package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Cast, Expression}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/** Tells a cast that the user has asked for from one that Spark has added. Only a tag does, and Spark's equality ignores tags. */
private[spark] object WrittenCast {
  private val Mark: TreeNodeTag[Unit] = TreeNodeTag("hypercube.writtenCast")

  def is(cast: Cast): Boolean =
    Seq(Cast.USER_SPECIFIED_CAST, Cast.BY_TABLE_INSERTION, Mark).exists(cast.getTagValue(_).isDefined)

  /** @param cast a cast, or a call that will become one */
  def marked[T <: Expression](cast: T): T = {
    cast.setTagValue(Mark, ())
    cast
  }
}
