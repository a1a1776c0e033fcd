package hypercube.spark.graph

import hypercube.core.layout.Fanout.product
import hypercube.spark.logical.GraphRounds
import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Filter, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule

/** Which way a search follows a transfer. */
private[graph] sealed abstract class Direction(val hopsPerTransfer: Int) extends Product with Serializable

private[graph] object Direction {
  case object Forward extends Direction(1)
  case object Backward extends Direction(1)
  case object Both extends Direction(2)
}

/** What is asked of a graph. */
private[graph] sealed trait Question extends Product with Serializable

private[graph] object Question {

  /** Gives a start, an account, a length and whether the account is a hub. */
  final case class Reach(maxLength: Int) extends Question

  /** Gives a length, the accounts, whether the last is a hub, and the hops if the transfers are given. */
  final case class ShortestPaths(maxLength: Int) extends Question

  /** Gives an account, its component and whether it is a hub. */
  case object Components extends Question
}

/**
 * A question about the graph that a table of transfers spans. Its accounts are all BIGINT, or all STRING. A transfer
 * that lacks one is left out.
 *
 * @param transfer the whole row, for the hops of a path
 * @param children the transfers; for a search also its starts, and perhaps its targets. Each of those has one column
 */
private[graph] final case class GraphQuestion(
    question: Question,
    direction: Direction,
    maxFanout: Option[Long],
    src: Attribute,
    dst: Attribute,
    time: Option[Attribute],
    transfer: Option[Attribute],
    ends: Seq[Attribute],
    output: Seq[Attribute],
    children: Seq[LogicalPlan])
    extends GraphRounds
    with MultiInstanceRelation {
  override def producedAttributes: AttributeSet = outputSet

  override def newInstance(): LogicalPlan = copy(output = output.map(_.newInstance()))

  override def mostRounds: Int = question match {
    case Question.Reach(length) => 2 + length
    case Question.ShortestPaths(length) => 1 + 2 * length
    case Question.Components => Components.MostMerges + maxFanout.size
  }

  /**
   * A search passes at most twice the hops through the driver, and may then shuffle them. It takes each at most once for each
   * start, and a path is traced back one account at a time.
   */
  override def mostMovedRows(inputRows: Seq[Double]): Double = {
    val hops = direction.hopsPerTransfer * inputRows.head
    def searching = 3 * hops + inputRows.tail.sum + product(startsAmong(inputRows), hops)
    question match {
      case Question.Reach(_) => searching
      case Question.ShortestPaths(length) => searching + (length - 1) * mostRows(inputRows)
      case Question.Components => (Components.MostMerges + maxFanout.size) * hops
    }
  }

  /**
   * A round reads the transfers, and again to find hubs, and one round may be begun twice. They are also read for the hops to
   * the targets, and for their shuffle. A level is read by the rounds after it, and for the answer.
   */
  override def mostRereadRows(inputRows: Seq[Double]): Double = {
    val hops = direction.hopsPerTransfer * inputRows.head
    def searching(length: Int) =
      ((length + 1) * (1 + maxFanout.size) + 2) * hops + (length + 1) * product(startsAmong(inputRows), hops)
    question match {
      case Question.Reach(length) => searching(length)
      case Question.ShortestPaths(length) => searching(length)
      case Question.Components => (1 + maxFanout.fold(0)(_ => 3)) * hops
    }
  }

  override def mostRows(inputRows: Seq[Double]): Double = {
    val hops = direction.hopsPerTransfer * inputRows.head
    if (question == Question.Components) hops
    else product(startsAmong(inputRows), inputRows.lift(2).filter(_ => maxFanout.isEmpty).fold(hops)(hops.min))
  }

  private def startsAmong(inputRows: Seq[Double]): Double = inputRows(1).min(Rounds.MostListed.toDouble)

  override protected def withNewChildrenInternal(others: IndexedSeq[LogicalPlan]): LogicalPlan = copy(children = others)
}

/** Keeps whole transfers out of the shuffles of a search whose hops nobody reads. */
private[graph] object DropUnreadHops extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformDown { case reader @ (_: Project | _: Aggregate) =>
    reader.mapChildren(pruned(_, reader.references))
  }

  private def pruned(plan: LogicalPlan, read: AttributeSet): LogicalPlan = plan match {
    case search: GraphQuestion if search.transfer.nonEmpty && !read.contains(search.output.last) =>
      search.copy(transfer = None, output = search.output.init)
    case filter @ Filter(_, _: GraphQuestion) => filter.mapChildren(pruned(_, read ++ filter.references))
    case _ => plan
  }
}
