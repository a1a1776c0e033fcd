package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.analysis.UnresolvedUnaryNode
import org.apache.spark.sql.catalyst.expressions.{Expression, NamedExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * The columns that a grouping selects, without the hidden ones that [[OrderClausesOfGroupings]] has added. It becomes a projection
 * once the columns are known, and an ORDER BY above that can still read the hidden ones.
 *
 * @param generator makes the item that takes the place of the column [[SelectFromGroups.GeneratorsPlace]]. It is no expression yet,
 *   since Spark refuses a generator outside a projection.
 * @param arguments those of the generator
 */
private final case class SelectFromGroups(
    generator: Option[Seq[Expression] => NamedExpression],
    arguments: Seq[Expression],
    child: LogicalPlan)
    extends UnresolvedUnaryNode {
  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)
}

private object SelectFromGroups {
  private val Hidden = "__hypercube_grouped_"

  val GeneratorsPlace: String = s"${Hidden}generator"

  def hiddenName(number: Int): String = s"$Hidden$number"

  object Resolve extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
      case SelectFromGroups(generator, arguments, groups) if groups.resolved =>
        val columns = groups.output.flatMap { column =>
          if (column.name == GeneratorsPlace) generator.map(_(arguments))
          else Option.unless(column.name.startsWith(Hidden))(column)
        }
        Project(columns, groups)
    }
  }
}
