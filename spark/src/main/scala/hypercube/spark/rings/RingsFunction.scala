package hypercube.spark.rings

import java.math.BigDecimal

import hypercube.spark.recognise.{Repeatability, SubplanCopy}
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.caseInsensitiveResolution
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{
  CTERelationDef,
  CTERelationRef,
  FunctionSignature,
  InputParameter,
  LogicalPlan,
  NamedParametersSupport,
  WithCTE
}
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/** The SQL table function `rings`, which docs/rings.md describes. It reads its arguments into a [[RingSearch]]. */
object RingsFunction {
  private val Name = "rings"
  private val DefaultLength = 3
  private val LongestRing = 16
  private val Required = Seq("transfers", "src", "dst")
  private val Optional = Seq("min_length", "max_length", "time", "window", "amount", "tolerance", "ordered")
  private val Signature =
    FunctionSignature(Required.map(InputParameter(_)) ++ Optional.map(InputParameter(_, Some(Literal(null)))))

  /** For `SparkSessionExtensions.injectTableFunction`. */
  val description: (FunctionIdentifier, ExpressionInfo, Seq[Expression] => LogicalPlan) = {
    val usage = s"_FUNC_(TABLE(transfers), src, dst[, ${Optional.mkString(", ")}]) - " +
      "Returns each ring of distinct accounts once, as (length, accounts, hops)."
    val info = new ExpressionInfo(getClass.getName, null, Name, usage, "", "", "", "table_funcs", "", "", "built-in")
    (FunctionIdentifier(Name), info, expand)
  }

  private def expand(written: Seq[Expression]): LogicalPlan = {
    val inOrder = NamedParametersSupport.defaultRearrange(Signature, written, Name, caseInsensitiveResolution)
    val arguments = new Arguments((Required ++ Optional).zip(inOrder).toMap)
    val source = CTERelationDef(sameForEveryHop(arguments.table))
    val joins =
      arguments.search.plan(() => CTERelationRef(source.id, _resolved = true, source.output, source.isStreaming))
    WithCTE(joins, Seq(source))
  }

  /** Spark copies the table for each hop, and a LIMIT through ties, in it or in a WITH that it reads, must choose once. */
  private def sameForEveryHop(table: LogicalPlan): LogicalPlan = {
    val mayChoose = Repeatability.makesAChoice(table) || table.containsPattern(TreePattern.CTE)
    if (mayChoose && !PlanInternals.readsOuterRows(table)) SubplanCopy(table)(new Object) else table
  }

  private final class Arguments(byName: Map[String, Expression]) {
    val table: LogicalPlan = byName("transfers") match {
      case argument: FunctionTableSubqueryArgumentExpression if !argument.hasRepartitioning => argument.plan
      case _ => refuse("transfers", "write TABLE(name) or TABLE(SELECT ...)")
    }

    def search: RingSearch = {
      val Seq(src, dst) = Seq("src", "dst").map(name =>
        column(name, "values that can be sorted")(RowOrdering.isOrderable).getOrElse(refuse(name, "name a column")))
      RingSearch(src.name, dst.name, lengths, timing, money)
    }

    private def lengths: Range = {
      val Seq(least, most) = Seq("min_length", "max_length").map(constant(_, s"a whole number from 2 to $LongestRing") {
        case Literal(length: Number, _: NumericType) if (2L to LongestRing).exists(_ == length) => length.intValue
      })
      val shortest = least.getOrElse(most.fold(DefaultLength)(_.min(DefaultLength)))
      if (most.exists(_ < shortest)) refuse("max_length", s"it is below min_length, which is $shortest")
      shortest to most.getOrElse(shortest)
    }

    private def timing: Option[RingSearch.Timing] = {
      val window = constant("window", "an interval or a number") { case span if isSpan(span.dataType) => span }
      val ordered = constant("ordered", "true or false") { case Literal(ordered: Boolean, _) => ordered }
      val time = column("time", "timestamps, dates or numbers")(isTime)
      if (time.isEmpty && (window.nonEmpty || ordered.contains(true))) refuse("time", "name the column of times")
      time.map(column => RingSearch.Timing(column.name, column.dataType, ordered.getOrElse(true), window))
    }

    private def money: Option[RingSearch.Money] = {
      val tolerance = constant("tolerance", "a fraction from 0 to 1") {
        case Literal(value, _: NumericType) if isFraction(value.toString) => exact(value.toString)
      }
      (column("amount", "numbers")(_.isInstanceOf[NumericType]), tolerance) match {
        case (Some(amount), Some(tolerance)) => Some(RingSearch.Money(amount.name, tolerance))
        case (None, None) => None
        case (None, _) => refuse("amount", "name the column that the tolerance applies to")
        case (_, None) => refuse("tolerance", "say what fraction of the amount a hop may lose, such as 0.05")
      }
    }

    /** The column that the argument names. Text is no time or amount, since it would be compared as text. */
    private def column(parameter: String, wanted: String)(fits: DataType => Boolean): Option[StructField] =
      constant(parameter, "a column's name in quotes") { case Literal(name: UTF8String, _) => name.toString }.map {
        name =>
          val found = table.output.find(_.name.equalsIgnoreCase(name)).getOrElse {
            refuse(parameter, s"there is no column '$name' among ${table.output.map(_.name).mkString(", ")}")
          }
          if (fits(found.dataType)) StructField(name, found.dataType)
          else
            refuse(
              parameter,
              s"the column '$name' holds ${found.dataType.sql}, not $wanted; convert it in TABLE(SELECT ...)")
      }

    /** An argument that is left out or NULL has no value. */
    private def constant[T](parameter: String, wanted: String)(read: PartialFunction[Literal, T]): Option[T] = {
      val argument = byName(parameter)
      def wrong = refuse(parameter, s"give $wanted, not ${argument.sql}")
      if (!argument.foldable) wrong
      Option(argument.eval()).map(value => read.lift(Literal(value, argument.dataType)).getOrElse(wrong))
    }
  }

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

  private def refuse(parameter: String, advice: String): Nothing =
    throw new AnalysisException(s"[BAD_ARGUMENT] $Name cannot use its argument `$parameter`: $advice.", line = None) {}
}
