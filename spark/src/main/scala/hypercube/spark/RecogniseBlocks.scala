package hypercube.spark

import hypercube.core.query.Query
import hypercube.spark.recognise.{BlockReader, Joins}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.types.LongType

/**
 * Replaces each block of inner joins by a [[CubeJoin]]. It runs after Spark has pushed filters and projections down,
 * and before it fixes the scans, so that the uses of one table can still be seen as such.
 */
private object RecogniseBlocks extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!Settings.isEnabled(conf) || plan.isStreaming || plan.isInstanceOf[RowLevelWrite]) plan
    else {
      def cube(root: LogicalPlan, needed: AttributeSet, count: Option[Attribute]) =
        selfContained(root, plan).map(replace(root, _, needed, count))

      val recognised = plan.transformDownWithPruning(_.containsPattern(TreePattern.JOIN)) {
        case whole @ Aggregate(_, values, input @ Project(columns, root), _)
            if onlyCounts(whole) && input.deterministic && selfContained(root, plan).isDefined =>
          val count = AttributeReference("count", LongType, nullable = false)()
          val counted = Project(columns :+ count, cube(root, input.references, Some(count)).get)
          whole.copy(aggregateExpressions = values.map(weigh(_, count)), child = counted)
        case project @ Project(columns, root) => cube(root, project.references, None).fold(project)(Project(columns, _))
        case join: Join => cube(join, join.outputSet, None).getOrElse(join)
      }
      if (recognised eq plan) plan else ReadOutputOnce(recognised)
    }

  def whyNot(join: Join): String =
    if (Settings.isEnabled(conf)) Joins.leftToSpark(join) else s"${Joins.describe(join)}: pairwise joins were asked for"

  private def replace(root: LogicalPlan, joins: Joins, needed: AttributeSet, count: Option[Attribute]): LogicalPlan = {
    val wanted = (root.output.filter(needed.contains) ++ joins.afterwards.flatMap(_.references)).distinctBy(_.exprId)
    val columns = wanted.map { column =>
      joins.aliases.get(column.exprId).fold[NamedExpression](column)(Alias(_, column.name)(column.exprId))
    }
    val used = AttributeSet(columns.flatMap(_.references))
    val output = joins.inputs.flatMap(_.output).filter(used.contains).distinctBy(_.exprId)
    val cube = Project(columns ++ count, CubeJoin(output ++ count, BlockReader.read(joins, output), count.isDefined))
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

  /** Whether the aggregate can take each distinct tuple once with its count, so that the join need not repeat it. */
  private def onlyCounts(aggregate: Aggregate): Boolean = aggregate.expressions.forall { expression =>
    expression.deterministic && !expression.exists {
      case AggregateExpression(_: Count | _: Min | _: Max, _, _, _, _) => false
      case call: AggregateExpression => !call.isDistinct
      case _ => false
    }
  }

  private def weigh(value: NamedExpression, count: Attribute): NamedExpression = value
    .transformUp { case call @ AggregateExpression(Count(arguments), _, false, _, _) =>
      val present = arguments.filter(_.nullable).map[Expression](IsNotNull).reduceOption(And)
      val weight = present.foldRight[Expression](count)(If(_, _, Literal(0L)))
      Coalesce(Seq(call.copy(aggregateFunction = Sum(weight)), Literal(0L)))
    }
    .asInstanceOf[NamedExpression]
}
