package hypercube.spark.runtime.expression

import scala.jdk.CollectionConverters._

import hypercube.core.vector.{ValueKind, VectorExpression, expression => kernels}
import hypercube.core.vector.expression.{Comparisons, Constant, InList, InRange, Logic}
import hypercube.spark.limits.TryUnlessRefused
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types.DecimalType

/** The kernels for comparisons, logic, and the choice among values. */
private final class ConditionRules(compile: Expression => VectorExpression) {
  private val MostComparedInTurn: Int = 64

  def rule: PartialFunction[Expression, VectorExpression] =
    Function.unlift((call: Expression) =>
      Some(call).filter(hasOneDecimalType).collect(logic.orElse(comparisons).orElse(choices)))

  private def logic: PartialFunction[Expression, VectorExpression] = {
    case And(left, right) => Logic.and(compile(left), compile(right))
    case Or(left, right) => Logic.or(compile(left), compile(right))
    case Not(child) => Logic.not(compile(child))
    case IsNotNull(child) => new kernels.IsNotNull(compile(child))
    case IsNull(child) => Logic.not(new kernels.IsNotNull(compile(child)))
  }

  private def comparisons: PartialFunction[Expression, VectorExpression] = {
    case EqualTo(left, right) if isOrdered(left) => equal(left, right)
    case LessThan(left, right) if isOrdered(left) => less(left, right)
    case GreaterThan(left, right) if isOrdered(left) => less(right, left)
    case LessThanOrEqual(left, right) if isOrdered(left) => atMost(left, right)
    case GreaterThanOrEqual(left, right) if isOrdered(left) => atMost(right, left)
    case EqualNullSafe(left, right) if isOrdered(left) =>
      Comparisons.notDistinct(kind(left), compile(left), compile(right))
    case In(value, list) if isOrdered(value) && list.nonEmpty && list.forall(_.isInstanceOf[Literal]) =>
      among(value, list.map(_.eval()))
    case In(value: LeafExpression, list) if isOrdered(value) && list.nonEmpty && list.size <= MostComparedInTurn =>
      list.map(equal(value, _)).reduceLeft(Logic.or)
    case InSet(value, constants) if isOrdered(value) && constants.nonEmpty => among(value, constants.toSeq)
  }

  private def choices: PartialFunction[Expression, VectorExpression] = {
    case choice @ If(condition, value, otherwise) => caseWhen(kind(choice), Seq(condition -> value), Some(otherwise))
    case choice @ CaseWhen(branches, otherwise) => caseWhen(kind(choice), branches, otherwise)
    case choice @ Coalesce(candidates) => new kernels.Coalesce(kind(choice), candidates.map(compile).toVector.asJava)
    case choice @ (_: Least | _: Greatest) if isOrdered(choice) =>
      choice.children.map(compile).reduceLeft(Comparisons.extreme(kind(choice), choice.isInstanceOf[Least], _, _))
    // A kernel that does not decline its batch has met no error.
    case TryEval(attempt) => compile(attempt)
    case TryUnlessRefused(attempt) => compile(attempt)
  }

  private def equal(left: Expression, right: Expression): VectorExpression = (left, right) match {
    case (_, Word(word)) => new InRange(compile(left), word, word)
    case (Word(word), _) => new InRange(compile(right), word, word)
    case _ => Comparisons.equal(kind(left), compile(left), compile(right))
  }

  private def less(left: Expression, right: Expression): VectorExpression = (left, right) match {
    case (_, Word(word)) if word > Long.MinValue => new InRange(compile(left), Long.MinValue, word - 1)
    case (Word(word), _) if word < Long.MaxValue => new InRange(compile(right), word + 1, Long.MaxValue)
    case _ => Comparisons.less(kind(left), compile(left), compile(right))
  }

  private def atMost(left: Expression, right: Expression): VectorExpression = (left, right) match {
    case (_, Word(word)) => new InRange(compile(left), Long.MinValue, word)
    case (Word(word), _) => new InRange(compile(right), word, Long.MaxValue)
    case _ => Logic.not(less(right, left))
  }

  private def among(value: Expression, constants: Seq[Any]): VectorExpression = {
    val (nulls, present) = constants.partition(_ == null)
    val isListed = new InList(kind(value), compile(value), Constants.batches(present, value.dataType).asJava)
    if (nulls.isEmpty) isListed else Logic.or(isListed, Constant.ofNull())
  }

  private def caseWhen(
      kind: ValueKind,
      branches: Seq[(Expression, Expression)],
      otherwise: Option[Expression]): VectorExpression = {
    val compiled = branches.toVector.map { case (condition, value) =>
      new kernels.CaseWhen.Branch(compile(condition), compile(value))
    }
    new kernels.CaseWhen(kind, compiled.asJava, otherwise.map(compile).getOrElse(Constant.ofNull()))
  }

  private def kind(expression: Expression): ValueKind = ValueKinds.of(expression.dataType)

  /** Spark's analyser sees to this, but an expression that a rule has built need not have passed it. */
  private def hasOneDecimalType(call: Expression): Boolean =
    call.children.map(_.dataType).filter(_.isInstanceOf[DecimalType]).distinct.size <= 1

  private def isOrdered(expression: Expression): Boolean = kind(expression) != ValueKind.OPAQUE

  private object Word {
    def unapply(constant: Literal): Option[Long] =
      Option.when(constant.value != null && WordTypes.areExact(constant.dataType))(WordTypes.of(constant))
  }
}
