package hypercube.spark.exec.vector.joining

import scala.jdk.CollectionConverters._

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.join.{BandBound, BandSide}
import hypercube.spark.logical.{
  Divisor,
  FlattenedJoins,
  LaterTest,
  LinearTerm,
  PlanEquivalence,
  ValueBound,
  ValueBounds,
  WeightedSum
}
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._

/** The inequalities in a join's condition that bound a value of the build row by one of the probe row. */
private final class ImpliedBand(condition: Option[Expression], probe: Seq[Attribute], build: Seq[Attribute])
    extends PredicateHelper
    with Serializable {
  import ImpliedBand.{Bound, sideOf}

  private val conjuncts = condition.toList.flatMap(splitConjunctivePredicates).map {
    case LaterTest(test) => test
    case test => test
  }

  private val stated: List[Bound] = conjuncts.flatMap(boundOf)

  /** For conditions that mix the sides, as `abs(a.ts - b.ts) < INTERVAL 1 HOUR` and `b.amount / a.amount > 0.9` do. */
  private val loose: List[ValueBound] = ValueBounds
    .of(
      conjuncts.filter(test => boundOf(test).isEmpty && FlattenedJoins.isPlain(test)),
      column => if (readsOnly(column, build)) 1 else 0)
    .filter(bound => Seq(bound.low, bound.high).forall(sideOf(_, _ => null).isDefined))
    .filter(bound => between(bound.low, bound.high, isStrict = false).isDefined)
    .toList

  def isEmpty: Boolean = stated.isEmpty && loose.isEmpty

  /** The column to order the build rows by. One that is bounded from both sides leaves the fewest pairs. */
  def orderColumn: Option[Attribute] = {
    val bounds = stated ++ loose.flatMap(bound => between(bound.low, bound.high, isStrict = false))
    def sides(column: Attribute) = bounds.filter(_.value.references.contains(column)).distinctBy(_.isLower).size
    bounds.sortBy(_.nullPasses).flatMap(bound => build.filter(bound.value.references.contains)).maxByOption(sides)
  }

  /** @param instantiate makes an expression over these columns */
  def create(instantiate: (Expression, Seq[Attribute]) => VectorExpression): List[BandBound] = {
    def own(value: Expression): VectorExpression = instantiate(value, if (readsOnly(value, build)) build else probe)
    stated.map { case Bound(value, limit, isLower, isStrict, nullPasses) =>
      new BandBound(own(value), own(limit), ValueKinds.of(value.dataType), isLower, isStrict, nullPasses)
    } ++ loose.map { bound =>
      val (low, high) = (sideOf(bound.low, own).get, sideOf(bound.high, own).get)
      BandBound.along(bound.between(null, null), low, high, readsOnly(bound.high, build))
    }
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

  private def openEnded(end: Expression, inequality: Expression): Option[Bound] =
    boundOf(inequality).filter(bound => PlanEquivalence.holds(bound.value, end)).map(_.copy(nullPasses = true))

  private def between(low: Expression, high: Expression, isStrict: Boolean): Option[Bound] =
    Seq(Bound(high, low, isLower = true, isStrict), Bound(low, high, isLower = false, isStrict))
      .find(bound => readsOnly(bound.value, build) && readsOnly(bound.limit, probe))

  private def readsOnly(value: Expression, side: Seq[Attribute]): Boolean =
    value.references.nonEmpty && value.references.subsetOf(AttributeSet(side))
}

private object ImpliedBand {

  /** See [[hypercube.core.vector.join.BandBound]]. */
  final case class Bound(
      value: Expression,
      limit: Expression,
      isLower: Boolean,
      isStrict: Boolean,
      nullPasses: Boolean = false)

  /** None unless the side of a loose bound is a weighted sum of columns. */
  private def sideOf(side: Expression, words: Attribute => VectorExpression): Option[BandSide] = {
    val sum = side match {
      case weighted: WeightedSum => weighted
      case only => WeightedSum(Seq(only), Seq(LinearTerm(1, 0)), 0, 0)
    }
    val terms = sum.children.zip(sum.weights).flatMap { case (term, LinearTerm(coefficient, error)) =>
      val isDivisor = term.isInstanceOf[Divisor]
      PartialFunction.condOpt(if (isDivisor) term.children.head else term) {
        case column: Attribute if WordTypes.hold(column.dataType) =>
          new BandSide.Term(words(column), coefficient, error, WordTypes.areFloating(column.dataType), isDivisor)
      }
    }
    Option.when(terms.size == sum.children.size)(new BandSide(terms.asJava, sum.constant, sum.error))
  }
}
