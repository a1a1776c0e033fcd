package hypercube.spark.logical.scans

import hypercube.core.vector.ValueKind
import hypercube.spark.logical.{FlattenedJoins, ReadersGuards}
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.Literal.TrueLiteral

/**
 * The keys of which a join's condition wants at least one to be equal, as with `a.ip = b.ip OR a.device = b.device`,
 * `owner IN (payer, payee)`, or the "equal or unknown" of a NOT IN. A test of one side alone is a key whose other side is true.
 */
private[spark] final class ImpliedKeys(probe: Seq[Attribute], build: Seq[Attribute]) extends PredicateHelper {
  import ImpliedKeys._

  /** Empty if the condition has no such choice. */
  def in(condition: Option[Expression]): List[Key] = condition.toList
    .flatMap(splitConjunctivePredicates)
    .map(of)
    .filter(_.flatten.exists(joinsSides))
    .foldLeft(Unknown)(both)
    .filter(_.nonEmpty)

  private def of(test: Expression): List[Key] = test match {
    case _ if isKeyOf(test, probe) => List(List(test -> TrueLiteral))
    case _ if isKeyOf(test, build) => List(List(TrueLiteral -> test))
    case EqualTo(x, y) if isKeyOf(x, probe) && isKeyOf(y, build) => List(List(x -> y))
    case EqualTo(x, y) if isKeyOf(y, probe) && isKeyOf(x, build) => List(List(y -> x))
    case IsNull(EqualTo(x, y)) if x.nullable || y.nullable => either(Seq(x, y).filter(_.nullable).map(IsNull))
    case In(value, list) if list.nonEmpty => either(list.map(EqualTo(value, _)))
    case _: Or => either(splitDisjunctivePredicates(test))
    case And(one, other) => both(of(one), of(other))
    case _ => Unknown
  }

  private def either(tests: Seq[Expression]): List[Key] =
    Some(tests.toList.flatMap(of).distinct)
      .filter(keys => keys.size <= MostKeys && !keys.contains(Nil))
      .getOrElse(Unknown)

  private def both(some: List[Key], others: List[Key]): List[Key] =
    if (some.size * others.size > MostKeys) some else for (one <- some; other <- others) yield one ++ other

  /** A key is computed for every row, whatever guards it has in the condition. */
  private def isKeyOf(value: Expression, side: Seq[Attribute]): Boolean =
    value.references.nonEmpty && value.references.subsetOf(AttributeSet(side)) && FlattenedJoins.isPlain(value) &&
      !ReadersGuards.canFail(value) && hasOneForm(value)
}

private[spark] object ImpliedKeys {

  /** Each part is a value of the probe row, and the build row's that must equal it. */
  type Key = List[(Expression, Expression)]

  /** All rows agree in a key without parts. */
  private val Unknown: List[Key] = List(Nil)

  /** Each has an index. So many serve a NOT IN over two columns. */
  private val MostKeys = 9

  /** False for a part that tests one side alone. */
  private[scans] def joinsSides(part: (Expression, Expression)): Boolean =
    part._1 != TrueLiteral && part._2 != TrueLiteral

  /** Whether its equal values are the same. */
  private[scans] def hasOneForm(value: Expression): Boolean =
    !Seq(ValueKind.OPAQUE, ValueKind.FLOATING).contains(ValueKinds.of(value.dataType))
}
