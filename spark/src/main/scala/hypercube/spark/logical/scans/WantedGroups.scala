package hypercube.spark.logical.scans

import scala.collection.mutable

import hypercube.core.tile.RangeFilter
import hypercube.spark.logical.FlattenedJoins.conjuncts
import hypercube.spark.logical.{OptimizerBarrier, PlanEquivalence, SharedSubplan, TableRead}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.expressions.IsNotNull
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession

/**
 * The opened plan of a stage, of which only those groups must come out right that some reader can need. The readers'
 * scans are in no child, since they only serve as witnesses, and nothing is read from them.
 */
final case class WantedGroups(child: LogicalPlan)(val stage: SharedSubplan, val readers: StageReaders)
    extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(stage, readers)

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = WantedGroups(other)(stage, readers)
}

/**
 * The opened plans of a query.
 *
 * @param stages those that its joins read, each before the stages that it reads
 * @param hidden the stages that also have a reader which no reduction sees, as in a scalar subquery
 */
final class StageReaders(
    val query: LogicalPlan,
    val stages: Seq[(SharedSubplan, LogicalPlan)],
    val hidden: Set[SharedSubplan])

object WantedGroups {

  /** A table that has one row for so many of a stage's input is taken to have only some of its keys. */
  private val RowsBesideAList = 50

  /** Grouping a row costs as much as so many visits of a semi-join. */
  private val VisitsWorthGrouping = 2.0

  /**
   * The stage's opened plan, under a [[WantedGroups]] if its readers can thin it.
   *
   * @param query the opened plan of the outermost query that reads the stage
   */
  def of(session: SparkSession, stage: SharedSubplan, query: LogicalPlan): LogicalPlan = {
    val plans = mutable.LinkedHashMap.empty[SharedSubplan, LogicalPlan]
    def visit(opened: LogicalPlan): Unit = for (read <- joinedStages(opened) if !plans.contains(read)) {
      val own = OpenedPlan.of(session, read.optimised)
      visit(own)
      plans(read) = own
    }
    visit(query)
    val hidden = (query +: plans.values.toSeq).flatMap(hiddenStages).toSet
    plans.get(stage).fold(OpenedPlan.of(session, stage.optimised)) { own =>
      val wanted = WantedGroups(own)(stage, new StageReaders(query, plans.toSeq.reverse, hidden))
      val rules = new WitnessRules(wanted, PossibleErrors.ofSmallValues)
      def passesOnlyKeys = groupingOf(own).exists(isOverAnAggregate)
      def mayPay = !passesOnlyKeys || hasSelectiveWitness(new ScanGraphBuilder(rules, Map.empty).result)
      if (rules.stageLookups.nonEmpty && mayPay) wanted else own
    }
  }

  /** A HAVING is taken to leave few groups, so that an unwanted row costs only its grouping. */
  private[scans] def worthOfARow(opened: LogicalPlan): Double = opened match {
    case Filter(condition, _: Aggregate) if !conjuncts(condition).forall(_.isInstanceOf[IsNotNull]) =>
      VisitsWorthGrouping
    case _: Project | _: Filter | _: OptimizerBarrier => worthOfARow(opened.children.head)
    case _ => Double.PositiveInfinity
  }

  private def isOverAnAggregate(grouping: UnaryNode): Boolean =
    grouping.isInstanceOf[Aggregate] || groupingOf(grouping.child).exists(isOverAnAggregate)

  /** Without a filter or a short list to start from, the witnesses' semi-joins cost more than all the groups do. */
  private def hasSelectiveWitness(graph: ScanGraph): Boolean = {
    def filtersOf(read: TableRead): Set[Any] =
      read.ranges.filterNot(range => range == RangeFilter.notNull(range.column)).toSet[Any] ++
        read.predicates.filterNot(_.isInstanceOf[IsNotNull]).map(PlanEquivalence.key)
    val (inputs, witnesses) = graph.atoms.partitionMap(atom => Either.cond(!atom.isRead, atom.read, atom.read))
    witnesses.exists { witness =>
      val same = inputs.filter(_.table == witness.table)
      def isAList = witness.table.isComputed || inputs.exists(_.table.rows > RowsBesideAList * witness.table.rows)
      !filtersOf(witness).subsetOf(same.flatMap(filtersOf).toSet) || same.isEmpty && isAList
    }
  }

  /** The aggregate or the window that makes a stage's rows, if only filters and projections come after it. */
  private[scans] def groupingOf(opened: LogicalPlan): Option[UnaryNode] = opened match {
    case _ if !opened.expressions.forall(_.deterministic) => None
    case _: Project | _: Filter | _: OptimizerBarrier => groupingOf(opened.children.head)
    case aggregate: Aggregate => Some(aggregate)
    case window: Window => Some(window)
    case _ => None
  }

  private def joinedStages(opened: LogicalPlan): Seq[SharedSubplan] = OpenedPlan.scansOf(opened).flatMap(_.computed)

  private def hiddenStages(opened: LogicalPlan): Seq[SharedSubplan] =
    SharedSubplan.allIn(opened) ++ opened.collect { case block: OpenBlock => block }.flatMap { block =>
      (block.inputs.flatMap(_.flatMap(_.expressions)) ++ block.joins.conditions).flatMap(SharedSubplan.allIn)
    }
}
