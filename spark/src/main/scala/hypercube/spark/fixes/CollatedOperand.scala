package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{CommonExpressionRef, Expression, InheritAnalysisRules, With}
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable

/**
 * BETWEEN and `nullif` compute their first operand once, and refer to it. Spark gives that reference's collation no more
 * weight than a literal's, and cannot choose between the two. So a collated operand is written out wherever it is used.
 */
private object CollatedOperand {
  val mend: PartialFunction[Expression, Expression] = {
    case call: InheritAnalysisRules if mixesCollations(call.parameters) =>
      call.mapChildren {
        case With(body, Seq(operand)) =>
          body.transformUp { case use: CommonExpressionRef if use.id == operand.id => operand.child }
        case inlined => inlined
      }
  }

  private def mixesCollations(operands: Seq[Expression]): Boolean =
    operands.forall(_.resolved) && operands.head.deterministic && !isBinaryStable(operands.head.dataType) &&
      operands.exists(_.dataType != operands.head.dataType)
}
