package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions._

/** Matches an expression whose value is that of one of its options, and gives those of them that are not always null. */
private[spark] object Selection {
  def unapply(expression: Expression): Option[Seq[Expression]] = PartialFunction
    .condOpt(expression) {
      case _: Coalesce | _: Least | _: Greatest => expression.children
      case If(_, chosen, otherwise) => Seq(chosen, otherwise)
      case CaseWhen(branches, otherwise) => branches.map(_._2) ++ otherwise
    }
    .map(_.filterNot(PartialFunction.cond(_) { case Literal(null, _) => true }))
}
