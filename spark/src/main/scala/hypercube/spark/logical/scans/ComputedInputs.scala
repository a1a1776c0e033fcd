package hypercube.spark.logical.scans

import hypercube.spark.logical.{CubeJoin, Materialized, SharedSubplan, TableSnapshot, UnsharedChoices}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{GlobalLimit, LeafNode, LogicalPlan, Project}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Finds the inputs of one plan's joins that no reduction can see into, and that may be stored and laid out as tables: what
 * is stored anyway, and what is known to be small, such as a LIMIT, a list of VALUES or a little file.
 */
private final class ComputedInputs(session: SparkSession) {
  import ComputedInputs._

  /**
   * A scan of the part's stored rows. Its columns are named by their place, since two may have had one name.
   *
   * @param columns those of the part's that are read
   */
  def scan(number: Int, part: LogicalPlan, columns: Seq[Attribute]): Option[NumberedScan] =
    stored(part, columns).map { case Materialized(output, shared) =>
      val named = output.zipWithIndex.map { case (column, at) => column.withName(s"_$at") }
      val table = TableSnapshot(shared.id, part.maxRows.getOrElse(GuessedRows))(named, None)
      val written = if (part.children.isEmpty) part else Materialized(output, shared)
      NumberedScan(number, columns.flatMap(column => named.find(_.exprId == column.exprId)))(
        table,
        written,
        Some(shared))
    }

  private def stored(part: LogicalPlan, columns: Seq[Attribute]): Option[Materialized] = part match {
    case reader: Materialized => Some(reader)
    case _: CubeJoin => None
    case limit: GlobalLimit if UnsharedChoices.holdBack(limit) => None
    case limit: GlobalLimit
        if limit.maxRows.exists(_ <= MostRows) && limit.deterministic && PlanInternals.isStorable(limit) =>
      Some(Materialized(limit.output, new SharedSubplan(session, limit)))
    case leaf: LeafNode if PlanInternals.isStorable(leaf) && isSmall(leaf) =>
      Some(Materialized(columns, new SharedSubplan(session, Project(columns, leaf))))
    case _ => None
  }
}

private object ComputedInputs {
  private val MostRows = 1000000L
  private val MostBytes = 16L << 20
  private val GuessedRows = 100000L

  /** A source may not be asked for its size before Spark has planned its scan. */
  private def isSmall(leaf: LeafNode): Boolean =
    !leaf.isInstanceOf[DataSourceV2Relation] && TableSnapshot.of(leaf).isEmpty && leaf.stats.sizeInBytes <= MostBytes
}
