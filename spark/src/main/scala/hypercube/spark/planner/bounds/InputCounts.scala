package hypercube.spark.planner.bounds

import hypercube.spark.limits.{BoundedValue, ValueSizes}
import hypercube.spark.logical.{CountedScan, PlanEquivalence, Repeatability, TableSnapshot}
import hypercube.spark.runtime.codegen.InputEvaluationException
import scala.collection.mutable
import scala.util.Try

import org.apache.commons.collections4.map.LRUMap
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan, Project, Range}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.IntegerType

/** Counts the rows of plans that only scan and filter, where they lie. No row moves. */
private[bounds] final class InputCounts(session: SparkSession) {
  import InputCounts._

  private val counted = mutable.Map.empty[Any, Option[Long]]

  /** None if the plan is not of that kind, or raises an error, which the query itself may never meet. */
  def rows(plan: LogicalPlan): Option[Long] = plan match {
    case scan: CountedScan => Some(scan.count)
    case Project(_, child) => rows(child)
    case _: Range | _: LocalRelation => plan.maxRows
    case _ => TableSnapshot.statedRows(plan).orElse(fullestBucket(plan, Literal(0), 1))
  }

  /**
   * At least the most rows that have one value of the key, other than null. Keys are counted by their hash, so this is too
   * high by about one row in [[Buckets]].
   */
  def degree(plan: LogicalPlan, key: Expression): Option[Long] =
    fullestBucket(plan, If(IsNull(key), Literal(null, IntegerType), new Murmur3Hash(Seq(key))), Buckets)

  /** A table never changes, so the degrees of its columns are remembered. */
  def degree(table: TableSnapshot, column: Int): Option[Long] = {
    val name = (table.id, table.columns(column).name)
    ofTables.synchronized(Option(ofTables.get(name))).map(Long.unbox).orElse {
      degree(table.relation.get, table.columns(column))
        .tapEach(rows => ofTables.synchronized(ofTables.put(name, rows)))
        .headOption
    }
  }

  /**
   * At least the most elements that an array or a map has in any row. An array whose length is a matter of values is not made,
   * since it may be huge in rows that the query drops first, as are the days up to the year 9999.
   */
  def longest(plan: LogicalPlan, array: Expression): Option[Long] = array match {
    case bounded: BoundedValue => longest(plan, bounded.child)
    case sequence: Sequence => largest(plan, sequence.children)(lengthOf(sequence))
    case ArrayRepeat(_, count) => largest(plan, Seq(count))(firstNumber)
    case _ => largest(plan, Seq(Size(array, legacySizeOfNull = true)))(firstNumber)
  }

  private def largest(plan: LogicalPlan, values: Seq[Expression])(ofRow: InternalRow => Long): Option[Long] =
    Some(Project(values.map(Alias(_, "value")()), plan))
      .filter(read => isCountable(plan) && !read.exists(_.expressions.exists(makesAnArrayOfAnyLength)))
      .flatMap(scan)
      .flatMap { rows =>
        val bySplit = rows.context.runJob(rows, largestOf(ofRow) _)
        Option.when(bySplit.forall(_.isDefined))(bySplit.flatten.maxOption.getOrElse(0L))
      }

  def partitions(plan: LogicalPlan): Option[Int] =
    Option.when(isCountable(plan))(plan).flatMap(scan).map(_.getNumPartitions)

  private def fullestBucket(plan: LogicalPlan, hash: Expression, buckets: Int): Option[Long] =
    Option.when(isCountable(plan))(Project(Seq(Alias(hash, "hash")()), plan)).flatMap { hashes =>
      counted.getOrElseUpdate(PlanEquivalence.key(hashes), scan(hashes).flatMap(fullest(_, buckets)))
    }

  private def scan(plan: LogicalPlan): Option[RDD[InternalRow]] =
    try Some(PlanInternals.resume(session, plan).executedPlan.execute())
    catch { case InputEvaluationException() => None }
}

private[bounds] object InputCounts {
  private val Buckets = 1 << 14
  private val ofTables = new LRUMap[(String, String), java.lang.Long](1000)

  /** A longer range may be meant as an endless one, of which a LIMIT reads only the start. */
  private val LongestCountedRange = 100000000L

  /** Reading survivors might move them. */
  def isCountable(plan: LogicalPlan): Boolean =
    Repeatability.isPlain(plan) && PlanInternals.isStorable(plan) && !plan.exists {
      case range: Range => range.numElements > LongestCountedRange
      case node => node.isInstanceOf[CountedScan]
    }

  private def fullest(hashes: RDD[InternalRow], buckets: Int): Option[Long] = {
    var totals = Option(new Array[Long](buckets))
    def add(partition: Int, counts: Option[Array[Long]]): Unit =
      totals = totals.zip(counts).map { case (sums, more) => Array.tabulate(buckets)(at => sums(at) + more(at)) }
    hashes.context.runJob(hashes, countByBucket(buckets) _, add _)
    totals.map(_.max)
  }

  private def makesAnArrayOfAnyLength(value: Expression): Boolean =
    value.exists {
      case _: Sequence | _: ArrayRepeat | _: StringSpace | _: StringRepeat => true
      case _ => false
    }

  private def lengthOf(sequence: Sequence)(arguments: InternalRow): Long =
    (ValueSizes.length(sequence, at => arguments.get(at, sequence.children(at).dataType)).ceil + 1).toLong

  private def firstNumber(row: InternalRow): Long = if (row.isNullAt(0)) 0 else row.getInt(0)

  private def largestOf(ofRow: InternalRow => Long)(rows: Iterator[InternalRow]): Option[Long] =
    Try(rows.foldLeft(0L)(_ max ofRow(_))).toOption

  private def countByBucket(buckets: Int)(hashes: Iterator[InternalRow]): Option[Array[Long]] =
    Try {
      val counts = new Array[Long](buckets)
      hashes.foreach(hash => if (!hash.isNullAt(0)) counts(hash.getInt(0) & (buckets - 1)) += 1)
      counts
    }.toOption
}
