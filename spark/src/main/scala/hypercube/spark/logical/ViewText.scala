package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.ExpressionWithRandomSeed
import org.apache.spark.sql.catalyst.parser.{ParseException, ParserInterface}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.{CurrentOrigin, Origin}

/** A view's text is analysed anew for each use, which gives its random functions other seeds. Their origins tell them again. */
object ViewText {
  private val Kind = "VIEW"

  /** Gives each part the origin that Spark gives those of its own views. */
  @throws[ParseException]
  def parse(parser: ParserInterface, view: String, text: String): LogicalPlan =
    CurrentOrigin.withOrigin(Origin(objectType = Some(Kind), objectName = Some(view)))(parser.parseQuery(text))

  /** For comparing plans: a random function has the same seed in each use of its view. */
  private[spark] def withSeedsByPlace(plan: LogicalPlan): LogicalPlan =
    if (plan.deterministic) plan
    else
      plan.transformUpWithSubqueries { case step =>
        step.transformExpressionsUp {
          case draw: ExpressionWithRandomSeed if draw.origin.objectType.contains(Kind) =>
            val view = draw.origin.objectName.hashCode.toLong
            draw.withNewSeed((view << Integer.SIZE) + draw.origin.startIndex.getOrElse(0))
        }
      }
}
