package hypercube.spark.foreign

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** A table that others keep and may change, as one query's analysis has found it. */
private trait ForeignTable {

  /** The table as the query spells it. That stays the same, whatever is written to the table. */
  def name: String

  /** The name without that of a view which holds the table. PySpark makes those up anew in each run. */
  def ownName: String = name

  /** Whatever else decides the rows that this query gets from one state of the table. */
  def reading: String = ""

  /**
   * The state in which the night reads the table under all of its names. Later builds must be able to read it.
   *
   * @param session runs the work of finding it
   */
  def pin(pins: StoredPins, session: SparkSession): JsonNode

  /** A relation that gives the rows of that state, or fails. */
  def open(state: JsonNode, session: SparkSession): LogicalPlan
}

/** A table whose format numbers its states. Its identity has the pin, and each of its names has a copy. */
private trait VersionedTable extends ForeignTable {

  /** The same under all names and paths of the table. A branch, a tag or a version has its own. */
  protected def identity: String

  protected def presentState: ObjectNode

  /** The copy keeps a name from passing to another table. The pins of two names can disagree if an earlier build made them. */
  override def pin(pins: StoredPins, session: SparkSession): JsonNode = {
    val own = pins.first(name)(pins.first(identity)(presentState))
    if (pins.first(identity)(own) != own)
      throw LostPin(s"The night has read the $name in another state under another name.")
    own
  }
}

private object ForeignTable {
  def of(relation: LogicalPlan): Option[ForeignTable] =
    IcebergTable.of(relation).orElse(DeltaTable.of(relation)).orElse(ParquetFolder.of(relation))
}
