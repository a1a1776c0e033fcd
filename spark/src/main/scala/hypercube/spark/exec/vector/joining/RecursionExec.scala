package hypercube.spark.exec.vector.joining

import hypercube.spark.ledger.{ChargedRdd, QueryListener}
import hypercube.spark.logical.CountedScan
import hypercube.spark.runtime.columnar.{BatchRows, BatchSourceExec}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Literal}
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LocalLimit, LogicalPlan, Statistics, UnionLoop, UnionLoopRef}
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.SparkException

/**
 * A recursive CTE whose rows are few enough for the driver to hold, as Spark's limit on them says. Each level is one plan
 * of vector operators over the rows of the last. It ends with the same errors as Spark's own loop, which optimises each
 * level's plan again, shuffles its rows, and computes them twice if they are few.
 *
 * @param query gives the listener of the query that the calling thread works for
 */
final case class RecursionExec(output: Seq[Attribute], @transient loop: UnionLoop)(
    @transient private val query: () => QueryListener)
    extends LeafExecNode
    with BatchSourceExec {
  override def innerChildren: Seq[QueryPlan[_]] = loop.children

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(query)

  override protected def doExecute(): RDD[InternalRow] = found.rows(sparkContext, output)

  @transient private lazy val found: PackedBatches = {
    val rowLimit = conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)
    val levelLimit = loop.maxDepth.getOrElse(conf.getConf(SQLConf.CTE_RECURSION_LEVEL_LIMIT))
    var (all, last, level) = (PackedBatches.Empty, run(loop.anchor, rowLimit), 1)
    while (last.count > 0) {
      if (levelLimit != -1 && level > levelLimit) throw exceeded("LEVEL", "levelLimit", levelLimit)
      all = all ++ last
      if (all.count >= rowLimit) throw exceeded("ROW", "rowLimit", rowLimit)
      val step = loop.recursion.transform {
        case ref: UnionLoopRef if ref.loopId == loop.id => LastLevel(ref.output, last)
      }
      last = run(step, rowLimit - all.count.toInt)
      level += 1
    }
    all
  }

  /** A level that has more rows than are allowed is only counted. */
  private def run(term: LogicalPlan, allowedRows: Int): PackedBatches = {
    val plan = PlanInternals.physical(session, LocalLimit(Literal(allowedRows.max(1)), term))
    val types = term.output.map(_.dataType)
    query().awaitEstimate(session)
    val batches = ChargedRdd.of(query().ledger, BatchRows.batchesOf(plan.execute(), types), 1)(_.size)
    val rows = PackedBatches.collect(batches, types, allowedRows.toLong)
    query().moved(rows.count)
    rows
  }

  private def exceeded(kind: String, name: String, limit: Int) =
    new SparkException(s"RECURSION_${kind}_LIMIT_EXCEEDED", Map(name -> limit.toString), cause = null)
}

/** The rows that a recursion has found at its last level. */
final case class LastLevel(output: Seq[Attribute], rows: PackedBatches) extends CountedScan {
  override def count: Long = rows.count

  override def computeStats(): Statistics =
    Statistics(count * (output.map(_.dataType.defaultSize).sum + 1), Some(count))
}

final case class LastLevelExec(output: Seq[Attribute], @transient rows: PackedBatches)
    extends LeafExecNode
    with BatchSourceExec {
  override protected def doExecute(): RDD[InternalRow] = rows.rows(sparkContext, output)
}
