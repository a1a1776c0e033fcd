package hypercube.spark.logical

import scala.collection.mutable

import hypercube.core.tile.RangeFilter
import hypercube.spark.runtime.codegen.{AtomFilters, ComputedColumn, SourceSelection, WordTypes}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** Collects what the atoms over one base need of it. All expressions are over the base's columns. */
private final class SourceBuilder(val base: LogicalPlan) {
  private val columns = mutable.ArrayBuffer.empty[ComputedColumn]
  private val indexes = mutable.Map.empty[Any, Int]
  private val keys = mutable.Set.empty[(Int, Int)]
  private val filters = mutable.SortedMap.empty[Int, Seq[Expression]]
  private val derived = mutable.Map.empty[Int, Seq[(Attribute, ValueRange)]].withDefaultValue(Nil)

  /** The number of the column with this value, which the atom will be shipped with. */
  def column(atom: Int, value: Expression): Int = column(atom, value, copy = 0)

  /** The same for one more of the atom's keys. No two of those may have one column, so a value that is two gets two. */
  def key(atom: Int, value: Expression): Int =
    Iterator.from(0).map(column(atom, value, _)).find(index => keys.add(atom -> index)).get

  private def column(atom: Int, value: Expression, copy: Int): Int = {
    val identity = PlanEquivalence.key(value) -> copy
    val index = indexes.getOrElseUpdate(identity, columns.addOne(ComputedColumn(value, 0, Nil)).size - 1)
    columns(index) = columns(index).copy(users = columns(index).users | 1L << atom)
    index
  }

  def columnsOf(atom: Int): Seq[Int] = columns.indices.filter(index => (columns(index).users >>> atom & 1) != 0)

  def show(column: Int, as: Seq[Expression]): Unit = columns(column) = columns(column).copy(shown = as)

  def filter(atom: Int, conditions: Seq[Expression]): Unit =
    filters(atom) = (filters.getOrElse(atom, Nil) ++ conditions).distinctBy(PlanEquivalence.key)

  /** What the atom's own filters say of a column, loosely. */
  def limits(atom: Int, column: Int): ValueRange = columns(column).value match {
    case scanned: Attribute => ColumnRanges.of(filters(atom))(scanned)
    case _ => ValueRange.Any
  }

  def derive(atom: Int, column: Int, limits: ValueRange): Unit = columns(column).value match {
    case scanned: Attribute => derived(atom) :+= scanned -> limits
    case _ =>
  }

  def result(atoms: Int): JoinSource = {
    val needed = AttributeSet(columns.map(_.value) ++ filters.values.flatten)
    val scanned = base.output.filter(needed.contains).distinctBy(_.exprId)
    val ordinal = scanned.map(_.exprId).zipWithIndex.toMap
    def bind(expression: Expression) = expression.transformUp { case column: Attribute =>
      BoundReference(ordinal(column.exprId), column.dataType, nullable = true)
    }
    def ranges(limits: Seq[(Attribute, ValueRange)]) =
      ColumnRanges
        .merged(limits)
        .map { case (column, ValueRange(low, high)) => new RangeFilter(ordinal(column.exprId), low, high) }
        .sortBy(_.column)

    val byAtom = filters.toMap.transform { (atom, conditions) =>
      val ColumnRanges(stated, residual) = ColumnRanges.of(conditions)
      AtomFilters(ranges(stated), residual.reduceOption(And).map(bind), ranges(derived(atom)))
    }
    val made = columns.map(column => column.copy(value = bind(column.value))).toSeq
    JoinSource(base, scanned, hint, SourceSelection(atoms, byAtom, made))
  }

  /**
   * What the scan may skip rows by. Spark rearranges the branches of an OR, which could put a condition before its
   * guard. So those that can fail follow the OR, as far as every atom has the same ones in the same order.
   */
  private def hint: Option[Expression] = {
    val each = filters.toSeq.map { case (atom, conditions) =>
      val bounds = derived(atom).flatMap { case (column, ValueRange(low, high)) =>
        WordTypes.literal(low, column.dataType).filter(_ => low > Long.MinValue).map(GreaterThanOrEqual(column, _)) ++
          WordTypes.literal(high, column.dataType).filter(_ => high < Long.MaxValue).map(LessThanOrEqual(column, _))
      }
      // A test for null skips little, and stays only where it may be guarding another condition.
      val tests = conditions.reverse.dropWhile(_.isInstanceOf[IsNotNull]).reverse
      val guarded = tests.filter {
        case test @ IsNotNull(column: Attribute) =>
          tests.exists(other => other != test && other.references.contains(column))
        case _ => true
      }
      (guarded ++ bounds).partition(FlattenedJoins.cannotFail)
    }
    val safe = each.map(_._1.reduceOption(And))
    val any = Option.when(safe.forall(_.isDefined))(safe.flatten.distinctBy(PlanEquivalence.key).reduce(Or))
    val common =
      each.map(_._2).reduce(_.zip(_).takeWhile { case (one, other) => PlanEquivalence.holds(one, other) }.map(_._1))
    (any ++ common).reduceOption(And)
  }
}
