package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.IntegerLiteral
import org.apache.spark.sql.catalyst.plans.LeftExistence
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** A scan whose rows have been filtered and counted already. */
trait CountedScan extends LeafNode {
  def count: Long
}

/** Bounds the rows of a plan by those of the scans below it. */
private[spark] object RowBound {

  /** A compressed value of a file that has no count of its rows is taken to have so many bytes. */
  private val BytesPerValue = 2

  /**
   * @param known the rows of a part of the plan, where the caller can tell. The other parts are bounded by their inputs
   * @return None if an operator may multiply rows
   */
  def of(plan: LogicalPlan)(known: LogicalPlan => Option[Long]): Option[Long] = known(plan).orElse {
    def ofInput = of(plan.children.head)(known)
    plan match {
      case total: Aggregate if total.groupingExpressions.isEmpty => Some(1L)
      case GlobalLimit(IntegerLiteral(limit), _) => Some(limit.toLong)
      case _: Project | _: Filter | _: Aggregate | _: Window | _: Sort | Join(_, _, LeftExistence(_), _, _) => ofInput
      case union: Union =>
        union.children.foldLeft(Option(0L))((sum, branch) => sum.flatMap(rows => of(branch)(known).map(_ + rows)))
      case _ => None
    }
  }

  /** What a leaf says of its rows, before any filter. */
  def stated(plan: LogicalPlan): Option[Long] = plan match {
    case scan: CountedScan => Some(scan.count)
    case _: CubeJoin | _: Materialized => None
    case leaf: LeafNode =>
      TableSnapshot.of(leaf).map(_.rows).orElse(leaf.maxRows).orElse(statistics(leaf).flatMap(_.rowCount).map(_.toLong))
    case _ => None
  }

  /** As [[stated]], without a catalogue's statistics, which may be stale. */
  def certain(plan: LogicalPlan): Option[Long] = plan match {
    case _: CubeJoin | _: Materialized => None
    case leaf: LeafNode => TableSnapshot.of(leaf).map(_.rows).orElse(leaf.maxRows)
    case _ => None
  }

  /** What a leaf's size suggests, if it has at most so many bytes. */
  def guessed(plan: LogicalPlan, mostBytes: Long): Option[Long] = plan match {
    case leaf: LeafNode =>
      val bytes = statistics(leaf).map(_.sizeInBytes).filter(_ <= mostBytes.min(leaf.conf.defaultSizeInBytes - 1))
      bytes.map(_.toLong / BytesPerValue / leaf.output.size.max(1))
    case _ => None
  }

  /** Under its own tests, Spark refuses the statistics of a relation whose scan it has yet to fix. */
  private[spark] def statistics(leaf: LeafNode): Option[Statistics] = Option.unless(
    leaf.isInstanceOf[DataSourceV2Relation] && (sys.props.contains("spark.testing") || sys.env.contains(
      "SPARK_TESTING")))(leaf.stats)
}
