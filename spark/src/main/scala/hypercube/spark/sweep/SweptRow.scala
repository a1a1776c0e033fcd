package hypercube.spark.sweep

import java.util.Optional

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.expressions.Literal

/**
 * The parameters for which a sweep is analysing its query, for a table function whose rows depend on them.
 *
 * @param table the text of the sweep's table of parameters
 * @param constants lacks the parameters that the sweep is trying to make columns
 * @param isRepeated whether several rows of the table have these constants
 */
final class SweptRow private[sweep] (
    val table: String,
    parameters: Seq[String],
    constants: Map[String, Literal],
    isRepeated: Boolean) {

  def names: java.util.List[String] = parameters.asJava

  /** Where this fails for a column, the sweep tries again with a copy of the query for each value. */
  def valueOf(name: String): Literal =
    if (constants.size < parameters.size) Sweep.refuse(s"$name must be a constant")
    else if (isRepeated) Sweep.refuse("it reads another query's result, and has a row of parameters twice. Remove one")
    else constants(name)

  private[sweep] def during[T](analysis: => T): T = {
    val outer = SweptRow.Current.get
    SweptRow.Current.set(this)
    try analysis
    finally SweptRow.Current.set(outer)
  }
}

object SweptRow {
  private val Current = new ThreadLocal[SweptRow]

  def current: Optional[SweptRow] = Optional.ofNullable(Current.get)
}
