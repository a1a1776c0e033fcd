package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.LongType

/** An expression over the columns of one atom. */
private[spark] final case class KeyOperand(atom: Int, value: Expression) {
  def isSame(other: KeyOperand): Boolean = atom == other.atom && PlanEquivalence.holds(value, other.value)
}

/** A condition that equates operands of two atoms. */
private[spark] final case class JoinEquality(condition: Expression, left: KeyOperand, right: KeyOperand) {
  def operands: Seq[KeyOperand] = Seq(left, right)
  def rejectsNulls: Boolean = condition.isInstanceOf[EqualTo]
}

private[spark] object JoinEquality {
  def of(condition: Expression, atomsOf: Expression => Set[Int]): Option[JoinEquality] = condition match {
    case Equality(left, right)
        if atomsOf(left).size == 1 && atomsOf(right).size == 1 && atomsOf(left) != atomsOf(right) =>
      Some(
        JoinEquality(
          condition,
          KeyOperand(atomsOf(left).head, narrow(left)),
          KeyOperand(atomsOf(right).head, narrow(right))))
    case _ => None
  }

  /** Integers of every width have the same words, so one column is the same operand whatever it is compared with. */
  def narrow(value: Expression): Expression = value match {
    case Cast(child, to, _, _)
        if WordTypes.areIntegers(child.dataType) && WordTypes.areIntegers(to) && Cast.canUpCast(child.dataType, to) =>
      narrow(child)
    case other => other
  }
}

/** Columns that must be equal. A composite key has several parts, each a set of equations that hang together. */
private final case class Variable(parts: Seq[Seq[JoinEquality]]) {
  val equations: Seq[JoinEquality] = parts.flatten
  val atoms: Seq[Int] = equations.flatMap(_.operands).map(_.atom).distinct.sorted

  /** Whether an atom's value is its own key. If not, the key is a hash, and the equations must still be tested. */
  val isExact: Boolean = parts.size == 1 && equations.forall(_.rejectsNulls) &&
    equations.flatMap(_.operands).forall { operand =>
      WordTypes.areExact(operand.value.dataType) && PlanEquivalence.holds(operand.value, values(operand.atom).head)
    }

  def values(atom: Int): Seq[Expression] = parts.map(_.flatMap(_.operands).find(_.atom == atom).get.value)

  def key(atom: Int): Expression =
    if (isExact) values(atom).head
    else
      CollationAwareXxHash64(values(atom).map(v => if (WordTypes.areIntegers(v.dataType)) Cast(v, LongType) else v), 42)
}

private object Variable {
  def among(equations: Seq[JoinEquality]): Seq[Variable] = {
    val classes = equations.foldLeft(Vector.empty[Seq[JoinEquality]]) { (known, equation) =>
      val (touching, apart) = known.partition(_.exists(_.operands.exists(o => equation.operands.exists(o.isSame))))
      apart :+ (touching.flatten :+ equation)
    }
    classes
      .groupBy(part => Variable(Seq(part)).atoms)
      .values
      .map(Variable(_))
      .toSeq
      .sortBy(variable => variable.equations.map(equations.indexOf(_)).min)
  }
}
