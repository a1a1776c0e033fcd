package hypercube.spark.functions

import org.apache.spark.sql.hypercube.PlanInternals
import java.util.Locale

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.logical.WrittenCast
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.analysis.{caseInsensitiveResolution, UnresolvedAlias}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.parser.ParserInterface
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.{toPrettySQL, CharVarcharUtils}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{DataType, StructField}

/**
 * A function that is written in SQL. A call is replaced by the body, so the planner sees what it would if the body were
 * written out. The body is analysed apart from the query that calls it, and so cannot see that query's names.
 *
 * @param fullName finds the function again
 * @param parameterList empty if there are no parameters
 * @param returns empty if the body decides
 * @param analyse analyses and checks a plan in the function's own scope
 * @param exactly makes the cast of an argument fail where it would change the value
 */
final class SqlFunction(
    val fullName: Seq[String],
    parameterList: String,
    val givesTable: Boolean,
    returns: String,
    body: String,
    parser: ParserInterface,
    analyse: java.util.function.UnaryOperator[LogicalPlan],
    exactly: java.util.function.Function[Cast, Expression]) {
  private def name: String = fullName.last

  /** All that decides what a call gives. */
  def definition: Seq[String] = Seq(parameterList, givesTable.toString, returns, body)

  private lazy val parameters: Seq[StructField] =
    if (parameterList.isEmpty) Nil else declared(parser.parseRoutineParam(parameterList))

  /** Throws unless the definition is sound. A body that needs a parameter's value, as `rings` may, is checked only up to there. */
  def check(): Unit = {
    if (parameters.dropWhile(defaultOf(_).isEmpty).exists(defaultOf(_).isEmpty))
      refuse("put the parameters that have defaults last")
    for (own <- parameters; value <- defaultOf(own) if value.contextIndependentFoldable) passed(value, own).eval()
    val binding = binder(parameters.map(defaultOf))
    try expand(binding)
    catch { case mistake @ (_: AnalysisException | _: CodedException) if binding.lacksAConstant(mistake.getMessage) => }
  }

  private[functions] def valueOf(arguments: Seq[Expression]): Expression = {
    val binding = bound(arguments)
    val label = s"$name(${arguments.map(toPrettySQL(_)).mkString(", ")})"
    val value = explained(expand(binding)).expressions.head.children.head
    if (WaitingCall.mustWait(arguments) && binding.isReadInSubquery(value)) WaitingCall(this, arguments, value.dataType)
    else ExpandedCall(binding.inValue(value), fullName, definition)(label)
  }

  private[functions] def tableOf(arguments: Seq[Expression]): LogicalPlan = {
    val binding = bound(arguments)
    SubqueryAlias(name, marked(binding.inTable(explained(expand(binding)))))
  }

  /** Tells that the rows depend on this definition, and drops none. */
  private def marked(rows: LogicalPlan): LogicalPlan =
    Filter(ExpandedCall(Literal.TrueLiteral, fullName, definition)(name), rows)

  private def expand(binding: ParameterBinding): LogicalPlan = {
    val analysed = binding.analysed(if (givesTable) parser.parseQuery(body) else scalarQuery, analyse(_))
    analysed match {
      case _ if givesTable => withDeclaredColumns(analysed)
      case Project(Seq(_: Alias), _: OneRowRelation) => analysed
      case _ => refuse("outside a subquery, its value cannot have an aggregate, a window or a generator")
    }
  }

  private def scalarQuery: LogicalPlan = {
    val value = parser.parseExpression(body) match {
      case ScalarSubquery(Project(Seq(only), _: OneRowRelation), _, _, _, _, _, _) =>
        only.transformDown { case UnresolvedAlias(child, _) => child }
      case other => other
    }
    val result = if (returns.isEmpty) value else Cast(value, withoutLengths(parser.parseDataType(returns)))
    Project(Seq(Alias(result, name)()), OneRowRelation())
  }

  private def withDeclaredColumns(rows: LogicalPlan): LogicalPlan = if (returns.isEmpty) rows
  else {
    val columns = declared(parser.parseTableSchema(returns))
    if (columns.size != rows.output.size)
      refuse(s"it declares ${columns.size} columns, and its query gives ${rows.output.size}")
    Project(columns.lazyZip(rows.output).map((own, value) => Alias(converted(value, own), own.name)()), rows)
  }

  private def bound(arguments: Seq[Expression]): ParameterBinding = {
    val signature = FunctionSignature(parameters.map(own => InputParameter(own.name, defaultOf(own))))
    if (arguments.size > parameters.size) refuse(s"it has ${parameters.size} parameters, not ${arguments.size}")
    if (arguments.exists(_.exists(_.isInstanceOf[FunctionTableSubqueryArgumentExpression])))
      refuse("a TABLE cannot be its argument")
    val inOrder = NamedParametersSupport.defaultRearrange(signature, arguments, name, caseInsensitiveResolution)
    binder(inOrder.map(Some(_)))
  }

  private def binder(arguments: Seq[Option[Expression]]): ParameterBinding = {
    val values = parameters.lazyZip(arguments).map((own, value) => own -> value.map(passed(_, own)))
    // A check stands between an argument and its cast.
    val unchecked = values.zip(arguments).collect {
      case ((own, Some(cast: Cast)), Some(value)) if (cast ne value) && (cast.child ne value) =>
        own.name -> WrittenCast.marked(cast.copy(child = value, evalMode = EvalMode.TRY))
    }
    new ParameterBinding(name, values, unchecked.toMap, refuse)
  }

  private def passed(argument: Expression, to: StructField): Expression =
    if (argument.dataType == to.dataType) argument else exactly(castOf(argument, to))

  private def defaultOf(parameter: StructField): Option[Expression] = PlanInternals.defaultOf(parameter).map { text =>
    val value = Alias(parser.parseExpression(text), parameter.name)()
    analyse(Project(Seq(value), OneRowRelation())) match {
      case Project(Seq(Alias(constant, _)), _: OneRowRelation) if !SubqueryExpression.hasSubquery(constant) => constant
      case _ => refuse(s"the default of ${parameter.name} must be a constant")
    }
  }

  private def converted(value: Expression, to: StructField): Expression =
    if (value.dataType == to.dataType) value else castOf(value, to)

  /** The definition has asked for this type, so no rule may look through the cast as it does through one of Spark's. */
  private def castOf(value: Expression, to: StructField): Cast = {
    val cast = Cast(value, to.dataType, Some(SQLConf.get.sessionLocalTimeZone))
    if (cast.checkInputDataTypes().isSuccess) WrittenCast.marked(cast)
    else refuse(s"${to.name} is ${to.dataType.sql}, and cannot be made from ${value.dataType.sql}")
  }

  private def declared(fields: Seq[StructField]): Seq[StructField] = {
    if (fields.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < fields.size) refuse("it declares a name twice")
    if (fields.exists(!_.nullable)) refuse("nothing that it declares can be NOT NULL")
    fields.tapEach(own => withoutLengths(own.dataType))
  }

  private def withoutLengths(dataType: DataType): DataType =
    if (CharVarcharUtils.hasCharVarchar(dataType)) refuse(s"write STRING for ${dataType.sql}") else dataType

  /** The mistake's position is in the body, which the caller has not written. */
  private def explained(plan: => LogicalPlan): LogicalPlan =
    try plan
    catch { case mistake: AnalysisException => refuse(mistake.message.stripSuffix(".")) }

  private[functions] def refuse(reason: String): Nothing =
    throw new CodedException(ErrorCode.BAD_SQL, s"The function $name cannot be used: $reason.")
}
