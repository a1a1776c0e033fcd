package hypercube.spark.functions

import hypercube.spark.logical.{Repeatability, WrittenCast}
import org.apache.spark.sql.catalyst.analysis.SQLFunctionExpression
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{BooleanType, DataType, StructField}

/**
 * Puts one call's arguments into a function's body. A constant goes in before the body is analysed, since `rings` or a LIMIT
 * may need its value. Any other argument is a placeholder until then, so that the body's names cannot mean its columns.
 *
 * @param arguments each has its parameter's type. One is missing while a definition is being checked
 * @param unchecked by parameter, each argument whose cast is checked for rounding, with a cast that cannot fail
 */
private[functions] final class ParameterBinding(
    function: String,
    arguments: Seq[(StructField, Option[Expression])],
    unchecked: Map[String, Expression],
    refuse: String => Nothing) {
  import ParameterBinding._

  private val standIns: Seq[Expression] = arguments.map { case (parameter, value) =>
    value
      .filter(_.foldable)
      .getOrElse(Placeholder(parameter.name, parameter.dataType, value.forall(_.nullable), NamedExpression.newExprId))
  }

  private val values: Seq[(Placeholder, Expression)] =
    standIns.zip(arguments).collect { case (parameter: Placeholder, (_, Some(value))) => parameter -> value }

  def analysed(body: LogicalPlan, analyse: LogicalPlan => LogicalPlan): LogicalPlan = {
    val hasGroupingSets = ParsedFields.exists(body)(_.isInstanceOf[BaseGroupingSets])
    val byName = arguments.lazyZip(standIns).map { case ((parameter, _), value) =>
      val own = if (hasGroupingSets && value.foldable) ConstantKey(value, parameter.name) else value
      ParameterNames.lower(parameter.name) -> withDeclaredCollation(own)
    }
    new ParameterNames(function, byName.toMap, refuse)
      .analysed(body, if (hasGroupingSets) analyse.compose(ConstantKey.onlyInKeys) else analyse)
  }

  /** Whether the analysis has failed where the value of a parameter is needed. */
  def lacksAConstant(mistake: String): Boolean = standIns.exists {
    case unknown: Placeholder =>
      mistake.contains("FOLDABLE") || mistake.contains("[BAD_ARGUMENT]") && mistake.contains(unknown.sql)
    case _ => false
  }

  def isReadInSubquery(body: Expression): Boolean = readInSubqueries(body).nonEmpty

  private def readInSubqueries(body: Expression): Seq[Placeholder] = subqueriesOf(body).flatMap { rows =>
    rows.collectWithSubqueries(_.expressions).flatten.flatMap(_.collect { case parameter: Placeholder => parameter })
  }

  def inValue(body: Expression): Expression = {
    val reread = values.filter { case (parameter, value) => mayDiffer(value) && readings(body, parameter) > 1 }
    if (reread.nonEmpty && subqueriesOf(body).isEmpty) withArgumentsFirst(body)
    else {
      requireDeterministic(reread)
      withChecksOutside(body)
    }
  }

  /**
   * A subquery becomes a join, which computes its keys also for the rows that skip the call. So it reads each argument without
   * the check for rounding, and the call makes that check first.
   */
  private def withChecksOutside(body: Expression): Expression = {
    val read = readInSubqueries(body)
    val (checked, lenient) = values.collect {
      case (parameter, argument) if read.contains(parameter) && unchecked.contains(parameter.name) =>
        argument -> (parameter -> unchecked(parameter.name))
    }.unzip
    val value = new Filling(lenient ++ values).filled(body, depth = 0)
    checked.lazyZip(lenient.map(_._2)).map(EqualNullSafe(_, _)).foldRight(value) { (check, rest) =>
      if (rest.dataType == BooleanType) And(check, rest) else If(check, rest, Literal(null, rest.dataType))
    }
  }

  def inTable(body: LogicalPlan): LogicalPlan = {
    requireDeterministic(values)
    new Filling(values).filled(body, depth = 0)
  }

  private def requireDeterministic(reread: Seq[(Placeholder, Expression)]): Unit =
    for ((parameter, value) <- reread if !value.deterministic) refuse(computeFirst(parameter))

  /**
   * Computes what may differ once, as `transform(array(struct(parts)), call -> body)[0]`. Spark's `With` would not do, since
   * it is written out within a CASE. The rest of each argument stays where the body reads it, under the body's conditions.
   */
  private def withArgumentsFirst(body: Expression): Expression = {
    val first = values.flatMap { case (parameter, value) =>
      if (!value.deterministic && readings(body, parameter) > 1) Seq(value) else partsOutsideLambda(value)
    }
    val all = CreateNamedStruct(first.zipWithIndex.flatMap { case (part, at) => Seq(Literal(s"part$at"), part) })
    val call = NamedLambdaVariable("arguments", all.dataType, nullable = false)
    def inLambda(part: Expression): Expression = first.indexWhere(_ eq part) match {
      case -1 => part.mapChildren(inLambda)
      case at => GetStructField(call, at)
    }
    val value = body.transformUp { case parameter: Placeholder =>
      valueOf(parameter, values).fold[Expression](parameter)(inLambda)
    }
    GetArrayItem(ArrayTransform(CreateArray(Seq(all)), LambdaFunction(value, Seq(call))), Literal(0))
  }

  /** @param among the first value for a parameter counts */
  private final class Filling(among: Seq[(Placeholder, Expression)]) {
    def filled(plan: LogicalPlan, depth: Int): LogicalPlan =
      plan.mapExpressions(filled(_, depth)).mapChildren(filled(_, depth))

    /** @param depth the subqueries between the call and this value */
    def filled(value: Expression, depth: Int): Expression = value match {
      case ConstantKey(constant, _) => constant
      case parameter: Placeholder => valueOf(parameter, among).fold(value)(argumentFor(parameter, _, depth))
      case subquery: SubqueryExpression =>
        val plan = filled(subquery.plan, depth + 1)
        if (plan eq subquery.plan) subquery
        else subquery.withNewPlan(plan).withNewOuterAttrs(SubExprUtils.getOuterReferences(plan))
      // Spark would take an aggregate of nothing but the caller's columns for the caller's own.
      case total: AggregateExpression if total.references.isEmpty =>
        for (parameter <- total.collect { case own: Placeholder => own } if valueOf(parameter, among).exists(readsRows))
          refuse(
            s"an aggregate in its body reads nothing but ${parameter.name}, whose argument must then be a constant")
        total.mapChildren(filled(_, depth))
      case _ => value.mapChildren(filled(_, depth))
    }
  }

  private def valueOf(parameter: Placeholder, among: Seq[(Placeholder, Expression)]): Option[Expression] =
    among.find(_._1 == parameter).map(_._2)

  private def argumentFor(parameter: Placeholder, value: Expression, depth: Int): Expression =
    if (depth > 0 && !value.deterministic) refuse(computeFirst(parameter))
    else if (depth == 0 || !readsRows(value)) value
    else if (depth > 1) refuse(s"a subquery within a subquery reads ${parameter.name}, which must then be a constant")
    else if (value.exists(isBeyondColumns)) refuse(computeFirst(parameter))
    else value.transformUp { case column: Attribute => OuterReference(column) }

  private def computeFirst(parameter: Expression): String =
    s"make the argument for ${parameter.sql} a column first, in a subquery or a WITH"
}

private object ParameterBinding {
  private final case class Placeholder(name: String, dataType: DataType, nullable: Boolean, id: ExprId)
      extends LeafExpression
      with Unevaluable {
    override def sql: String = s"the parameter $name"
  }

  /** Spark gives the collation of a cast a column's weight. That of a placeholder would have only a literal's. */
  private def withDeclaredCollation(value: Expression): Expression =
    if (isBinaryStable(value.dataType)) value
    else WrittenCast.marked(Cast(value, value.dataType, Some(SQLConf.get.sessionLocalTimeZone)))

  private def subqueriesOf(value: Expression): Seq[LogicalPlan] =
    value.collect { case subquery: SubqueryExpression => subquery.plan }

  /** Whether two copies of an argument may have different values. Those of an uncorrelated subquery share one result. */
  private def mayDiffer(value: Expression): Boolean = !value.deterministic || value.exists {
    case subquery: SubqueryExpression => subquery.isCorrelated && Repeatability.makesAChoice(subquery.plan)
    case _ => false
  }

  /** What a lambda cannot have, or what may yet become a subquery. A part stays with the variables that it may read. */
  private def partsOutsideLambda(value: Expression): Seq[Expression] = value match {
    case _: SubqueryExpression | _: InSubquery | _: AggregateExpression | _: WindowExpression => Seq(value)
    case _: Generator | _: PythonFuncExpression => Seq(value)
    case _: Placeholder | _: WaitingCall | _: SQLFunctionExpression => Seq(value)
    case _: HigherOrderFunction | _: With => Seq(value).filter(_.children.exists(partsOutsideLambda(_).nonEmpty))
    case _ => value.children.flatMap(partsOutsideLambda)
  }

  /** A lambda may run many times, and Spark may write out the shared operand of a BETWEEN. */
  private def readings(body: Expression, parameter: Placeholder): Int = body match {
    case _: LambdaFunction | _: CommonExpressionDef => 2 * body.children.map(readings(_, parameter)).sum
    case call: RuntimeReplaceable => readings(call.replacement, parameter)
    case _ => if (body == parameter) 1 else body.children.map(readings(_, parameter)).sum
  }

  private def readsRows(value: Expression): Boolean = value.references.nonEmpty || value.exists(isBeyondColumns)

  /** What cannot be handed to a subquery as its outer row's value. */
  private def isBeyondColumns(part: Expression): Boolean = part match {
    case _: AggregateExpression | _: WindowExpression | _: Generator | _: OuterReference => true
    case _: NamedLambdaVariable | _: LateralColumnAliasReference => true
    case subquery: SubqueryExpression => subquery.isCorrelated
    case _ => false
  }
}
