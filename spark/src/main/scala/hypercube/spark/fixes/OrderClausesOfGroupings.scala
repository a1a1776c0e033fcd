package hypercube.spark.fixes

import java.util.Locale

import scala.collection.mutable

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.fixes.BuiltInCalls.{isAggregate, isGenerator, nameOf}
import org.apache.spark.sql.catalyst.analysis._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * Gives the clauses of a grouping their order: the groups, HAVING, windows, a generator such as `explode`, and ORDER BY.
 *
 * Spark resolves HAVING and ORDER BY rightly only just above the aggregate, but puts windows and generators in between. It also takes
 * an aggregate's argument in ORDER BY for a result of that name. Before anything is resolved, this rule therefore lifts the generator
 * out, and has the aggregate compute what the later clauses need as hidden columns. It leaves all other groupings alone.
 */
private object OrderClausesOfGroupings extends Rule[LogicalPlan] with PredicateHelper {

  /** Spark Connect finds a DataFrame's columns by this tag, so a node that has it must keep its output. */
  private val DataFrameId = TreeNodeTag[Long]("plan_id")

  private val UsualOutput = "(?i)col[0-9]*|c[0-9]+|pos|key|value".r

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsDown {
        case Sort(_, _, Clauses(groups), _) if groups.hasGeneratorAsKey => refuseGeneratedKey()
        case Clauses(groups) if groups.hasGeneratorAsKey => refuseGeneratedKey()
        case sort @ Sort(order, _, child @ Clauses(groups), _)
            if child.getTagValue(DataFrameId).isEmpty && groups.misreads(order) =>
          val rewrite = new Rewrite(groups)
          sort.copy(order = order.map(rewrite.sortKey), child = rewrite.result)
        case Clauses(groups) if groups.misplacesGenerator || groups.misreadsHaving => new Rewrite(groups).result
      }

  /** Spark would group by the generator's argument. */
  private def refuseGeneratedKey(): Nothing = throw new CodedException(
    ErrorCode.BAD_SQL,
    "GROUP BY cannot name a generator such as explode, which runs after the grouping. Generate the rows in a subquery, or with LATERAL VIEW."
  )

  private final case class Clauses(aggregate: Aggregate, having: Option[Expression]) {
    val items: Seq[NamedExpression] = aggregate.aggregateExpressions
    val keys: Seq[Expression] = aggregate.groupingExpressions.flatMap {
      case sets: BaseGroupingSets => sets.children
      case key => Seq(key)
    }

    /** The item and its call. Spark refuses several generators, and a nested one. */
    lazy val generator: Option[(NamedExpression, UnresolvedFunction)] =
      items.flatMap(item => item.collect { case call: UnresolvedFunction if isGenerator(call) => item -> call }) match {
        case Seq(only @ (item, call)) if item.children == Seq(call) && !call.arguments.exists(_.isInstanceOf[Star]) =>
          Some(only)
        case _ => None
      }

    def hasGeneratorAsKey: Boolean = generator.exists { case (item, call) =>
      keys.exists {
        case place: UnresolvedOrdinal => items.lift(place.ordinal - 1).contains(item)
        case name: UnresolvedAttribute =>
          name.equalsIgnoreCase("ALL") && aggregatesIn(call).isEmpty && namesIn(call).nonEmpty
        case _ => false
      }
    }

    def misplacesGenerator: Boolean =
      (having.nonEmpty || keys != aggregate.groupingExpressions) && generator.nonEmpty

    def misreadsHaving: Boolean = hasWindow && having.exists(aggregatesIn(_).exists(isGroupingCall))

    /** In `grouping`, an alias means a key, which it does only in ORDER BY. */
    def misreads(order: Seq[SortOrder]): Boolean = {
      val calls = order.flatMap(aggregatesIn)
      val overAliases = calls.filter(readsAny(_, aliasesOf(items)))
      !overAliases.exists(isGroupingCall) && (overAliases.nonEmpty || calls.nonEmpty && isFarFromSort)
    }

    def selects(value: Expression): Boolean = items.flatMap(_.children).map(spelling).contains(spelling(value))

    /** Spark also puts a projection above a HAVING that has an aggregate of its own. */
    private def isFarFromSort: Boolean = hasWindow || generator.nonEmpty ||
      having.exists(aggregatesIn(_).exists(!selects(_)))

    def hasWindow: Boolean = items.exists(_.exists(_.isInstanceOf[WindowExpression]))
  }

  private object Clauses {
    def unapply(plan: LogicalPlan): Option[Clauses] = plan match {
      case _ if plan.analyzed => None
      case UnresolvedHaving(condition, aggregate: Aggregate) => Some(Clauses(aggregate, Some(condition)))
      case aggregate: Aggregate => Some(Clauses(aggregate, None))
      case Project(items, rows) if items.exists(aggregatesIn(_).nonEmpty) =>
        Some(Clauses(Aggregate(Nil, items, rows), None))
      case _ => None
    }
  }

  private final class Rewrite(groups: Clauses) {
    private val hidden = mutable.ArrayBuffer.empty[NamedExpression]
    private val generatorItem = groups.generator.map(_._1)

    def sortKey(key: SortOrder): SortOrder = key.copy(child = hiding(key.child) {
      case call: UnresolvedFunction if isAggregate(call) => true
      case value =>
        // A bare name may be a result's, and mean another column in the input.
        def isComputed =
          value.children.nonEmpty && (groups.keys.map(spelling).contains(spelling(value)) || groups.selects(value))
        (groups.keys.contains(value) || isComputed) && namesIn(value).nonEmpty && !readsAny(
          value,
          aliasesOf(groups.items))
    })

    /** Comes after every `sortKey`. The hidden columns go last, so that the ordinals of GROUP BY stay right. */
    def result: LogicalPlan = {
      val (arguments, place) = lift(groups.generator.toSeq.flatMap(_._2.arguments))
      val generator = groups.generator.map { case (item, call) =>
        (bound: Seq[Expression]) =>
          item.withNewChildren(Seq(call.copy(arguments = bound))).asInstanceOf[NamedExpression]
      }
      val items = groups.items.map(item => if (generatorItem.contains(item)) place else item)
      val (ofRows, ofGroups) = groups.having.toSeq.flatMap(splitConjunctivePredicates).partition(readsGenerated)
      val having = ofGroups.reduceOption(And).map(hiding(_)(groups.hasWindow && isGroupingCall(_)))
      val aggregate = groups.aggregate.copy(aggregateExpressions = items ++ hidden)
      val rows: LogicalPlan =
        SelectFromGroups(generator, arguments, having.fold[LogicalPlan](aggregate)(UnresolvedHaving(_, aggregate)))
      ofRows.reduceOption(And).fold(rows)(Filter(_, rows))
    }

    /** A generator's arguments as hidden columns, and the column that keeps its place. Constants stay, since `stack` needs one. */
    private def lift(arguments: Seq[Expression]): (Seq[Expression], NamedExpression) = {
      var first = Option.empty[Expression]
      def read(argument: Expression): Expression = argument match {
        case named: NamedArgumentExpression => named.copy(value = read(named.value))
        case _ if isConstant(argument) => argument
        case _ if first.nonEmpty => hide(argument)
        case _ =>
          first = Some(argument)
          column(SelectFromGroups.GeneratorsPlace)
      }
      val lifted = arguments.map(read)
      (lifted, Alias(first.getOrElse(Literal(0)), SelectFromGroups.GeneratorsPlace)())
    }

    /** Spark lets HAVING test a generated column. If that has no alias, it is whatever name the grouping does not know. */
    private def readsGenerated(condition: Expression): Boolean =
      aggregatesIn(condition).isEmpty && generatorItem.exists {
        case item: UnresolvedAlias =>
          val others = groups.items.filter(_ != item)
          val known = aliasesOf(others) ++ (groups.keys ++ others).flatMap(namesIn).flatMap(_.nameParts)
          // It could also be a variable or `current_date`, whose test must come before the windows.
          namesIn(condition)
            .filter(name => !groups.hasWindow || UsualOutput.matches(name.nameParts.head))
            .exists(name => !name.nameParts.exists(part => known.exists(conf.resolver(_, part))))
        case item => readsAny(condition, aliasesOf(Seq(item)))
      }

    private def hiding(value: Expression)(isWanted: Expression => Boolean): Expression = value match {
      case window: WindowExpression => window
      case _ => if (isWanted(value)) hide(value) else value.mapChildren(hiding(_)(isWanted))
    }

    private def hide(value: Expression): Expression = {
      hidden += Alias(value, SelectFromGroups.hiddenName(hidden.size))()
      column(hidden.last.name)
    }
  }

  /** Without case or qualifiers. Taking two values for one only has the aggregate compute one more, or leaves them to Spark. */
  private def spelling(value: Expression): Expression = value.transformUp {
    case name: UnresolvedAttribute => column(name.nameParts.last.toLowerCase(Locale.ROOT))
    case call: UnresolvedFunction => call.copy(nameParts = call.nameParts.map(_.toLowerCase(Locale.ROOT)))
  }

  private def column(name: String): Expression = UnresolvedAttribute.quoted(name)

  /** The outermost calls, apart from those of windows. */
  private def aggregatesIn(value: Expression): Seq[UnresolvedFunction] = value match {
    case _: WindowExpression => Nil
    case call: UnresolvedFunction if isAggregate(call) => Seq(call)
    case _ => value.children.flatMap(aggregatesIn)
  }

  private def isGroupingCall(value: Expression): Boolean = PartialFunction.cond(value) {
    case call: UnresolvedFunction => Seq("grouping", "grouping_id").contains(nameOf(call))
  }

  private def isConstant(value: Expression): Boolean = !value.exists {
    case _: NamedExpression | _: SubqueryExpression | _: WindowExpression => true
    case call: UnresolvedFunction => isAggregate(call)
    case _ => false
  }

  private def namesIn(value: Expression): Seq[UnresolvedAttribute] = value.collect {
    case name: UnresolvedAttribute => name
    case UnresolvedNamedLambdaVariable(parts) if !isBoundIn(value, parts.head) => UnresolvedAttribute(parts)
  }

  private def isBoundIn(value: Expression, variable: String): Boolean = value.exists {
    case lambda: LambdaFunction => lambda.arguments.exists(own => conf.resolver(own.name, variable))
    case _ => false
  }

  private def readsAny(value: Expression, aliases: Seq[String]): Boolean =
    namesIn(value).exists(name => aliases.exists(conf.resolver(_, name.nameParts.head)))

  private def aliasesOf(items: Seq[NamedExpression]): Seq[String] = items.flatMap {
    case alias: Alias => Seq(alias.name)
    case several: MultiAlias => several.names
    case _ => Nil
  }
}
