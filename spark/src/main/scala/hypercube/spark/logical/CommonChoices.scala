package hypercube.spark.logical

import java.util.function.Predicate

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.expressions.{Alias, AttributeSet, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{GlobalLimit, LogicalPlan, Offset, Project}

/**
 * The choices that lie in several parts of a statement, each of which is computed by itself.
 *
 * @param parts no two are the same
 */
final class CommonChoices(
    statement: LogicalPlan,
    parts: java.util.Collection[LogicalPlan],
    isChoice: Predicate[LogicalPlan]) {
  private val partsWith: Map[Any, Int] = parts.asScala.toSeq
    .flatMap(_.collectWithSubqueries { case step if isChoice.test(step) => PlanEquivalence.key(step) }.distinct)
    .groupMapReduce(identity)(_ => 1)(_ + _)

  /** The places of the columns that any reader may want. */
  private lazy val wanted: Map[Any, Set[Int]] = (statement +: statement.subqueriesAll)
    .flatMap(NeededColumns.of)
    .collect { case (step, places) if isChoice.test(step) => PlanEquivalence.key(step) -> places }
    .groupMapReduce(_._1)(_._2)(_ ++ _)

  /** A step that may fail on a row that its readers would skip is left to them. No reader's filter passes a LIMIT. */
  def isToBeStored(step: LogicalPlan): Boolean =
    isChoice.test(step) && partsWith.getOrElse(PlanEquivalence.key(step), 0) > 1 && (step match {
      case _: GlobalLimit | _: Offset => true
      case _ => !new ReadersGuards(step).mayFailFor(wantedOf(step))
    })

  /** The step's rows, with NULL in the columns that nobody reads. */
  def rowsOf(step: LogicalPlan): LogicalPlan = {
    val read = wantedOf(step)
    Project(
      step.output.map(own => if (read.contains(own)) own else Alias(Literal(null, own.dataType), own.name)()),
      step)
  }

  private def wantedOf(step: LogicalPlan): AttributeSet =
    AttributeSet(wanted(PlanEquivalence.key(step)).toSeq.map(step.output))
}
