package hypercube.spark.planner.rules

import hypercube.spark.logical.{
  CubeJoin,
  DeferredColumns,
  FlattenedJoins,
  Materialized,
  OptimizerBarrier,
  PlanEquivalence,
  ReadersGuards,
  SharedSubplan,
  SubplanCopy
}
import hypercube.spark.logical.Repeatability.makesAChoice
import hypercube.spark.planner.rules.MarkCopiedSubplans.{markingChoices, normalised, unmarking}
import hypercube.spark.runtime.HypercubeSettings
import scala.annotation.tailrec
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.DataType

/**
 * In a query that has a block or belongs to a batch, computes once and stores each part whose copies must agree and might not.
 *
 * Spark copies such parts freely, and counts on its reuse of exchanges to make the copies agree. A block's inputs are
 * planned apart, where no exchange is reused, so two copies of a LIMIT through ties would keep different rows.
 */
private[spark] final class MaterializeCopiedSubplans(session: SparkSession)
    extends Rule[LogicalPlan]
    with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    lazy val shared = withFrontiers(shareMarked(markOuterRows(share(plan))))
    def hasOurWith = plan.exists(PartialFunction.cond(_) { case cte: CTERelationDef => cte.id < 0 })
    def isNeeded =
      !shared.fastEquals(plan) && (hasOurWith || StageChoice.isOn(session) || RecogniseMultiJoins.findsABlock(shared))
    def isPairwise = !HypercubeSettings.isEnabled(conf) && hasOurWith
    if (RecogniseMultiJoins.appliesTo(plan) && isNeeded || isPairwise) shared else unmarking(plan)(_ => true)
  }

  private def withFrontiers(plan: LogicalPlan): LogicalPlan =
    if (!StageChoice.isOn(session)) plan
    else
      StageChoice.cuttingFrontiers(plan, HypercubeSettings.tuning(conf)) { groups =>
        Materialized(groups.output, new SharedSubplan(session, groups, Some(1)))
      }

  /**
   * Any WITH that Spark has not inlined by now is read several times, and is not deterministic. It may hold a copy of a
   * subquery, and a subquery may read it, so the kinds are shared by turns.
   */
  @tailrec private def share(written: LogicalPlan): LogicalPlan = {
    val plan = shareSubqueries(shareLimits(written))
    plan.collectFirst { case cte: CTERelationDef if PlanInternals.isSelfContained(cte.child) => cte } match {
      case None => plan
      case Some(cte) =>
        val filters = filtersOn(cte, plan)
        val wanted = ReadersGuards.entering(filters).reduceOption(And)
        val shared = new SharedSubplan(session, wanted.foldRight(cte.child)(Filter), Some(filters.size))
        share(plan.transformUpWithSubqueries {
          case reference: CTERelationRef if reference.cteId == cte.id => Materialized(reference.output, shared)
          case OptimizerBarrier(rows @ PhysicalOperation(_, _, _: Materialized)) => rows
          case WithCTE(body, Seq(only)) if only.id == cte.id => body
          case whole: WithCTE => whole.copy(cteDefs = whole.cteDefs.filter(_.id != cte.id))
        })
    }
  }

  /** The filters that a barrier has kept out of the WITH, for each of its readers, in terms of its own columns. */
  private def filtersOn(cte: CTERelationDef, plan: LogicalPlan): Seq[Seq[Expression]] = plan match {
    case PhysicalOperation(_, filters, OptimizerBarrier(PhysicalOperation(_, _, use: CTERelationRef)))
        if use.cteId == cte.id =>
      val columns = AttributeMap(use.output.zip(cte.output))
      val own = filters
        .filter(_.references.subsetOf(use.outputSet))
        .map(_.transform { case column: Attribute => columns.getOrElse(column, column) })
      own +: plan.flatMap(_.subqueries).flatMap(filtersOn(cte, _))
    case use: CTERelationRef if use.cteId == cte.id => Seq(Nil)
    case _ => (plan.children ++ plan.subqueries).flatMap(filtersOn(cte, _))
  }

  /** If the copies of an inlined WITH are still alike, Spark may broadcast the first and reuse it for the others. */
  private def shareLimits(plan: LogicalPlan): LogicalPlan = {
    val copies = new Copies(plan.collectWithSubqueries { case limit: GlobalLimit => limit })
    plan.transformDownWithSubqueries { case limit: GlobalLimit => copies.shared(limit) }
  }

  /** Spark copies a subquery across an equality, and into each branch of a union. */
  private def shareSubqueries(plan: LogicalPlan): LogicalPlan = {
    val copies = new Copies(plan.flatMap(_.subqueries))
    plan.transformAllExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(copies.shared(subquery.plan))
    }
  }

  /** Finds among some parts of a plan those that make a choice and are there more than once. */
  private final class Copies(parts: Seq[LogicalPlan]) {
    private val uses = parts.filter(parts.size > 1 && makesAChoice(_)).groupMapReduce(key)(_ => 1)(_ + _)
    private val stored = mutable.Map.empty[Any, SharedSubplan]

    /** A reader of the stored rows for such a part, and any other as it is. */
    def shared(part: LogicalPlan): LogicalPlan =
      if (uses.isEmpty || uses.getOrElse(key(part), 0) < 2 || !PlanInternals.isSelfContained(part)) part
      else Materialized(part.output, stored.getOrElseUpdate(key(part), new SharedSubplan(session, part)))

    /** Parts that draw random values must be the optimiser's own copies, which have the same column ids. */
    private def key(part: LogicalPlan): Any = {
      def written = part.transformUp { case cube: CubeJoin => cube.asWritten }
      if (part.deterministic) PlanEquivalence.key(normalised(written)) else part
    }
  }

  /** Spark copies the outer rows of some EXISTS and IN subqueries only after this rule has run. */
  private def markOuterRows(plan: LogicalPlan): LogicalPlan = plan.transformDown {
    case reader if reader.subqueries.exists(_.exists(_.isInstanceOf[DomainJoin])) => reader.mapChildren(markingChoices)
  }

  /**
   * What is stored has the columns that any reader uses, and the rows that pass the filters that all readers have.
   * Columns that may raise an error are left to the readers, who may not want them for every row.
   */
  private def shareMarked(marked: LogicalPlan): LogicalPlan = {
    val plan = unmarking(marked)(copy => !PlanInternals.isSelfContained(copy.child))
    val stored = readers(plan).groupBy(_.copy.identity).transform { (_, all) =>
      val part = all.head.copy.child
      assert(
        all.forall(reader => DataType.equalsIgnoreNullability(reader.copy.schema, part.schema)),
        s"Copies differ: ${all.map(_.copy.output)}")
      val wanted = all.flatMap(_.columns).distinct.sorted.map(part.output)
      val deferred = DeferredColumns.of(part)
      val common = all.head.filters.collect {
        case (form, filter) if all.forall(_.filters.exists(_._1 == form)) && deferred.canTest(filter) => filter
      }
      val rows = common.reduceOption(And).foldRight(deferred.rows)(Filter)
      val columns = deferred.neededFor(wanted)
      part -> deferred.over(Materialized(columns, new SharedSubplan(session, Project(columns, rows))), wanted)
    }
    def readerOf(copy: SubplanCopy) = {
      val (part, reader) = stored(copy.identity)
      val own = part.output.map(_.exprId).zip(copy.output)
      val rows = renamed(reader, own.toMap)
      // One copy may have a column twice, where another has it under two ids.
      val doubles = own.collect {
        case (id, column) if reader.output.exists(_.exprId == id) && !rows.outputSet.contains(column) =>
          Alias(own.toMap.apply(id), column.name)(column.exprId)
      }
      if (doubles.isEmpty) rows else Project(rows.output ++ doubles.distinctBy(_.exprId), rows)
    }
    plan.transformDown {
      // Spark would push the filter below a deferred column, and then test that column for null before its guards.
      case Filter(condition, copy: SubplanCopy) =>
        val reader = readerOf(copy)
        val testsStoredColumns = reader.collectLeaves().forall(condition.references subsetOf _.outputSet)
        Filter(condition, if (testsStoredColumns) reader else OptimizerBarrier(reader))
      case copy: SubplanCopy => readerOf(copy)
    }
  }

  /** The same reader with a copy's own columns, and with new ids for those that no copy gives. */
  private def renamed(reader: LogicalPlan, own: Map[ExprId, Attribute]): LogicalPlan = {
    val columns = mutable.Map.from(own)
    def rename(column: Attribute) = columns.getOrElseUpdate(column.exprId, column.newInstance())
    def named(column: NamedExpression): NamedExpression = (column, rename(column.toAttribute)) match {
      case (Alias(value, _), as) =>
        Alias(value.transformUp { case read: Attribute => rename(read) }, as.name)(
          as.exprId,
          as.qualifier,
          Some(as.metadata))
      case (_, as) => as
    }
    reader.transformUp {
      case rows: Materialized => rows.copy(output = rows.output.map(rename))
      case Project(values, child) => Project(values.map(named), child)
    }
  }

  private def readers(plan: LogicalPlan): Seq[CopyReader] = plan match {
    case Project(_, filter @ Filter(condition, copy: SubplanCopy)) =>
      Seq(new CopyReader(copy, plan.references ++ filter.references, condition))
    case Project(_, copy: SubplanCopy) => Seq(new CopyReader(copy, plan.references, Literal.TrueLiteral))
    case Filter(condition, copy: SubplanCopy) => Seq(new CopyReader(copy, copy.outputSet, condition))
    case copy: SubplanCopy => Seq(new CopyReader(copy, copy.outputSet, Literal.TrueLiteral))
    case _ => plan.children.flatMap(readers)
  }

  /** What one reader wants of a copy. Each copy has its own column ids, so columns are compared by position. */
  private final class CopyReader(val copy: SubplanCopy, read: AttributeSet, condition: Expression) {
    val columns: Seq[Int] = copy.output.indices.filter(index => read.contains(copy.output(index)))

    /** Those that need no other filter as a guard, each under a form that is the same for every copy. */
    val filters: Seq[(Expression, Expression)] = splitConjunctivePredicates(condition)
      .filter(FlattenedJoins.cannotFail)
      .map(filter => QueryPlan.normalizeExpressions(filter, copy.output) -> filter)
  }
}
