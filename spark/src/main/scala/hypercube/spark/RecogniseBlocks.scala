package hypercube.spark

import hypercube.core.query.Query
import hypercube.spark.recognise.{BlockReader, Joins, Totals}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern

/**
 * Replaces each block of inner joins by a [[CubeJoin]]. It runs after Spark has pushed filters and projections down,
 * and before it fixes the scans, so that the uses of one table can still be seen as such.
 */
private object RecogniseBlocks extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!Settings.isEnabled(conf) || plan.isStreaming || plan.isInstanceOf[RowLevelWrite]) plan
    else {
      def cube(root: LogicalPlan, needed: AttributeSet) = selfContained(root, plan).map(replace(root, _, needed, None))

      val recognised = plan.transformDownWithPruning(_.containsPattern(TreePattern.JOIN)) {
        case whole @ Aggregate(_, _, input: Project, _) if input.deterministic =>
          selfContained(input.child, plan).flatMap(subtotalled(whole, input, _)).getOrElse(whole)
        case project @ Project(columns, root) => cube(root, project.references).fold(project)(Project(columns, _))
        case join: Join => cube(join, join.outputSet).getOrElse(join)
      }
      if (recognised eq plan) plan else ReadOutputOnce(recognised)
    }

  def whyNot(join: Join): String =
    if (Settings.isEnabled(conf)) Joins.leftToSpark(join) else s"${Joins.describe(join)}: pairwise joins were asked for"

  private def subtotalled(aggregate: Aggregate, input: Project, joins: Joins): Option[Aggregate] = {
    val plain = joins.inputs.flatMap(_.output).filter(column => !joins.aliases.contains(column.exprId))
    val passed = AttributeSet(input.projectList.collect { case column: Attribute => column })
    Subtotals.of(aggregate, AttributeSet(plain).intersect(passed)).map { subtotals =>
      val kept = input.projectList.filter(column => subtotals.rest.references.contains(column))
      val cube = replace(input.child, joins, AttributeSet(kept.flatMap(_.references)), Some(subtotals))
      subtotals.rest.copy(child = Project(kept ++ subtotals.columns, cube))
    }
  }

  private def replace(
      root: LogicalPlan,
      joins: Joins,
      needed: AttributeSet,
      subtotals: Option[Subtotals]): LogicalPlan = {
    val wanted = (root.output.filter(needed.contains) ++ joins.afterwards.flatMap(_.references)).distinctBy(_.exprId)
    val columns = wanted.map { column =>
      joins.aliases.get(column.exprId).fold[NamedExpression](column)(Alias(_, column.name)(column.exprId))
    }
    val used = AttributeSet(columns.flatMap(_.references))
    val output = joins.inputs.flatMap(_.output).filter(used.contains).distinctBy(_.exprId)
    val (summed, added) = (subtotals.toSeq.flatMap(_.summed), subtotals.toSeq.flatMap(_.columns))
    val block = BlockReader.read(joins, output ++ summed)
    val cube = Project(columns ++ added, CubeJoin(output ++ added, block, subtotals.map(_ => Totals(summed.size))))
    joins.afterwards.reduceOption(And).foldRight[LogicalPlan](cube)(Filter)
  }

  /**
   * The block at `root`, if its inputs can be planned without the rest of the query. A WITH that Spark did not inline
   * is taken in if nothing else reads it, and is then one source, computed once.
   */
  private def selfContained(root: LogicalPlan, query: LogicalPlan): Option[Joins] =
    Some(root).filter(Joins.startAt).map(Joins.of).filter(_.inputs.size <= Query.MAX_ATOMS).flatMap { joins =>
      lazy val own = BlockReader.bases(joins).collect { case reference: CTERelationRef => reference.cteId }
      lazy val all = query.collectWithSubqueries { case reference: CTERelationRef => reference.cteId }
      val inputs = joins.inputs.map(_.transformUpWithPruning(_.containsPattern(TreePattern.CTE)) {
        case reference: CTERelationRef if own.count(_ == reference.cteId) == all.count(_ == reference.cteId) =>
          query
            .collectFirst { case definition: CTERelationDef if definition.id == reference.cteId => definition.child }
            .fold[LogicalPlan](reference) { child =>
              Project(
                child.output.zip(reference.output).map { case (from, to) => Alias(from, to.name)(to.exprId) },
                child)
            }
      })
      val dependent = inputs.exists { input =>
        val loops = input.collect { case loop: UnionLoop => loop.id }
        input.collectWithSubqueries {
          case _: CTERelationRef | _: DomainJoin => ()
          case step: UnionLoopRef if !loops.contains(step.loopId) => ()
        }.nonEmpty
      }
      Option.when(!dependent && !root.containsPattern(TreePattern.OUTER_REFERENCE))(joins.copy(inputs = inputs))
    }
}
