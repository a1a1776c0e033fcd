package hypercube.spark.family

import hypercube.spark.codegen.WordTypes
import hypercube.spark.recognise.{CanonicalJoin, MultiJoin}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.TypeUtils
import org.apache.spark.sql.types.StringType

/**
 * One block that finds every tuple that any of the members wants, and some that none does.
 *
 * Each of its conditions follows from a condition of every member. So it misses no tuple, however the conditions were
 * paired; a poor pairing only lets more through.
 */
private final class Envelope(val members: Seq[CanonicalJoin]) {
  private val common = members.map(_.conditions.toSet).reduce(_ & _)

  /** What the members read of a tuple. */
  val columns: Seq[Attribute] =
    members.flatMap(member => (member.output ++ own(member)).flatMap(_.references)).distinct.sortBy(-_.exprId.id)

  /** The conditions that a member must still test. */
  def own(member: CanonicalJoin): Seq[Expression] = member.conditions.filterNot(common)

  def block: MultiJoin = {
    val byShape =
      members.map(member => own(member).reverse.map(condition => Envelope.shape(condition) -> condition).toMap)
    val first = members.head
    val variants = own(first).map { condition =>
      val others = byShape.tail.map(_.get(Envelope.shape(condition)))
      condition -> Option.when(others.forall(_.isDefined))((condition +: others.flatten).distinct)
    }.toMap
    val (filters, spanning) = own(first).partition(CanonicalJoin.atomsOf(_).size == 1)
    val loosened = first.conditions.flatMap { condition =>
      if (common(condition)) Some(condition)
      else
        variants(condition)
          .filter(filters.contains(condition) || !CanonicalJoin.shareABound(_))
          .flatMap(Envelope.loosest)
    }
    val together =
      filters.groupBy(CanonicalJoin.atomsOf).filter(_._2.size > 1).keys.toSeq.sortBy(_.head).flatMap(anyFilter)
    first.block(loosened ++ together, spanning.flatMap(variants), columns)
  }

  /** The loosest of each of an atom's filters may let far more through than all the members do together. */
  private def anyFilter(atom: Set[Int]): Option[Expression] = {
    val each = members.map(own(_).filter(CanonicalJoin.atomsOf(_) == atom).reduceOption(And))
    if (each.contains(None)) None else Envelope.anyOf(each.flatten.distinct)
  }
}

private object Envelope {
  private val MostAlternatives = 128

  /** Equal for blocks that differ only in their constants, and join on the very same keys. */
  def kinship(outline: CanonicalJoin): Any = outline.snapshots -> outline.conditions.map {
    case key @ Equality(_, _) if CanonicalJoin.atomsOf(key).size > 1 => key
    case condition => shape(condition)
  }.toSet

  private def shape(expression: Expression): String = expression match {
    case Among(value, _) => s"in(${shape(value)})"
    case cast: Cast => shape(cast.child)
    case _: Literal => "?"
    case column: Attribute => column.exprId.id.toString
    case other => other.children.map(shape).mkString(s"${other.nodeName}(", ",", ")")
  }

  /** A condition that holds wherever any of the variants does. */
  private def loosest(variants: Seq[Expression]): Option[Expression] = {
    def all[T](part: PartialFunction[Expression, (Expression, T)]): Option[(Expression, Seq[T])] = {
      val (values, constants) = variants.collect(part).unzip
      Option.when(values.size == variants.size && values.distinct.size == 1)(values.head -> constants)
    }
    def order(value: Expression) = TypeUtils.getInterpretedOrdering(value.dataType).on[Literal](_.value)

    all { case Among(value, constants) => value -> constants }
      .map[Expression] { case (value, constants) => InSet(value, constants.flatten.toSet) }
      .orElse(all { case AtLeast(value, least) => value -> least }.map { case (value, limits) =>
        GreaterThanOrEqual(value, limits.min(order(value)))
      })
      .orElse(all { case AtMost(value, most) => value -> most }.map { case (value, limits) =>
        LessThanOrEqual(value, limits.max(order(value)))
      })
      .orElse(anyOf(variants))
  }

  private def anyOf(variants: Seq[Expression]): Option[Expression] = {
    def balanced(some: Seq[Expression]): Expression =
      if (some.size == 1) some.head else Or(balanced(some.take(some.size / 2)), balanced(some.drop(some.size / 2)))
    Option.when(variants.size <= MostAlternatives)(balanced(variants))
  }

  /** A test for one of some constants, of a type whose equal values are identical. */
  private object Among {
    def unapply(condition: Expression): Option[(Expression, Seq[Any])] = PartialFunction
      .condOpt(condition) {
        case EqualTo(value, constant: Literal) => value -> Seq(constant)
        case In(value, constants) if constants.forall(_.isInstanceOf[Literal]) => value -> constants
        case InSet(value, constants) => value -> constants.toSeq.map(Literal(_, value.dataType))
      }
      .collect {
        case (value, constants)
            if (WordTypes.areExact(value.dataType) || value.dataType == StringType) &&
              constants.forall(_.dataType == value.dataType) =>
          value -> constants.map(_.eval()).filter(_ != null)
      }
  }

  private object AtLeast {
    def unapply(condition: Expression): Option[(Expression, Literal)] = condition match {
      case _: GreaterThan | _: GreaterThanOrEqual => limit(condition.children)
      case _: LessThan | _: LessThanOrEqual => limit(condition.children.reverse)
      case _ => None
    }
  }

  private object AtMost {
    def unapply(condition: Expression): Option[(Expression, Literal)] = condition match {
      case _: GreaterThan | _: GreaterThanOrEqual => limit(condition.children.reverse)
      case _: LessThan | _: LessThanOrEqual => limit(condition.children)
      case _ => None
    }
  }

  private def limit(sides: Seq[Expression]): Option[(Expression, Literal)] = PartialFunction.condOpt(sides) {
    case Seq(value, limit: Literal) if limit.value != null && limit.dataType == value.dataType => value -> limit
  }
}
