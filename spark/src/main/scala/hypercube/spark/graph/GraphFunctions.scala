package hypercube.spark.graph

import java.util.Locale

import hypercube.spark.logical.TableFunction
import hypercube.spark.rings.{AccountList, SearchArguments}
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/** The SQL table functions `reach`, `shortest_paths` and `components`, which docs/guide/graph.md describes. */
object GraphFunctions {
  private val Required = Seq("transfers", "src", "dst")
  private val OfASearch = Seq("from", "to", "max_length", "time", "direction", "max_fanout")
  private val Longest = 64

  def install(extensions: SparkSessionExtensions): Unit = {
    def inject(name: String, optional: Seq[String], result: String)(plan: Call => LogicalPlan): Unit =
      extensions.injectTableFunction(TableFunction.describe(name, Required, optional, s"Returns $result.") { byName =>
        plan(new Call(new SearchArguments(name, byName)))
      })
    inject("reach", OfASearch, "each account that can be reached, as (start, account, length)")(_.reach)
    inject("shortest_paths", OfASearch, "one shortest path for each pair, as (length, accounts, hops)")(_.shortestPaths)
    inject("components", Seq("max_fanout"), "each account with the least that it is connected to")(_.components)
    extensions.injectOptimizerRule(_ => DropUnreadHops)
    extensions.injectPlannerStrategy(_ => GraphQuestionExec)
  }

  private final class Call(arguments: SearchArguments) {
    import arguments.{constant, refuse, table}

    private val (src, dst) = (columnOf(arguments.src), columnOf(arguments.dst))

    private val accountType: DataType = Seq("src" -> src, "dst" -> dst).map {
      case (_, column) if column.dataType == StringType && src.dataType == StringType => StringType
      case (_, column) if isWhole(column.dataType) && isWhole(src.dataType) => column.dataType
      case (parameter, column) =>
        refuse(
          parameter,
          s"accounts are all whole numbers or all plain text, and '${column.name}' holds ${column.dataType.sql}; " +
            "convert it in TABLE(SELECT ...)")
    }.distinct match {
      case Seq(both) => both
      case _ => LongType
    }

    private val keyType: DataType = if (accountType == StringType) StringType else LongType

    private val maxFanout: Option[Long] = wholeNumber("max_fanout", Long.MaxValue, "a whole number from 1")

    def reach: LogicalPlan = {
      val output = Seq(made("start", keyType), made("account", keyType), made("length", IntegerType), isHub)
      answer(search(Question.Reach(maxLength(usual = 6)), output, None))(
        "start" -> cast(output(0), accountType),
        "account" -> cast(output(1), accountType),
        "length" -> output(2))
    }

    def shortestPaths: LogicalPlan = {
      val transfer = CreateStruct(table.output)
      val output = Seq(
        made("length", IntegerType),
        made("accounts", ArrayType(keyType)),
        isHub,
        made("hops", ArrayType(transfer.dataType, containsNull = false)))
      answer(search(Question.ShortestPaths(maxLength(usual = 10)), output, Some(transfer)))(
        "length" -> output(0),
        "accounts" -> cast(output(1), ArrayType(accountType)),
        "hops" -> output(3))
    }

    def components: LogicalPlan = {
      val output = Seq(made("account", keyType), made("component", keyType), isHub)
      answer(asked(Question.Components, Direction.Both, None, None, Nil, output))(
        "account" -> cast(output(0), accountType),
        "component" -> cast(output(1), accountType))
    }

    private lazy val isHub: Attribute = made("is_hub", BooleanType)

    /** The operator's own names differ from the result's, so the optimiser keeps the aliases that tell two copies apart. */
    private def made(name: String, dataType: DataType): Attribute =
      AttributeReference(s"_$name", dataType, nullable = false)()

    private def answer(rows: LogicalPlan)(columns: (String, Expression)*): LogicalPlan =
      Project(
        (columns ++ maxFanout.map(_ => "is_hub" -> isHub)).map { case (name, value) => Alias(value, name)() },
        rows)

    private def search(question: Question, output: Seq[Attribute], transfer: Option[Expression]): LogicalPlan = {
      val starts = listOf("from").getOrElse(refuse("from", "give the accounts to start from"))
      asked(question, direction, time, transfer, starts +: listOf("to").toSeq, output)
    }

    private def asked(
        question: Question,
        way: Direction,
        time: Option[Expression],
        transfer: Option[Expression],
        lists: Seq[LogicalPlan],
        output: Seq[Attribute]): LogicalPlan = {
      val (payer, payee) = (Alias(cast(src, keyType), "_payer")(), Alias(cast(dst, keyType), "_payee")())
      val (when, whole) = (time.map(Alias(_, "_time")()), transfer.map(Alias(_, "_transfer")()))
      val transfers = Project(Seq(payer, payee) ++ when ++ whole, table)
      GraphQuestion(
        question,
        way,
        maxFanout,
        payer.toAttribute,
        payee.toAttribute,
        when.map(_.toAttribute),
        whole.map(_.toAttribute),
        lists.map(_.output.head),
        output,
        transfers +: lists
      )
    }

    private def listOf(parameter: String): Option[LogicalPlan] = arguments.accounts(parameter).map { list =>
      val rows = list match {
        case AccountList.Queried(query) => query.child
        case AccountList.Written(accounts) =>
          val column = AttributeReference("account", accounts.headOption.fold(keyType)(_.dataType))()
          LocalRelation(Seq(column), accounts.map(own => InternalRow(own.value)))
      }
      val account = rows.output.head
      if (!isWhole(account.dataType) && !account.dataType.isInstanceOf[StringType] && account.dataType != NullType)
        refuse(parameter, s"accounts are whole numbers or text, not ${account.dataType.sql}")
      val key = Alias(cast(account, keyType), s"_$parameter")()
      Filter(IsNotNull(key.toAttribute), Project(Seq(key), rows))
    }

    private def maxLength(usual: Int): Int =
      wholeNumber("max_length", Longest.toLong, s"a whole number from 1 to $Longest").fold(usual)(_.toInt)

    private def direction: Direction = {
      val byName = Seq(Direction.Forward, Direction.Backward, Direction.Both).map(own => lower(own) -> own).toMap
      constant("direction", "'forward', 'backward' or 'both'") {
        case Literal(name: UTF8String, _) if byName.contains(lower(name)) => byName(lower(name))
      }.getOrElse(Direction.Forward)
    }

    /** In a type that has the column's order, and fits a word. */
    private def time: Option[Expression] = arguments.timeColumn.map(columnOf).map { column =>
      column.dataType match {
        case FloatType | DoubleType => cast(column, DoubleType)
        case own: DecimalType if own.precision <= Decimal.MAX_LONG_DIGITS => UnscaledValue(column)
        case own: DecimalType => refuse("time", s"${own.sql} has over 18 digits; convert it in TABLE(SELECT ...)")
        case _: NumericType => cast(column, LongType)
        case _ => column
      }
    }

    private def wholeNumber(parameter: String, most: Long, wanted: String): Option[Long] = constant(parameter, wanted) {
      case Literal(value: Number, kind) if isWhole(kind) && value.longValue >= 1 && value.longValue <= most =>
        value.longValue
    }

    private def columnOf(field: StructField): Attribute = table.output.find(_.name.equalsIgnoreCase(field.name)).get
  }

  private def lower(name: AnyRef): String = name.toString.toLowerCase(Locale.ROOT)

  private def isWhole(dataType: DataType): Boolean = dataType match {
    case ByteType | ShortType | IntegerType | LongType => true
    case own: DecimalType => own.scale == 0 && own.precision <= Decimal.MAX_LONG_DIGITS
    case _ => false
  }

  private def cast(value: Expression, to: DataType): Expression =
    if (value.dataType == to) value else Cast(value, to, Some(SQLConf.get.sessionLocalTimeZone))
}
