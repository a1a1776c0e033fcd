package hypercube.spark.logical.scans

import hypercube.spark.logical.FlattenedJoins.{conjuncts, defined, isPlain, substitute}
import hypercube.spark.logical.{JoinEquality, Materialized, OptimizerBarrier, PlanEquivalence, TableKey, TableSnapshot}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter}
import org.apache.spark.sql.types.{StringType, TimestampType}

/**
 * How a join finds a row's partners in a table, which bounds how many they can be.
 *
 * @param period if a partner's period must also hold one of the row's values, as a price's must hold the day of a sale
 */
final case class TableProbe(table: TableSnapshot, key: TableKey, period: Option[TableProbe.Period]) {

  /** For a table that this plan computes: the probes into its own tables that find the same rows. */
  private[spark] def into(definition: LogicalPlan): Option[Seq[TableProbe]] =
    TableProbe.into(definition, TableProbe.Ends(key.columns.map(part => definition.output(part._1)), Nil))
}

object TableProbe {

  /** Two columns of exact words. A NULL in either is taken to leave that end open. */
  final case class Period(first: Int, last: Int, excludesLast: Boolean)

  /** Those by which rows with the `fixed` columns find their partners in all the inputs. None if one has no such bound. */
  private[spark] def of(
      fixed: AttributeSet,
      inputs: Seq[LogicalPlan],
      conditions: Seq[Expression]): Option[Seq[TableProbe]] =
    if (inputs.isEmpty) Some(Nil)
    else {
      val ends = endsIn(conditions, value => isPlain(value) && value.references.subsetOf(fixed))
      inputs.iterator.flatMap(input => into(input, ends).map(input -> _)).nextOption().flatMap { case (input, probe) =>
        of(fixed ++ input.outputSet, inputs.filter(_ ne input), conditions).map(probe ++ _)
      }
    }

  /** What the conditions compare fixed values with: the keys, and the first and last ends of periods. */
  private final case class Ends(keys: Seq[Expression], periods: Seq[(Expression, Expression, Boolean)]) {
    def below(columns: Seq[NamedExpression]): Ends = {
      val definitions = defined(columns, Map.empty)
      def traced(value: Expression) = substitute(value, definitions)
      Ends(keys.map(traced), periods.map { case (first, last, isStrict) => (traced(first), traced(last), isStrict) })
    }

    def fixes(column: Expression): Boolean = keys.exists(key => PlanEquivalence.holds(column, uncast(key)))
  }

  private def endsIn(conditions: Seq[Expression], isFixed: Expression => Boolean): Ends = {
    val equal = conditions.collect { case EqualTo(x, y) => Seq(x -> y, y -> x) }.flatten
    val ordered = conditions.collect {
      case LessThanOrEqual(low, high) => (low, high, false)
      case GreaterThanOrEqual(high, low) => (low, high, false)
      case LessThan(low, high) => (low, high, true)
      case GreaterThan(high, low) => (low, high, true)
    }
    val periods = for {
      (first, value, _) <- ordered if isFixed(value) && WordTypes.areExact(value.dataType)
      (same, last, isStrict) <- ordered if PlanEquivalence.holds(same, value)
    } yield (first, last, isStrict)
    Ends(equal.collect { case (key, value) if isFixed(value) => key }, periods)
  }

  /** Without the casts that keep different values apart. */
  private def uncast(key: Expression): Expression = key match {
    case Cast(time, TimestampType, Some("UTC"), _) if WordTypes.areTimes(time.dataType) => uncast(time)
    case _ => JoinEquality.narrow(key)
  }

  private def keepsOneRow(condition: Expression, window: Window): Boolean = window.windowExpressions.exists {
    case number @ Alias(WindowExpression(_: RowNumber, _), _) =>
      conjuncts(condition).exists(PlanEquivalence.holds(_, EqualTo(number.toAttribute, Literal(1))))
    case _ => false
  }

  /** It is empty for an aggregate, which has one row for each value of its keys. */
  private def into(input: LogicalPlan, ends: Ends): Option[Seq[TableProbe]] = input match {
    case Filter(condition, window: Window)
        if keepsOneRow(condition, window) && window.partitionSpec.forall(ends.fixes) =>
      Some(Nil)
    case _: Filter | _: Window | _: WindowGroupLimit | _: OptimizerBarrier | Join(_, _, LeftExistence(_), _, _) =>
      into(input.children.head, ends)
    case Join(left, right, LeftOuter, condition, _) =>
      for (own <- into(left, ends); others <- of(left.outputSet, Seq(right), condition.toSeq.flatMap(conjuncts)))
        yield own ++ others
    case Materialized(output, stage) =>
      into(stage.optimised, Ends(output.indices.filter(at => ends.fixes(output(at))).map(stage.optimised.output), Nil))
    case Project(columns, child) => into(child, ends.below(columns))
    case Aggregate(groups, columns, _, _) =>
      Option
        .when(groups.forall(PartialFunction.cond(_) { case group: Attribute => ends.below(columns).fixes(group) }))(Nil)
    case LocalRelation(output, rows, _, _) =>
      val parts = output.indices.filter(at => ends.fixes(output(at))).filter { at =>
        WordTypes.areExact(output(at).dataType) || output(at).dataType == StringType
      }
      Option.when(rows.distinctBy(row => parts.map(at => row.get(at, output(at).dataType))).size == rows.size)(Nil)
    case scan: ScanOfTable =>
      def ordinalOf(end: Expression): Option[Int] = end match {
        case Coalesce(column +: _) => ordinalOf(column)
        case _ => scan.output.find(_.semanticEquals(end)).flatMap(scan.table.ordinalOf)
      }
      val key = TableKey(scan.output.filter(ends.fixes).map(own => (scan.table.ordinalOf(own).get, own.dataType)))
      val periods = ends.periods.flatMap { case (first, last, isStrict) =>
        ordinalOf(first).zip(ordinalOf(last)).map { case (from, to) => Period(from, to, isStrict) }
      }
      Option.when(key.columns.nonEmpty)(Seq(TableProbe(scan.table, key, periods.headOption)))
    case _ => None
  }
}
