package hypercube.spark.foreign

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession

/** A table that others keep and may change, as one query's analysis has found it. */
private trait ForeignTable {

  /** The same for every query that means this table, whatever is written to it in between. */
  def name: String

  /** The name of another pin that describes the same state at present. This table's pin begins as a copy of it. */
  def equalPin: Option[String] = None

  /** Whatever else decides the rows that this query gets from one state of the table. */
  def reading: String = ""

  /** What the reader asked for, where the relation's root paths do not tell it. */
  def request: Option[String] = None

  /** Writes down the table's present state. Later builds must be able to read it. */
  def describe(state: ObjectNode): Unit

  /** A relation that gives the rows of that state, or fails. */
  def open(state: JsonNode, session: SparkSession): LogicalPlan
}

private object ForeignTable {
  def of(relation: LogicalPlan): Option[ForeignTable] =
    IcebergTable.of(relation).orElse(DeltaTable.of(relation)).orElse(ParquetFolder.of(relation))
}
