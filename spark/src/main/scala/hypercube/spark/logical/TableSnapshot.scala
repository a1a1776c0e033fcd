package hypercube.spark.logical

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.connector.catalog.Table
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.{StructField, StructType}
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * A table that never changes, and so can be laid out. It says so by two properties: `hypercube.snapshot`, a text that
 * only tables of the same rows have, and `hypercube.rows`. Its scans may skip rows and columns, but must leave all
 * filters, limits and aggregates for Spark to apply.
 *
 * Rows that a query computes and stores are such a table too, for that query. Their number is a guess until then.
 *
 * @param columns the table's own, and last its [[RowOrigins]] if it has them
 * @param relation reads exactly these rows, whichever query plans it. None for computed rows
 */
final case class TableSnapshot(id: String, rows: Long)(
    val columns: Seq[Attribute],
    val relation: Option[DataSourceV2Relation]) {
  def isComputed: Boolean = relation.isEmpty

  def name: String = relation.fold("computed rows")(own => own.identifier.fold(own.name)(_.name))

  /** Its name, with its columns' names and types. */
  def shape: String = name + StructType(columns.map(column => StructField(column.name, column.dataType))).json

  /** The place among [[columns]] of a column that a scan gives whole. */
  def ordinalOf(column: Attribute): Option[Int] =
    Some(columns.indexWhere(own => own.name == column.name && own.dataType == column.dataType)).filter(_ >= 0)
}

object TableSnapshot {
  private val Rows: String = "hypercube.rows"

  /** The option of a relation that keeps its table. A store gives any other relation the table of its query's version. */
  val Bound: String = "hypercube.bound-to"

  /** The rows of a table that tells them. One that a statement is changing does, although it is no snapshot. */
  def statedRows(plan: LogicalPlan): Option[Long] = plan match {
    case scan: DataSourceV2ScanRelation => statedRows(scan.relation)
    case relation: DataSourceV2Relation => statedRows(relation.table)
    case _ => None
  }

  def statedRows(table: Table): Option[Long] = Option(PlanInternals.unwrapped(table).properties.get(Rows)).map(_.toLong)

  def of(plan: LogicalPlan): Option[TableSnapshot] = plan match {
    case scan: DataSourceV2ScanRelation => of(scan.relation)
    case relation: DataSourceV2Relation =>
      val properties = relation.table.properties
      lazy val origins = RowOrigins.exposedBy(relation)
      for {
        id <- Option(properties.get("hypercube.snapshot"))
        rows <- Option(properties.get(Rows))
        columns = relation.table.columns.toSeq.flatMap(own => relation.output.find(_.name == own.name))
        if columns.size == relation.table.columns.length
      } yield TableSnapshot(id, rows.toLong)(
        columns ++ origins.map(_._2),
        Some(bound(origins.fold(relation)(_._1), id)))
    case _ => None
  }

  /** Layouts and statistics are kept by the id, and outlive the query that first read the relation. */
  private def bound(relation: DataSourceV2Relation, id: String): DataSourceV2Relation =
    if (relation.options.containsKey(Bound)) relation
    else {
      val options = relation.options.asCaseSensitiveMap.asScala.toMap + (Bound -> id)
      relation.copy(options = new CaseInsensitiveStringMap(options.asJava))
    }
}
