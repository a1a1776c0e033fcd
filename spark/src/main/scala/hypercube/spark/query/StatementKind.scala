package hypercube.spark.query

import org.apache.spark.sql.catalyst.analysis.{PlanWithUnresolvedIdentifier, UnresolvedExecuteImmediate}
import org.apache.spark.sql.catalyst.plans.logical._

/** Tells queries from commands before analysis, since Spark carries many commands out while or just after it analyses them. */
object StatementKind {

  /** Whether the parser's plan only reads, so that analysing and optimising it changes nothing. */
  def isQuery(parsed: LogicalPlan): Boolean = !parsed.exists {
    case _: Command | _: ParsedStatement | _: InsertIntoDir => true
    case _: ExecutableDuringAnalysis | _: UnresolvedExecuteImmediate => true
    // The statement is built only once its IDENTIFIER clause has a value, but is of the same kind for any name.
    case late: PlanWithUnresolvedIdentifier => !isQuery(late.planBuilder(Seq("name"), late.children))
    case _ => false
  }
}
