package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.LongType

/**
 * A plan that also gives a digest of each row that a tuple has from some tables, so that two tuples which show the same
 * values can be told apart.
 *
 * @param changing the plan's columns that are computed from those which the digests leave out
 */
private final case class RowDigests(plan: LogicalPlan, digests: Seq[Attribute], changing: AttributeSet)

private object RowDigests {

  def addedTo(plan: LogicalPlan, tables: ChangedTables): RowDigests = {
    val below = plan.children.map(addedTo(_, tables))
    val (digests, changing) = (below.flatMap(_.digests), AttributeSet.fromAttributeSets(below.map(_.changing)))
    def changes(value: Expression) = value.references.exists(changing.contains)
    def having(step: LogicalPlan, changed: Seq[Attribute]) = {
      step.copyTagsFrom(plan)
      RowDigests(step, digests.filter(step.outputSet.contains), AttributeSet(changed))
    }
    plan match {
      case _: LeafNode if tables.identityOf(plan).nonEmpty =>
        val known = tables.identityOf(plan)
        // A hash passes over a NULL, and would not tell in which column it stands.
        val digest = Alias(new XxHash64(known.flatMap(own => Seq(IsNull(own), BagDifference.keyOf(own)))), "digest")()
        RowDigests(Project(plan.output :+ digest, plan), Seq(digest.toAttribute), tables.changingIn(plan))
      case _ if digests.isEmpty => RowDigests(plan, Nil, AttributeSet.empty)
      case Project(columns, _) =>
        having(Project(columns ++ digests, below.head.plan), columns.filter(changes).map(_.toAttribute))
      case Expand(rows, columns, _) =>
        val changed = columns.indices.filter(at => rows.exists(row => changes(row(at)))).map(columns)
        having(Expand(rows.map(_ ++ digests), columns ++ digests, below.head.plan), changed)
      case union: Union => united(union, below)
      case _ => having(plan.withNewChildren(below.map(_.plan)), changing.toSeq)
    }
  }

  private def united(union: Union, branches: Seq[RowDigests]): RowDigests = {
    val all = Union(union.children.lazyZip(branches).map { (written, branch) =>
      val digest = if (branch.digests.isEmpty) Literal(0L, LongType) else new XxHash64(branch.digests)
      Project(written.output :+ Alias(digest, "digest")(), branch.plan)
    })
    val changing = union.output.indices.filter { at =>
      union.children.lazyZip(branches).exists((written, branch) => branch.changing.contains(written.output(at)))
    }
    RowDigests(all, Seq(all.output.last), AttributeSet(changing.map(union.output)))
  }
}
