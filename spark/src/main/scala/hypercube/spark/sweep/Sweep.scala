package hypercube.spark.sweep

import java.util.Locale

import scala.jdk.CollectionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.fixes.PastedParameter
import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.{
  ResolvedInlineTable,
  UnresolvedInlineTable,
  UnresolvedLeafNode,
  UnresolvedStar
}
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, LateralSubquery, Literal}
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.catalyst.util.QuotingUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.NullType

/**
 * A query that is run for each row of a table of parameters, whose columns come first in its result.
 *
 * A parameter that may be a column is one: the query is joined laterally to the table, so Spark does once all that does not
 * depend on it. One that must be a constant, as the `tolerance` of `rings`, is pasted, and the query is repeated for its values.
 *
 * @param text the table as it was written
 * @param values the parsed table
 * @param sample the query with the values of some row, for the guards. The others differ from it only in constants
 */
final case class Sweep(text: String, values: LogicalPlan, sample: LogicalPlan, parser: Sweep.Parser)
    extends UnresolvedLeafNode {
  override protected def stringArgs: Iterator[Any] = Iterator.empty
}

object Sweep {
  private val MostCopies = 1000
  private val Table = "__sweep"

  /** Parses the query with these values pasted into its text. */
  trait Parser {
    def parse(values: Map[String, Expression]): LogicalPlan
  }

  def of(text: String, values: LogicalPlan, parser: Parser): Sweep = {
    val table = tableOf(values)
    Sweep(text, values, parser.parse(constants(table, table.data.head, table.output.indices)), parser)
  }

  def parametersOf(values: LogicalPlan): java.util.List[String] = tableOf(values).output.map(_.name).asJava

  /** The table's rows as text, in an order that does not depend on theirs. */
  def rowsOf(values: LogicalPlan): String = {
    val table = tableOf(values)
    table.data.map(row => table.output.indices.map(valueOf(table, row, _).sql).mkString(", ")).sorted.mkString("\n")
  }

  /** A resolution rule. */
  final class Expand extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperators { case sweep: Sweep =>
      new Expansion(sweep.text, tableOf(sweep.values), sweep.parser).plan
    }
  }

  private final class Expansion(text: String, table: LocalRelation, parser: Parser) {
    private val all = table.output.indices

    def plan: LogicalPlan = {
      val varying = all.filter(column => table.data.distinctBy(valueOf(table, _, column)).size > 1)
      // A mistake in the query is reported as it would be without the sweep.
      joined(table.data.take(1), Nil)
      val columns = Some(varying).filter(mayBeColumns).getOrElse {
        varying.foldLeft(Seq.empty[Int])((sound, next) => Some(sound :+ next).filter(mayBeColumns).getOrElse(sound))
      }
      def pasted(row: InternalRow) = all.diff(columns).map(valueOf(table, row, _))
      val groups = table.data.groupBy(pasted)
      if (groups.size > MostCopies) {
        val names = varying.diff(columns).map(table.output(_).name).mkString(", ")
        refuse(
          s"$names must be pasted as constants, which makes ${groups.size} copies of the query, and $MostCopies are the most")
      }
      table.data.map(pasted).distinct.map(key => joined(groups(key), columns)) match {
        case Seq(only) => only
        case several => Union(several)
      }
    }

    /** Tries two rows, since Spark allows more beside a single one. */
    private def mayBeColumns(columns: Seq[Int]): Boolean =
      try
        joined(table.data.take(2), columns)
          .collectFirst { case join: LateralJoin => join }
          .forall(join => columns.isEmpty || keepsTotals(join.right.plan) && !hidesAParameter(join.right.plan))
      catch {
        case _: AnalysisException => false
        case mistake: CodedException if Seq(ErrorCode.BAD_SQL, ErrorCode.FORBIDDEN).contains(mistake.code) => false
      }

    /** @param rows agree in all but the columns */
    private def joined(rows: Seq[InternalRow], columns: Seq[Int]): LogicalPlan = {
      val own = table.copy(data = rows).newInstance().asInstanceOf[LocalRelation]
      val references = columns.map(table.output(_).name).map(name => name -> new Reference(name))
      val query = parser.parse(constants(table, rows.head, all.diff(columns)) ++ references)
      val join =
        if (columns.isEmpty) Join(own, query, Inner, None, JoinHint.NONE)
        else LateralJoin(SubqueryAlias(Table, hidden(own)), LateralSubquery(query), Inner, None)
      val pasted = all.diff(columns).map(column => table.output(column).name -> valueOf(table, rows.head, column))
      val whole = new SweptRow(text, table.output.map(_.name), pasted.toMap, isRepeated = rows.size > 1)
        .during(analysed(Project(Seq(UnresolvedStar(None)), join)))
      val (parameters, answers) = whole.output.splitAt(all.size)
      val named = parameters.lazyZip(table.output).map((column, own) => Alias(column, own.name)()) ++ answers
      for (twice <- answers.find(column => table.output.exists(_.name.equalsIgnoreCase(column.name))))
        refuse(s"the query has a column ${twice.name}, which is also a parameter's name. Rename one of them")
      Project(named, new LoosestConditions(rows, own.output).addedTo(whole))
    }
  }

  /**
   * A total over no rows is still a row. Where the rows depend on a parameter, Spark's lateral join keeps that row only if
   * the total is the query's last step.
   */
  private def keepsTotals(query: LogicalPlan): Boolean = query match {
    case _: Project | _: SubqueryAlias => keepsTotals(query.children.head)
    case WithCTE(body, definitions) => keepsTotals(body) && !definitions.exists(_.exists(isSweptTotal))
    case _ => !query.children.exists(_.exists(isSweptTotal))
  }

  private def isSweptTotal(step: LogicalPlan): Boolean = step match {
    case Aggregate(Nil, _, rows, _) => rows.containsAnyPattern(TreePattern.OUTER_REFERENCE, TreePattern.CTE)
    case _ => false
  }

  /** Spark would refuse a parameter in a subquery's own text, but overlooks one that it reads through a WITH. */
  private def hidesAParameter(query: LogicalPlan): Boolean =
    query.subqueriesAll.exists(_.containsPattern(TreePattern.CTE)) && query.exists {
      case definition: CTERelationDef => definition.containsPattern(TreePattern.OUTER_REFERENCE)
      case _ => false
    }

  /** No name in the query can mean a parameter by accident. */
  private def hidden(table: LocalRelation): LocalRelation =
    table.copy(output = table.output.map(column => column.withName(s"${Table}_${column.name}")))

  /** Is pasted as the name of a parameter's column. */
  private final class Reference(name: String) extends Literal(null, NullType) {
    override def sql: String = s" $Table.${QuotingUtils.quoteIdentifier(s"${Table}_$name")} "
  }

  private def constants(table: LocalRelation, row: InternalRow, columns: Seq[Int]): Map[String, Expression] =
    columns.map(column => table.output(column).name -> PastedParameter.of(valueOf(table, row, column))).toMap

  private def valueOf(table: LocalRelation, row: InternalRow, column: Int): Literal = {
    val dataType = table.output(column).dataType
    Literal(if (row.isNullAt(column)) null else row.get(column, dataType), dataType)
  }

  /** Nothing else is analysed, since a night's query has not met its guards yet. */
  private def tableOf(values: LogicalPlan): LocalRelation = Some(values).filter(isWrittenOut).map(analysed) match {
    case Some(SubqueryAlias(_, table: LocalRelation)) =>
      if (table.output.distinctBy(_.name.toLowerCase(Locale.ROOT)).size < table.output.size)
        refuse("it names a parameter twice")
      table
    case _ => refuse("write its parameters as constants, as in SWEEP (VALUES (1, 'a'), (2, 'b') AS p(n, letter))")
  }

  private def isWrittenOut(values: LogicalPlan): Boolean = values match {
    case SubqueryAlias(_, rows @ (_: UnresolvedInlineTable | _: ResolvedInlineTable | _: LocalRelation)) =>
      rows.subqueries.isEmpty
    case _ => false
  }

  private def analysed(plan: LogicalPlan): LogicalPlan = SparkSession.active.sessionState.executePlan(plan).analyzed

  private[sweep] def refuse(reason: String): Nothing =
    throw new CodedException(ErrorCode.BAD_SQL, s"The sweep cannot run: $reason.")
}
