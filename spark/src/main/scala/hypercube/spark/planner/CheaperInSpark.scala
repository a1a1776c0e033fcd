package hypercube.spark.planner

import hypercube.spark.logical.{
  FallbackPolicy,
  FlattenedJoins,
  JoinInput,
  Materialized,
  PlanEquivalence,
  Repeatability,
  RowBound,
  TableSnapshot
}
import scala.annotation.tailrec

import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions.{Equality, Expression, PredicateHelper}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation, LogicalRelationWithTable}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * Leaves to Spark the blocks over a site's own tables that a round would only slow down. Those tables have no layout, so a round
 * must first scan and survey all their rows. Spark's joins need not: they prune partitions by a small table's keys, stop at a
 * LIMIT, and stream past a broadcast. A round repays its survey where Spark would shuffle two tables, or multiply rows.
 *
 * @param leastBytes a plan that reads no such table of this size keeps its blocks
 */
private[spark] final class CheaperInSpark(leastBytes: Long) {
  import CheaperInSpark._

  def tagJoinsOf(plan: LogicalPlan): Unit =
    if (plan.containsPattern(TreePattern.INNER_LIKE_JOIN) && leavesOf(plan).exists(isLargeTableOfSite)) visit(plan)

  private def isLargeTableOfSite(leaf: LogicalPlan): Boolean = PartialFunction.cond(leaf) {
    case _: LogicalRelation | _: DataSourceV2Relation | _: HiveTableRelation =>
      TableSnapshot.of(leaf).isEmpty && RowBound.statistics(leaf.asInstanceOf[LeafNode]).map(_.sizeInBytes).exists {
        bytes =>
          bytes >= leastBytes && (bytes < leaf.conf.defaultSizeInBytes || Repeatability.readsFiles(leaf))
      }
  }

  private def visit(plan: LogicalPlan): Unit = FlattenedJoins.blockAt(plan) match {
    case Some(joins) =>
      val pairs = pairsOf(plan)
      if (pairs.forall(hasAKeyOrOneRow) && !leavesOf(plan).exists(TableSnapshot.of(_).isDefined))
        for (why <- reasonFor(joins); join <- pairs) FallbackPolicy.leaveAsCheaper(join, why)
      joins.inputs.foreach(visit)
    case None => plan.children.foreach(visit)
  }
}

private[planner] object CheaperInSpark extends PredicateHelper {
  private val Broadcasts = "Spark can broadcast all its tables but one, and need not read all of that one first"
  private val Prunes = "Spark reads only those partitions of a table that another table's filter leaves keys for"
  private val ComparesGroups = "it sets groups of the same keys side by side, and Spark can reuse their shuffles"
  private val LooksUpGroups = "it looks up one group for each row that is left, and Spark learns the sizes as it goes"
  private val SharesSubquery = "several of its tables are filtered by one subquery, which Spark computes only once"

  private def reasonFor(joins: FlattenedJoins): Option[String] = {
    def inputsOf(value: Expression): Set[Int] =
      joins.inputs.indices.filter(at => value.references.exists(joins.inputs(at).outputSet.contains)).toSet
    val large = joins.inputs.indices.filterNot(at => isSmall(joins.inputs(at))).toSet
    val keys = joins.conditions.filter(PartialFunction.cond(_) { case Equality(left, right) =>
      inputsOf(left).size == 1 && inputsOf(right).size == 1
    })
    def prunes(key: Expression, other: Expression) = large(inputsOf(key).head) &&
      isPartitioning(key, joins.inputs(inputsOf(key).head)) && !large(inputsOf(other).head) && isSelective(
        joins.inputs(inputsOf(other).head))
    val variables = merged(keys.map(_.children.map(value => PlanEquivalence.key(value) -> inputsOf(value)).toSet))
      .map(_.flatMap(_._2))
    def meetsItself(inputs: Set[Int]) =
      inputs.toSeq.map(at => JoinInput.of(joins.inputs(at)).base).combinations(2).exists { pair =>
        pair.head.children.isEmpty && !pair.head
          .isInstanceOf[Materialized] && PlanEquivalence.holds(pair.head, pair.last)
      }
    def keysBetween(at: Int, other: Int) = keys.filter(inputsOf(_) == Set(at, other))
    def isLookup(at: Int) = isGrouped(joins.inputs(at)) && joins.inputs.indices.exists { other =>
      val compared = keysBetween(at, other).flatMap(_.children)
      PlanEquivalence.uniqueKeysAmong(joins.inputs(at), compared).nonEmpty
    }
    def hasShrunk(at: Int) = isGrouped(joins.inputs(at)) ||
      joins.inputs.indices.exists(by => !large(by) && isSelective(joins.inputs(by)) && keysBetween(at, by).nonEmpty)
    val isCyclic = hasACycle(variables.toSet)
    lazy val streamed = large.filterNot(isLookup)
    def comparesGroups = large.forall(at => isGrouped(joins.inputs(at))) &&
      keys.filter(inputsOf(_).subsetOf(large)).forall(equatesNamesakes)
    if (variables.exists(inputs => meetsItself(if (isCyclic) inputs else inputs & large))) None
    else if (large.size <= 1) Some(Broadcasts)
    else if (isCyclic) None
    else if (comparesGroups) Some(ComparesGroups)
    else if (streamed.size <= 1 && streamed.forall(hasShrunk)) Some(LooksUpGroups)
    else if (shareALargeSubquery(large.toSeq.map(joins.inputs))) Some(SharesSubquery)
    else Option.when(keys.flatMap(_.children.permutations).exists(pair => prunes(pair.head, pair.last)))(Prunes)
  }

  /** Spark copies a test such as `key IN (SELECT ...)` to each table that has the key. */
  private def shareALargeSubquery(inputs: Seq[LogicalPlan]): Boolean = {
    val lists = inputs.flatMap(_.flatMap(_.subqueries).filterNot(isSmall).map(PlanEquivalence.key).distinct)
    lists.distinct.size < lists.size
  }

  private def isGrouped(input: LogicalPlan): Boolean = input match {
    case _: Aggregate => true
    case _: Project | _: Filter | _: Window | _: Union => input.children.forall(isGrouped)
    case _ => false
  }

  /** The hops of a chain equate different columns, such as one's payee and the next one's payer. */
  private def equatesNamesakes(key: Expression): Boolean = key.references.map(_.name).toSet.size == 1

  private def isPartitioning(key: Expression, input: LogicalPlan): Boolean =
    input.conf.dynamicPartitionPruningEnabled && findExpressionAndTrackLineageDown(key, input).exists {
      case (value, table) => value.references.map(_.name).forall(partitionColumnsOf(table).contains)
    }

  private def partitionColumnsOf(table: LogicalPlan): Seq[String] = table match {
    case LogicalRelationWithTable(files: HadoopFsRelation, _) => files.partitionSchema.map(_.name)
    case hive: HiveTableRelation => hive.partitionCols.map(_.name)
    // A few keys are enough to reach every bucket.
    case other: DataSourceV2Relation =>
      other.table.partitioning.toSeq.filter(_.name != "bucket").flatMap(_.references).map(_.fieldNames.head)
    case _ => Nil
  }

  private def isSelective(input: LogicalPlan): Boolean =
    input.exists(PartialFunction.cond(_) { case Filter(condition, _) => isLikelySelective(condition) })

  private def leavesOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries {
    case Materialized(_, shared) => leavesOf(shared.plan)
    case leaf: LeafNode => Seq(leaf)
  }.flatten

  private def pairsOf(plan: LogicalPlan): Seq[Join] =
    if (!FlattenedJoins.startAt(plan)) Nil
    else Seq(plan).collect { case join: Join => join } ++ plan.children.flatMap(pairsOf)

  private def hasAKeyOrOneRow(join: Join): Boolean =
    ExtractEquiJoinKeys.unapply(join).isDefined || join.children.exists(_.maxRows.exists(_ <= 1))

  private def isSmall(input: LogicalPlan): Boolean = input.maxRows.exists(_ <= 1) ||
    input.collect { case leaf: LeafNode => leaf }.forall(RowBound.statistics(_).isDefined) &&
    input.stats.sizeInBytes <= input.conf.autoBroadcastJoinThreshold

  private def merged[T](sets: Seq[Set[T]]): Seq[Set[T]] = sets.foldLeft(Seq.empty[Set[T]]) { (classes, next) =>
    val (touched, apart) = classes.partition(_.exists(next))
    apart :+ touched.foldLeft(next)(_ ++ _)
  }

  /** The GYO reduction, over the inputs that each variable is in. */
  @tailrec private def hasACycle(variables: Set[Set[Int]]): Boolean = {
    val shared = variables.map(_.filter(input => variables.count(_(input)) > 1)).filter(_.size > 1)
    val left = shared.filterNot(inputs => shared.exists(other => other != inputs && inputs.subsetOf(other)))
    left.nonEmpty && (left == variables || hasACycle(left))
  }
}
