package hypercube.spark.rings

import hypercube.spark.logical.{Repeatability, SubplanCopy}
import java.math.BigDecimal

import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationDef, CTERelationRef, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/** Reads and checks the arguments of one call of `rings`, `paths` or another function over a table of transfers. */
private[spark] final class SearchArguments(function: String, byName: Map[String, Expression]) {
  import SearchArguments._

  val table: LogicalPlan = byName("transfers") match {
    case argument: FunctionTableSubqueryArgumentExpression if !argument.hasRepartitioning => argument.plan
    case _ => refuse("transfers", "write TABLE(name) or TABLE(SELECT ...)")
  }

  val (src, dst) = (accountColumn("src"), accountColumn("dst"))

  /** The table that every hop reads. */
  private lazy val source: CTERelationDef = CTERelationDef(sameForEveryHop(table))

  private var lists = Vector.empty[CTERelationDef]

  /** What the rules and the lists of accounts that have been asked for refer to. */
  def definitions: Seq[CTERelationDef] = source +: lists

  private[rings] def rules: HopRules = HopRules(
    () => CTERelationRef(source.id, _resolved = true, source.output, source.isStreaming),
    src.name,
    dst.name,
    timing,
    money)

  /** @param usualLeast the least length if none is given */
  def lengths(fewest: Int, usualLeast: Int): Range = {
    def length(parameter: String) = constant(parameter, s"a whole number from $fewest to $Longest") {
      case Literal(length: Number, _: NumericType) if (fewest.toLong to Longest).exists(_ == length) => length.intValue
    }
    val (least, most) = (length("min_length"), length("max_length"))
    val shortest = least.getOrElse(most.fold(usualLeast)(_.min(usualLeast)))
    if (most.exists(_ < shortest)) refuse("max_length", s"it is below min_length, which is $shortest")
    shortest to most.getOrElse(least.getOrElse(UsualMost))
  }

  /** Only an argument that is left out, or is a plain NULL, asks for all accounts. */
  def accounts(parameter: String): Option[AccountList] = byName(parameter) match {
    case query: FunctionTableSubqueryArgumentExpression => Some(queried(parameter, query))
    case constant => Option.when(constant.dataType != NullType)(written(parameter))
  }

  def timeColumn: Option[StructField] = column("time", "timestamps, dates or numbers")(isTime)

  private def queried(parameter: String, query: FunctionTableSubqueryArgumentExpression): AccountList = {
    val columns = query.plan.output
    if (columns.size != 1 || query.hasRepartitioning) refuse(parameter, "write TABLE(SELECT ...) with one column")
    if (isText(src.dataType) != isText(columns.head.dataType))
      refuse(
        parameter,
        s"it holds ${columns.head.dataType.sql}, and the column '${src.name}' holds ${src.dataType.sql}")
    lists :+= CTERelationDef(sameForEveryHop(query.plan))
    AccountList.Queried(lists.last)
  }

  private def written(parameter: String): AccountList = {
    val listed = constant(parameter, "an account, an array of accounts or TABLE(SELECT ...)") {
      case Literal(all: ArrayData, ArrayType(kind, _)) =>
        all.toObjectArray(kind).toSeq.filter(_ != null).map(Literal(_, kind))
      case one => Seq(one)
    }.getOrElse(Nil)
    if (isText(src.dataType) && !listed.forall(account => isText(account.dataType)))
      refuse(parameter, s"the column '${src.name}' holds text, so put the account in quotes")
    AccountList.Written(listed)
  }

  def refuse(parameter: String, advice: String): Nothing =
    throw new AnalysisException(
      s"[BAD_ARGUMENT] $function cannot use its argument `$parameter`: $advice.",
      line = None) {}

  private def accountColumn(parameter: String): StructField =
    column(parameter, "values that can be sorted")(RowOrdering.isOrderable).getOrElse(
      refuse(parameter, "name a column"))

  private def timing: Option[HopRules.Timing] = {
    val window = constant("window", "an interval or a number") { case span if isSpan(span.dataType) => span }
    val ordered = constant("ordered", "true or false") { case Literal(ordered: Boolean, _) => ordered }
    val time = timeColumn
    if (time.isEmpty && (window.nonEmpty || ordered.contains(true))) refuse("time", "name the column of times")
    time.map { column =>
      val span = window.map(ExactBounds.spanOver(column.dataType, _))
      HopRules.Timing(column.name, column.dataType, ordered.getOrElse(true), span)
    }
  }

  private def money: Option[HopRules.Money] = {
    val tolerance = constant("tolerance", "a fraction from 0 to 1") {
      case Literal(value, _: NumericType) if isFraction(value.toString) => exact(value.toString)
    }
    (column("amount", "numbers")(_.isInstanceOf[NumericType]), tolerance) match {
      case (Some(amount), Some(tolerance)) => Some(HopRules.Money(amount.name, amount.dataType, tolerance))
      case (None, None) => None
      case (None, _) => refuse("amount", "name the column that the tolerance applies to")
      case (_, None) => refuse("tolerance", "say what fraction of the amount a hop may lose, such as 0.05")
    }
  }

  /** The column that the argument names. Text is no time or amount, since it would be compared as text. */
  private def column(parameter: String, wanted: String)(fits: DataType => Boolean): Option[StructField] =
    constant(parameter, "a column's name in quotes") { case Literal(name: UTF8String, _) => name.toString }.map {
      name =>
        val found = table.output.filter(_.name.equalsIgnoreCase(name)).distinctBy(_.exprId) match {
          case Seq(only) => only
          case Seq() =>
            refuse(parameter, s"there is no column '$name' among ${table.output.map(_.name).mkString(", ")}")
          case _ => refuse(parameter, s"several columns are named '$name'; rename all but one in TABLE(SELECT ...)")
        }
        if (fits(found.dataType)) StructField(name, found.dataType)
        else
          refuse(
            parameter,
            s"the column '$name' holds ${found.dataType.sql}, not $wanted; convert it in TABLE(SELECT ...)")
    }

  /** An argument that is left out or NULL has no value. */
  def constant[T](parameter: String, wanted: String)(read: PartialFunction[Literal, T]): Option[T] = {
    val argument = byName(parameter)
    def wrong = refuse(parameter, s"give $wanted, not ${argument.sql}")
    if (!argument.foldable) wrong
    Option(argument.eval()).map(value =>
      readingsOf(Literal(value, argument.dataType)).collectFirst(read).getOrElse(wrong))
  }
}

private object SearchArguments {
  private val UsualMost = 3
  private val Longest = 16

  /** A parameter from the command line is text, whatever it stands for. */
  private def readingsOf(constant: Literal): Seq[Literal] = constant +: (constant.value match {
    case text: UTF8String =>
      val written = text.toString.trim
      Seq(
        written.toIntOption.map(Literal(_)),
        written.toDoubleOption.map(Literal(_)),
        written.toBooleanOption.map(Literal(_))).flatten
    case _ => Nil
  })

  /** Spark copies the table for each hop, and a LIMIT through ties, in it or in a WITH that it reads, must choose once. */
  private def sameForEveryHop(table: LogicalPlan): LogicalPlan = {
    val mayChoose = Repeatability.makesAChoice(table) || table.containsPattern(TreePattern.CTE)
    if (mayChoose && !PlanInternals.readsOuterRows(table)) SubplanCopy(table)(new Object) else table
  }

  private def isText(dataType: DataType): Boolean = dataType.isInstanceOf[StringType]

  private def isTime(dataType: DataType): Boolean = dataType match {
    case TimestampType | TimestampNTZType | DateType | _: NumericType => true
    case _ => false
  }

  /** Spark reads text that is added to a number or a date as a number. */
  private def isSpan(dataType: DataType): Boolean = dataType match {
    case _: DayTimeIntervalType | _: YearMonthIntervalType | CalendarIntervalType => true
    case _: NumericType | _: StringType => true
    case _ => false
  }

  private def isFraction(number: String): Boolean = number.toDouble >= 0 && number.toDouble <= 1

  /** As a decimal, so that a Python client's 0.05 finds the same rings as SQL's. */
  private def exact(number: String): Literal = {
    val fraction = new BigDecimal(number).stripTrailingZeros
    if (fraction.scale > 0) Literal(fraction) else Literal(fraction.intValue)
  }
}
