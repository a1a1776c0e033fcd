package hypercube.conformance

import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/** The comparison with a golden result forgives the order of rows and the text of plans, and nothing else. */
class StatementResultTest {
  private val rows = StatementOutput("struct<a:int>", "1\n1\n2")
  private val plan = StatementOutput("struct<plan:string>", "== Physical Plan ==\nSortMergeJoin")

  private def agrees(golden: StatementOutput, actual: StatementOutput) = StatementResult(0, "", golden, actual).agrees

  @Test
  def rowsAreComparedAsAMultiset(): Unit = {
    assertTrue(agrees(rows, rows.copy(text = "2\n1\n1")))
    assertFalse(agrees(rows, rows.copy(text = "1\n2")))
    assertFalse(agrees(rows, rows.copy(text = "1\n2\n2")))
    assertFalse(agrees(rows, rows.copy(schema = "struct<a:bigint>")))
  }

  @Test
  def anyPlanWillDoButNoFailureToPlan(): Unit = {
    assertTrue(agrees(plan, plan.copy(text = "== Physical Plan ==\nCubeJoin")))
    assertFalse(agrees(plan, plan.copy(text = "Error occurred during query planning:")))
  }
}
