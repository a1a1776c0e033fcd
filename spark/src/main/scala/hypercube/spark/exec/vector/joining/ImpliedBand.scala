package hypercube.spark.exec.vector.joining

import hypercube.core.query.InequalityBound
import hypercube.spark.logical.{FlattenedJoins, ValueBound, ValueBounds}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._

/** The inequalities in a join's condition that bound a value of the build row by one of the probe row. */
private final class ImpliedBand(condition: Option[Expression], probe: Seq[Attribute], build: Seq[Attribute])
    extends PredicateHelper
    with Serializable {
  import ImpliedBand.Bound

  private val conjuncts = condition.toList.flatMap(splitConjunctivePredicates)

  val bounds: List[Bound] = conjuncts.flatMap(boundOf) ++ looseBounds(conjuncts.filter(boundOf(_).isEmpty))

  /** The column to order the build rows by. One that is bounded from both sides leaves the fewest pairs. */
  def orderColumn: Option[Attribute] = {
    def sides(column: Attribute) = bounds.filter(_.value.references.contains(column)).distinctBy(_.isLower).size
    bounds.sortBy(_.nullPasses).flatMap(bound => build.filter(bound.value.references.contains)).maxByOption(sides)
  }

  private def boundOf(conjunct: Expression): Option[Bound] = conjunct match {
    case GreaterThan(high, low) => between(low, high, isStrict = true)
    case GreaterThanOrEqual(high, low) => between(low, high, isStrict = false)
    case LessThan(low, high) => between(low, high, isStrict = true)
    case LessThanOrEqual(low, high) => between(low, high, isStrict = false)
    case Or(IsNull(end), inequality) => openEnded(end, inequality)
    case Or(inequality, IsNull(end)) => openEnded(end, inequality)
    case _ => None
  }

  /** For conditions that mix the sides, as `abs(a.ts - b.ts) < INTERVAL 1 HOUR` does. */
  private def looseBounds(tests: List[Expression]): Seq[Bound] =
    ValueBounds.of(tests.filter(FlattenedJoins.isPlain), column => if (readsOnly(column, build)) 1 else 0).flatMap {
      case bound @ ValueBound(low: Attribute, high: Attribute, _, _, _)
          if Seq(low, high).forall(column => WordTypes.areExact(column.dataType)) =>
        between(low, high, isStrict = false).map(_.copy(line = Some(bound.between(null, null))))
      case _ => None
    }

  private def openEnded(end: Expression, inequality: Expression): Option[Bound] =
    boundOf(inequality).filter(_.value.semanticEquals(end)).map(_.copy(nullPasses = true))

  private def between(low: Expression, high: Expression, isStrict: Boolean): Option[Bound] =
    Seq(Bound(high, low, isLower = true, isStrict), Bound(low, high, isLower = false, isStrict))
      .find(bound => readsOnly(bound.value, build) && readsOnly(bound.limit, probe))

  private def readsOnly(value: Expression, side: Seq[Attribute]): Boolean =
    value.references.nonEmpty && value.references.subsetOf(AttributeSet(side))
}

private object ImpliedBand {

  /**
   * See [[hypercube.core.vector.join.BandBound]].
   *
   * @param line if the limit is not the probe row's own word, what gives it from that
   */
  final case class Bound(
      value: Expression,
      limit: Expression,
      isLower: Boolean,
      isStrict: Boolean,
      nullPasses: Boolean = false,
      line: Option[InequalityBound] = None)
}
