package hypercube.spark.recognise

import scala.collection.mutable

import org.apache.spark.sql.catalyst.plans.logical.{GlobalLimit, LocalLimit, LogicalPlan}

/**
 * Tells whether a query may make one arbitrary choice, or round one floating sum, in two places.
 *
 * In Spark's plan such copies agree, since they reuse one exchange or read their rows in one order. A reduction gives each
 * scan its own rows in its own order, so such a query must not be reduced. The optimiser prunes and filters each copy
 * differently, so any two steps count as copies that do the same kind of thing to the same table in different branches.
 */
private[spark] object RepeatedChoices {

  /**
   * @param branch is the same for the steps of one chain without joins, unions or subqueries, which holds no two copies
   * @param tables the snapshots that the step reads, and None for any other rows
   */
  private final case class Choice(branch: Int, kinds: Set[String], tables: Set[Option[String]]) {
    def mayRepeat(other: Choice): Boolean =
      branch != other.branch && kinds.exists(other.kinds) && tables.exists(other.tables)
  }

  def existIn(plan: LogicalPlan): Boolean = {
    val choices = mutable.ArrayBuffer.empty[Choice]
    val stored = mutable.Map.empty[SharedSubplan, Set[Option[String]]]
    val branches = Iterator.from(0)

    // Notes the choices in a part, and gives the tables that it reads. What is stored has one copy for all its readers.
    def visit(part: LogicalPlan, branch: Int): Set[Option[String]] = part match {
      case Materialized(_, shared) => stored.getOrElseUpdate(shared, visit(shared.plan, branches.next()))
      case cube: CubeJoin => cube.block.joins.inputs.flatMap(visit(_, branches.next())).toSet
      case _ if part.children.isEmpty => Set(TableSnapshot.of(part).map(_.id))
      case _ =>
        val inputs = part.children ++ part.subqueries
        val tables = inputs.flatMap(visit(_, if (inputs.size == 1) branch else branches.next())).toSet
        if (Repeatability.mayVary(part)) choices += Choice(branch, kindsOf(part), tables)
        tables
    }
    visit(plan, branches.next())
    choices.exists(choice => choices.exists(choice.mayRepeat))
  }

  /** Spark puts a LocalLimit into each branch of a union, and the GlobalLimit above them stands for them all. */
  private def kindsOf(step: LogicalPlan): Set[String] = step match {
    case _: LocalLimit => Set.empty
    case limit: GlobalLimit => Set(s"LIMIT ${limit.limitExpr}")
    case _ => Some(Repeatability.varyingFunctions(step).toSet).filter(_.nonEmpty).getOrElse(Set(step.nodeName))
  }
}
