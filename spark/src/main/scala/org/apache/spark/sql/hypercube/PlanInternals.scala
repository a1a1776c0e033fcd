package org.apache.spark.sql.hypercube

import _root_.hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.SparkEnv
import org.apache.spark.rdd.{CheckpointRDD, DeterministicLevel, EmptyRDD, ParallelCollectionRDD, RDD}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern.{LIMIT, OFFSET}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.{DataFrame, Dataset, SparkSession}
import org.apache.spark.sql.connector.catalog.Table
import org.apache.spark.sql.connector.write.RowLevelOperationTable
import org.apache.spark.sql.execution.adaptive.BroadcastQueryStageExec
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.FileScanRDD
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.{QueryExecution, SparkPlan}
import org.apache.spark.sql.types.{ObjectType, StructField}
import org.apache.spark.storage.BroadcastBlockId

object PlanInternals {
  def idOf(session: SparkSession): String = session.sessionUUID

  /**
   * Hands a part of an analysed query back to Spark, to be optimised and planned by itself. A LIMIT must not come to lie
   * at its top, where Spark keeps the order of the sort below only for rows that are collected.
   */
  def resume(session: SparkSession, part: LogicalPlan): QueryExecution = {
    val aligned = withAlignedExists(notCollected(part))
    aligned.setAnalyzed()
    new PartExecution(session, aligned)
  }

  /** Whether this thread is planning a part of a query by [[resume]] or [[physical]], and not a user's statement. */
  def isPlanningAPart: Boolean = planningAPart.get

  private val planningAPart = ThreadLocal.withInitial[Boolean](() => false)

  private class PartExecution(session: SparkSession, part: LogicalPlan)
      extends QueryExecution(session, part, refreshPhaseEnabled = false) {
    override def sparkPlan: SparkPlan = asAPart(super.sparkPlan)

    override def executedPlan: SparkPlan = asAPart(super.executedPlan)

    private def asAPart(planning: => SparkPlan): SparkPlan = {
      val outer = planningAPart.get
      planningAPart.set(true)
      try planning
      finally planningAPart.set(outer)
    }
  }

  /**
   * As [[resume]], for a plan that has been optimised to the end.
   *
   * @param isCollected whether it is a whole query, whose rows are taken as Spark would take them
   */
  def physical(session: SparkSession, optimised: LogicalPlan, isCollected: Boolean = false): SparkPlan = {
    val plan = if (isCollected) optimised else notCollected(optimised)
    plan.setAnalyzed()
    new PartExecution(session, plan) {
      override def optimizedPlan: LogicalPlan = plan
    }.executedPlan
  }

  /** A session with the same settings, catalogs and views, which can be changed apart from this one. */
  def copyOf(session: SparkSession): SparkSession = session.cloneSession()

  /** The text of a function's parameter's default. */
  def defaultOf(parameter: StructField): Option[String] = parameter.getDefault()

  /** The catalog's table, also where Spark has wrapped it for a DELETE, UPDATE or MERGE. */
  def tableOf(relation: DataSourceV2Relation): Table = unwrapped(relation.table)

  def unwrapped(table: Table): Table = table match {
    case changed: RowLevelOperationTable => changed.table
    case _ => table
  }

  /** The same query, analysed and with none of the later plans. */
  def anew(query: QueryExecution): DataFrame =
    Dataset.ofRows(query.sparkSession, query.analyzed)

  /** The values under the names and ids of these columns. Spark refuses an alias that has the id of its own child. */
  def asColumns(values: Seq[Expression], columns: Seq[Attribute]): Seq[NamedExpression] = values.zip(columns).map {
    case (same: Attribute, column) if same.exprId == column.exprId => same
    case (value, column) => Alias(value, column.name)(column.exprId)
  }

  /** Whether a partition that is computed again may give its rows in another order. */
  def isUnordered(rdd: RDD[_]): Boolean = rdd.outputDeterministicLevel != DeterministicLevel.DETERMINATE

  /** Whether all its rows come from collections, files and checkpoints. */
  def readsFixedData(rdd: RDD[_]): Boolean = rdd match {
    case _: ParallelCollectionRDD[_] | _: FileScanRDD | _: CheckpointRDD[_] | _: EmptyRDD[_] => true
    case _: ReplicatedRdd[_] => true
    case _ => rdd.dependencies.nonEmpty && rdd.dependencies.forall(parent => readsFixedData(parent.rdd))
  }

  /** The size of one copy of a broadcast that has been made, as it travels: serialised and compressed. */
  def sentBytes(stage: BroadcastQueryStageExec): Long = sentBytes(stage.broadcast.relationFuture.get().id)

  /** The same for the broadcast that has this number. */
  def sentBytes(id: Long): Long = {
    Iterator
      .from(0)
      .map(piece => SparkEnv.get.blockManager.getStatus(BroadcastBlockId(id, s"piece$piece")))
      .takeWhile(_.isDefined)
      .flatten
      .map(status => status.memSize.max(status.diskSize))
      .sum
  }

  private def notCollected(part: LogicalPlan): LogicalPlan =
    if (part.containsAnyPattern(LIMIT, OFFSET)) OptimizerBarrier(part) else part

  /**
   * Spark keeps only those columns of an EXISTS that equal a column of its join condition in every detail. A first
   * optimisation may change details such as the qualifier, and the second would then drop a column that is needed.
   */
  private def withAlignedExists(part: LogicalPlan): LogicalPlan =
    part.transformAllExpressions { case exists: Exists =>
      val current = AttributeMap(exists.plan.output.map(column => column -> column))
      exists.copy(joinCond = exists.joinCond.map(_.transform { case column: Attribute =>
        current.getOrElse(column, column)
      }))
    }

  /** Whether the part belongs to a correlated subquery, and refers to the row that the subquery is run for. */
  def readsOuterRows(part: LogicalPlan): Boolean =
    part.exists(_.expressions.exists(_.exists(_.isInstanceOf[OuterReference])))

  /**
   * Spark renumbers each query's WITH definitions from 0, and takes a new number for an old one if a nested WITH meets
   * both. A JVM's first queries could then read the wrong definition, so the old numbers start far above the new.
   */
  def avoidCteIdClashes(): Unit = CTERelationDef.curId.accumulateAndGet(1L << 32, math.max)

  /** Whether Spark will read the whole of this part from its cache. */
  def isCached(session: SparkSession, part: LogicalPlan, asker: Rule[LogicalPlan]): Boolean = {
    val cache = session.sharedState.cacheManager
    // The cache knows a plan as the last normalisation rule has left it.
    def laterRules = session.sessionState.planNormalizationRules.dropWhile(_.ruleName != asker.ruleName).drop(1)
    def normalised = laterRules.foldLeft(part)((plan, rule) => rule(plan))
    !cache.isEmpty && cache.useCachedData(normalised).isInstanceOf[InMemoryRelation]
  }

  /** New instances of the pre-CBO rules that the session's extensions have added to Spark's own, in their order. */
  def injectedPreCboRules(session: SparkSession): Seq[Rule[LogicalPlan]] = session.extensions.buildPreCBORules(session)

  /** The objects that pass between the steps of a typed Dataset cannot be stored as rows. */
  def holdsNoJvmObjects(part: LogicalPlan): Boolean = !part.output.exists(_.dataType.isInstanceOf[ObjectType])

  /** Whether the part can be computed by itself, and its rows stored. */
  def isStorable(part: LogicalPlan): Boolean = holdsNoJvmObjects(part) && isSelfContained(part)

  /** Whether `Dataset.observe` collects metrics in the part. Spark looks for them only in the query's own plan. */
  def isObserved(part: LogicalPlan): Boolean = part.exists(_.isInstanceOf[CollectMetrics])

  /** Whether the part can be resumed: it has no tie to an outer row, a WITH, a recursion or an observer outside it. */
  def isSelfContained(part: LogicalPlan): Boolean =
    !readsOuterRows(part) && !isObserved(part) && !part.exists(_.isInstanceOf[DomainJoin]) && {
      val nodes = part.collectWithSubqueries { case node => node }
      val defined = nodes.collect {
        case loop: UnionLoop => loop.id
        case definition: CTERelationDef => definition.id
      }
      nodes.forall {
        case reference: CTERelationRef => defined.contains(reference.cteId)
        case step: UnionLoopRef => defined.contains(step.loopId)
        case _ => true
      }
    }
}
