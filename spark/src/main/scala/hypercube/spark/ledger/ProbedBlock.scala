package hypercube.spark.ledger

import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport}
import hypercube.spark.logical.MultiJoin
import hypercube.spark.planner.RowSpread
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** A block that runs as probes, as its query's report tells of it. Its exchanges and copies count their own rows. */
private[spark] object ProbedBlock {

  /** @param inputs the block's, over survivors */
  def progress(block: MultiJoin, inputs: Seq[LogicalPlan], executors: Int): JoinProgress = {
    val spread = new RowSpread
    val atoms = block.query.atoms.asScala.zip(inputs).map { case (atom, input) =>
      new JoinEstimate.AtomEstimate(atom.name, java.util.List.of(), spread.likelyRows(input).toLong, 0)
    }
    val note = "There is no grid: the largest input probes the others. The rows that move for that count as other rows."
    val (shares, notes) = (java.util.Map.of[String, Integer](), java.util.List.of(note))
    val progress = new JoinProgress(block.round)
    progress.estimated(new JoinEstimate(executors, executors, shares, atoms.asJava, 0, 0, 0, 0, 0, notes), Some(NoRows))
    progress
  }

  private object NoRows extends JoinLedger {
    override def progress: Double = 0

    override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport =
      new JoinReport(workers, round, 0, 0, java.util.List.of(), java.util.List.of(), phaseMillis, java.util.List.of())
  }
}
