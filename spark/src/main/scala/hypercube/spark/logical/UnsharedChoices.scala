package hypercube.spark.logical

import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, ExprId, Expression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation

/**
 * Finds the steps that may make one arbitrary choice, or round one floating sum, in two places, and that are no stage. An
 * analyst may have written the step out twice, or computing it once might have raised an error.
 *
 * In Spark's plan such steps mostly agree, since they read their rows in one order. Survivors come in another order for
 * each scan, so the scans below those steps are marked, and read their tables as Spark does. All others are still reduced.
 */
private[spark] object UnsharedChoices {
  val Reason: String = "some of its scans feed one arbitrary choice or floating sum that is computed in two places"

  private val Marked = TreeNodeTag[Unit]("hypercube.feedsUnsharedChoice")

  /** Also in the plan's subqueries, blocks and stages, which see only one of the copies when they are planned. */
  def markScansIn(optimised: LogicalPlan): Unit = {
    val choices = new Search(optimised).choices.toSeq
    for (choice <- choices if choices.exists(choice.mayRepeat); leaf <- leavesOf(choice.step))
      leaf.setTagValue(Marked, ())
  }

  /** Whether any scan of the plan has been marked. */
  def holdBack(plan: LogicalPlan): Boolean = leavesOf(plan).exists {
    case scan: DataSourceV2ScanRelation if scan.relation.getTagValue(Marked).nonEmpty => true
    case leaf => leaf.getTagValue(Marked).nonEmpty
  }

  private def stepsOf(plan: LogicalPlan): Seq[LogicalPlan] = {
    def own(part: LogicalPlan): Seq[LogicalPlan] = part.flatMap {
      case cube: CubeJoin => cube.block.joins.inputs.flatMap(own)
      case step => Seq(step)
    }
    (plan +: SharedSubplan.allIn(plan).map(_.optimised)).flatMap(own)
  }

  private def leavesOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectLeaves().flatMap {
    case cube: CubeJoin => cube.block.joins.inputs.flatMap(leavesOf)
    case leaf => Seq(leaf)
  }

  /**
   * The optimiser prunes and filters each copy differently, so copies are known by what they do to which columns.
   *
   * @param branch is the same for the steps of one chain without joins, unions or subqueries, which holds no two copies
   * @param tables the snapshots that the step reads, and None for any other rows
   * @param keys for each key of its groups, the names of the tables' columns that it is made from
   * @param kinds each with the names of the columns that it reads
   */
  private final case class Choice(
      step: LogicalPlan,
      branch: Int,
      tables: Set[Option[String]],
      keys: Seq[Set[String]],
      kinds: Seq[(String, Set[String])]) {
    def mayRepeat(other: Choice): Boolean =
      branch != other.branch && tables.exists(other.tables) && groupsLike(other) && other.groupsLike(this) &&
        kinds.exists(own =>
          other.kinds.exists(theirs => own._1 == theirs._1 && overlap(own._2, theirs._2)) && !reads(other) && !other
            .reads(this))

    private def groupsLike(other: Choice) = keys.forall(own => own.isEmpty || other.keys.exists(overlap(own, _)))

    /** No step is a copy of one that it reads. A step that Spark has put in two places repeats itself. */
    private def reads(other: Choice) = (step ne other.step) && stepsOf(step).exists(_ eq other.step)

    private def overlap(own: Set[String], theirs: Set[String]) = own == theirs || own.exists(theirs)
  }

  private final class Search(plan: LogicalPlan) {
    val choices: mutable.ArrayBuffer[Choice] = mutable.ArrayBuffer.empty
    private val stages = mutable.Map.empty[SharedSubplan, Set[Option[String]]]
    private val origins = mutable.Map.empty[ExprId, Set[String]]
    private val branches = Iterator.from(0)

    visit(plan, branches.next())

    /** Notes the choices in a part, and gives the tables that it reads. A stage has one copy for all its readers. */
    private def visit(part: LogicalPlan, branch: Int): Set[Option[String]] = part match {
      case Materialized(output, stage) =>
        val tables = stages.getOrElseUpdate(stage, visit(stage.optimised, branches.next()))
        output.lazyZip(stage.optimised.output).foreach(derive)
        tables
      case cube: CubeJoin => cube.block.joins.inputs.flatMap(visit(_, branches.next())).toSet
      case _ if part.children.isEmpty =>
        part.output.foreach(column => origins(column.exprId) = Set(column.name))
        Set(TableSnapshot.of(part).map(_.id))
      case _ =>
        val inputs = part.children ++ part.subqueries
        val tables = inputs.flatMap(visit(_, if (inputs.size == 1) branch else branches.next())).toSet
        if (Repeatability.mayVary(part))
          choices += Choice(part, branch, tables, keysOf(part).map(originsOf), kindsOf(part))
        deriveColumnsOf(part)
        tables
    }

    private def deriveColumnsOf(step: LogicalPlan): Unit = step match {
      case union: Union => union.children.foreach(branch => union.output.lazyZip(branch.output).foreach(derive))
      case Expand(projections, output, _) => projections.foreach(output.lazyZip(_).foreach(derive))
      case generate: Generate => generate.generatorOutput.foreach(derive(_, generate.generator))
      case _ => step.expressions.collect { case alias: Alias => alias }.foreach(as => derive(as.toAttribute, as.child))
    }

    private def derive(column: Attribute, from: Expression): Unit =
      origins(column.exprId) = originsOf(column) ++ originsOf(from)

    private def originsOf(value: Expression): Set[String] =
      value.references.iterator.flatMap(column => origins.getOrElse(column.exprId, Set.empty)).toSet

    private def keysOf(step: LogicalPlan): Seq[Expression] = step match {
      case aggregate: Aggregate => aggregate.groupingExpressions
      case window: Window => window.partitionSpec
      case _ => Nil
    }

    /** Spark puts a LocalLimit into each branch of a union, and the GlobalLimit above them stands for them all. */
    private def kindsOf(step: LogicalPlan): Seq[(String, Set[String])] = step match {
      case _: LocalLimit | _: WindowGroupLimit => Nil
      case limit: GlobalLimit => Seq(s"LIMIT ${limit.limitExpr}" -> Set.empty)
      case _ =>
        val calls = Repeatability.varyingFunctions(step).map { case (name, call) => name -> originsOf(call) }
        if (calls.nonEmpty) calls else Seq(step.nodeName -> Set.empty)
    }
  }
}
