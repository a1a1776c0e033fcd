package hypercube.spark.logical

import hypercube.spark.fixes.{NumberKey, PlainListAgg}
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.{ExactSubstring, WordTypes}
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.LeftSemiOrAnti
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types._

/**
 * Tells whether computing a grouping or a window once, for all its readers, might raise an error that Spark would not.
 *
 * Spark tests a reader's filters on a group's keys before it computes the group, and computes only that reader's columns.
 * What is stored has the columns of every reader for the groups of any.
 *
 * @param step one of the uses, as it was analysed
 */
private[spark] final class ReadersGuards(step: LogicalPlan) {
  import ReadersGuards._

  /** The uses have columns of their own, so a reader's filters are put in terms of these. */
  private val columns = step.output

  private val keys = AttributeSet(step match {
    case aggregate: Aggregate => aggregate.aggregateExpressions.filter(aggregatesIn(_).isEmpty).map(_.toAttribute)
    case window: Window => window.partitionSpec.collect { case column: Attribute => column }
    case _: Project | _: Distinct | _: SetOperation | _: Sample => step.output
    case lateral: LateralJoin => lateral.left.output
    case distinct: Deduplicate => distinct.keys
    case _ => Nil
  })

  private val known = mutable.Map.empty[AttributeSet, Set[Expression]]

  /** False if nothing may fail in the step, nor in anything that could become a reader's filter. */
  def mayBeNeededIn(query: LogicalPlan): Boolean = {
    mayFailFor(AttributeSet(columns)) || query
      .collectWithSubqueries {
        case aggregate: Aggregate =>
          aggregate.groupingExpressions ++ aggregate.aggregateExpressions.filter(aggregatesIn(_).isEmpty)
        case other => other.expressions
      }
      .exists(_.exists(canFail))
  }

  /**
   * @param readers as [[readersIn]] gives them
   * @param filtersEnter whether the filters that [[ReadersGuards.entering]] gives reach all of the step
   */
  def areNeeded(readers: Seq[Reader], filtersEnter: Boolean): Boolean = {
    def enters(filter: Expression) = filtersEnter && mayEnter(filter)
    def isCommon(filter: Expression) =
      enters(filter) && readers.forall(_.filters.exists(PlanEquivalence.holds(filter, _)))
    def own(reader: Reader) = reader.filters.filterNot(isCommon)
    def isOnKeys(filter: Expression) = filter.references.subsetOf(keys)
    def picksGroups(reader: Reader) = reader.isSemiJoined || own(reader).exists(isOnKeys)

    // A filter on a group's values comes after its aggregates, but before what is computed from them.
    def met(reader: Reader) =
      if (picksGroups(reader)) Set.empty[Expression]
      else failingBefore(reader.columns) ++ failingAfter(reader.columns).filter(_ => own(reader).isEmpty)
    def failing(reader: Reader) = failingBefore(reader.columns) ++ failingAfter(reader.columns)
    val stored = readers.flatMap(failing).toSet
    def differOnlyInOneKey = AttributeSet(readers.flatMap(own)).size <= 1 && readers.forall { reader =>
      !reader.isSemiJoined && own(reader).forall(filter => enters(filter) && isOnKeys(filter)) &&
      failing(reader) == stored
    }
    def testsTooEarly(reader: Reader) =
      picksGroups(reader) && reader.filters.filterNot(isOnKeys).exists(canFail)
    readers.exists(testsTooEarly) || !stored.subsetOf(readers.flatMap(met).toSet) && !differOnlyInOneKey
  }

  /**
   * What each reader wants of the step. Spark's optimiser says so, once the uses have been made opaque.
   *
   * @param replacingUses gives the query with each use replaced
   */
  def readersIn(session: SparkSession)(replacingUses: (LogicalPlan => LogicalPlan) => LogicalPlan): Seq[Reader] = {
    val readers = mutable.Buffer.empty[Reader]
    def visit(plan: LogicalPlan, isSemiJoined: Boolean): Unit = plan match {
      case PhysicalOperation(projected, filters, use: Use) =>
        val renamed = AttributeMap(use.output.zip(columns))
        def ofStep(value: Expression) = value.transform { case column: Attribute => renamed.getOrElse(column, column) }
        readers += Reader(AttributeSet((projected ++ filters).map(ofStep)), filters.map(ofStep), isSemiJoined)
        plan.flatMap(_.subqueries).foreach(visit(_, isSemiJoined = false))
      case _ =>
        val semiJoins = PartialFunction.cond(plan) { case Join(_, _, LeftSemiOrAnti(_), _, _) => true }
        for ((input, at) <- (plan.children ++ plan.subqueries).zipWithIndex) visit(input, semiJoins && at == 0)
    }
    val query = replacingUses(use => Use(use.output))
    visit(HypercubeSettings.disabled(session.sessionState.conf)(session.sessionState.optimizer.execute(query)), false)
    readers.toSeq
  }

  /** Whether anything may fail if these columns are computed for all groups. */
  def mayFailFor(read: AttributeSet): Boolean = failingBefore(read).nonEmpty || failingAfter(read).nonEmpty

  /** What may fail on the way to these columns, up to their aggregate functions. */
  private def failingBefore(read: AttributeSet): Set[Expression] = known.getOrElseUpdate(
    read,
    NeededColumns
      .of(Project(columns.filter(read.contains), step))
      .flatMap {
        case (Project(all, _), places) => places.map(all)
        case (aggregate: Aggregate, places) =>
          val wanted = places.toSeq.map(aggregate.aggregateExpressions)
          aggregate.groupingExpressions ++ (if (aggregate eq step) wanted.flatMap(aggregatesIn) else wanted)
        case (window: Window, places) =>
          window.windowExpressions.filter(column => places.map(window.output).exists(_.exprId == column.exprId))
        case (other, _) => other.expressions
      }
      .filter(value => canFail(value) || value.exists(mayGiveSeveralRows))
      .toSet
  )

  /** What may fail between the aggregate functions and these columns. */
  private def failingAfter(read: AttributeSet): Set[Expression] = step match {
    case Aggregate(_, all, _, _) =>
      all
        .filter(column => read.contains(column) && !keys.contains(column))
        .map(_.transform { case function: AggregateExpression => function.resultAttribute })
        .filter(canFail)
        .toSet
    case _ => Set.empty
  }
}

private[spark] object ReadersGuards {

  /** @param isSemiJoined whether a semi or anti join picks its groups, which Spark may do before it computes them */
  final case class Reader(columns: AttributeSet, filters: Seq[Expression], isSemiJoined: Boolean)

  private final case class Use(output: Seq[Attribute]) extends LeafNode {
    override def computeStats(): Statistics = Statistics(sizeInBytes = Long.MaxValue)
  }

  /**
   * For each column that every reader restricts, a filter that passes the values that any of them wants. Then the filters
   * on several columns that every reader has.
   */
  def entering(filtersByReader: Seq[Seq[Expression]]): Seq[Expression] = {
    val usable = filtersByReader.map(_.filter(mayEnter))
    val common = filtersByReader.take(1).flatten.filter { filter =>
      filter.references.size > 1 && isSafeAnywhere(filter) && filtersByReader.forall(
        _.exists(PlanEquivalence.holds(filter, _)))
    }
    usable.flatten.flatMap(_.references).distinctBy(_.exprId).flatMap { column =>
      val wanted = usable.map(_.filter(_.references.contains(column)).reduceOption(And))
      Option.when(wanted.forall(_.nonEmpty))(wanted.flatten.distinct.reduce(Or))
    } ++ common
  }

  private def mayEnter(filter: Expression): Boolean =
    filter.references.size == 1 && isSafeAnywhere(filter)

  private def isSafeAnywhere(filter: Expression): Boolean = FlattenedJoins.isPlain(filter) && !canFail(filter)

  private def mayGiveSeveralRows(value: Expression): Boolean = PartialFunction.cond(value) {
    case scalar: ScalarSubquery => scalar.isCorrelated && scalar.plan.maxRows.forall(_ > 1)
  }

  private def aggregatesIn(column: Expression): Seq[Expression] =
    column.collect { case function: AggregateExpression => function }

  /** Whatever is not listed is taken to fail. A time is taken to be far from the ends of its range of 600,000 years. */
  def canFail(expression: Expression): Boolean = expression match {
    case _ if expression.foldable => false
    // Only a RANGE adds its offsets to a value.
    case frame: SpecifiedWindowFrame if frame.frameType == RowFrame || frame.valueBoundary.isEmpty => false
    case written: RuntimeReplaceable => canFail(written.replacement)
    case subquery: SubqueryExpression => subquery.plan.exists(_.expressions.exists(canFail))
    case _ => FlattenedJoins.mayRaise(expression) && !isHarmless(expression) || expression.children.exists(canFail)
  }

  private[logical] def isHarmless(operator: Expression): Boolean = operator match {
    case _: If | _: CaseWhen | _: InSubquery | _: OuterReference | _: CreateNamedStruct | _: GetStructField => true
    case _: With | _: CommonExpressionDef | _: CommonExpressionRef | _: SortOrder | _: AggregateExpression => true
    case _: WindowExpression | _: WindowSpecDefinition | _: WindowFrame | _: WindowFunction => true
    case _: Count | _: Min | _: Max | _: First | _: Last | _: MaxMinBy | _: CentralMomentAgg => true
    case _: Collect[_] | _: PlainListAgg | _: NumberKey | _: Collate | _: ResolvedCollation => true
    case Cast(value, _: StringType, _, _) if value.dataType.isInstanceOf[StringType] => true
    case _: TimestampAddInterval | _: DateAdd | _: DateSub | _: DateDiff | _: TruncInstant | _: GetTimeField => true
    case _: Upper | _: Lower | _: Concat | _: Substring | _: ExactSubstring | _: UnaryMathExpression
        if operator.dataType != LongType =>
      true
    case _: TimestampDiff | _: SubtractTimestamps | _: UnixSeconds | _: UnixMillis | _: UnixMicros | _: UnixDate => true
    case _: String2TrimExpression | _: Length | _: ConcatWs | _: Covariance => true
    case seconds: UnixTime => WordTypes.areTimes(seconds.left.dataType)
    case Like(_, StringLiteral(pattern), escape) => !pattern.contains(escape)
    case share: Percentile => share.frequencyExpression == Literal(1L) && share.child.dataType.isInstanceOf[NumericType]
    case sum: Sum => hasRoom(sum.dataType) || sum.child.dataType == IntegerType
    case _: Average | _: Add | _: Subtract | _: Multiply | _: UnaryMinus | _: Abs | _: RoundBase =>
      hasRoom(operator.dataType)
    case division: DivModLike =>
      division.right.foldable && (hasRoom(division.dataType) || division.isInstanceOf[Remainder])
    case Cast(value, DoubleType, _, _) => value.dataType.isInstanceOf[NumericType]
    case Cast(value, LongType, _, _) => value.dataType == TimestampType
    case Cast(value, to, _, _) =>
      Seq(value.dataType, to).forall(Set[DataType](DateType, TimestampType, TimestampNTZType))
    case _ => false
  }

  /** Spark widens the result of arithmetic on decimals for as long as it can, and a double becomes infinite. */
  private def hasRoom(result: DataType): Boolean = result match {
    case decimal: DecimalType => decimal.precision < DecimalType.MAX_PRECISION
    case _ => result == DoubleType || result == FloatType
  }
}
