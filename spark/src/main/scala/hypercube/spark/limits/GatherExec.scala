package hypercube.spark.limits

import java.util.Optional
import java.util.function.Supplier

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import hypercube.spark.runtime.codegen.PackedRows
import hypercube.spark.exec.GatherFirstRowsExec
import org.apache.spark.{SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder, UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.types.{StringType, StructType}

/** A driver's room for the rows of one request, which it gathers whole before it answers. */
trait GatherBudget {

  /** Throws if there is no room to unpack these rows and to answer with them. They are all `UnsafeRow`s. */
  def admit(rows: java.lang.Iterable[InternalRow], schema: StructType): Unit

  /** Fails the request for want of room, and gives what to throw. */
  def refuse(): RuntimeException

  /** Whether the request is for a table in text, as from a DataFrame's `show`. */
  def isForATable: Boolean
}

object GatherBudget {

  /** The local property of a job whose results are gathered. It says how many bytes of heap each byte of them takes. */
  val JobProperty: String = "hypercube.gathers"

  def marking[T](context: SparkContext, heapPerByte: Int)(job: Supplier[T]): T = {
    context.setLocalProperty(JobProperty, heapPerByte.toString)
    try job.get
    finally context.setLocalProperty(JobProperty, null)
  }
}

/**
 * Puts a [[GatherExec]] where a plan's rows are gathered on the driver: under a last LIMIT or tail, and over the rows of a
 * DataFrame's `show`.
 *
 * @param budget that of the request which the calling thread works for, if it has one
 */
final class BudgetGatheredRows(budget: Supplier[Optional[GatherBudget]]) extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = plan match {
      case _: CollectLimitExec | _: CollectTailExec | _: TakeOrderedAndProjectExec =>
        budget.get.toScala.fold(plan)(gatheredWithin(_, plan))
      // Spark drops the LIMIT of a `show` if the query cannot have more rows.
      case _ if mayBeShown(plan) => budget.get.toScala.filter(_.isForATable).fold(plan)(gatheredWithin(_, plan))
      case _ => plan
    }
  }

  private def mayBeShown(root: SparkPlan): Boolean =
    !root.isInstanceOf[Exchange] && !root.supportsColumnar && root.output.nonEmpty &&
      root.output.forall(_.dataType.isInstanceOf[StringType])

  /** A leaf has its rows on the driver already, or has a plan of its own, which comes here by itself. */
  private def gatheredWithin(own: GatherBudget, plan: SparkPlan): SparkPlan = plan match {
    case _: CollectLimitExec | _: CollectTailExec | _: GatherFirstRowsExec => plan.mapChildren(gatheredWithin(own, _))
    case _: LocalTableScanExec | _: CommandResultExec | _: GatherExec => plan
    case leaf: LeafExecNode if leaf.innerChildren.nonEmpty || leaf.isInstanceOf[adaptive.AdaptiveSparkPlanExec] => leaf
    case _ => GatherExec(own, plan)
  }
}

/**
 * Gathers its child's rows on the driver, within a budget. Spark's own tasks would compress them, and so the size of a
 * task's result would say nothing of the heap that it takes.
 */
private final case class GatherExec(@transient budget: GatherBudget, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override def executeCollect(): Array[InternalRow] = child match {
    case top: TakeOrderedAndProjectExec if !top.isInstanceOf[SpillingTopExec] =>
      // This runs the jobs below it, whose results are not gathered.
      top.child.execute()
      val rows = GatherBudget.marking(sparkContext, GatherExec.HeapPerByteOfRowObjects)(() => top.executeCollect())
      admitted(() => rows.iterator)
    case _ =>
      val packs = gather(Int.MaxValue, fromTheEnd = false, firstPartitions = Int.MaxValue)
      admitted(() => packs.iterator.flatMap(_.rows))
  }

  override def executeTake(count: Int): Array[InternalRow] = {
    val packs = gather(count, fromTheEnd = false, conf.limitInitialNumPartitions)
    admitted(() => packs.iterator.flatMap(_.rows).take(count))
  }

  override def executeTail(count: Int): Array[InternalRow] = {
    val packs = gather(count, fromTheEnd = true, conf.limitInitialNumPartitions)
    admitted(() => packs.iterator.flatMap(_.rows).drop(packs.map(_.count).sum - count))
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)

  private def admitted(rows: () => Iterator[InternalRow]): Array[InternalRow] = {
    budget.admit(() => rows().asJava, schema)
    rows().toArray
  }

  /** Reads ever more partitions at once, until it has `count` rows or more. They are in the child's order. */
  private def gather(count: Int, fromTheEnd: Boolean, firstPartitions: Int): Seq[PackedRows] = {
    val rows = child.execute()
    val byPartition = mutable.TreeMap.empty[Int, Array[PackedRows]]
    var unread: Seq[Int] = if (fromTheEnd) rows.partitions.indices.reverse else rows.partitions.indices
    var missing = count.toLong
    while (missing > 0 && unread.nonEmpty) {
      val (next, later) = unread.splitAt(firstPartitions.max(byPartition.size * conf.limitScaleUpFactor.max(2)))
      val task = new GatherExec.PackRows(schema, missing.toInt, fromTheEnd)
      val replies = GatherBudget.marking(sparkContext, 1)(() => sparkContext.runJob(rows, task, next))
      val results = replies.map(_.getOrElse(throw budget.refuse()))
      byPartition ++= next.zip(results)
      missing -= results.iterator.flatten.map(_.count.toLong).sum
      unread = later
    }
    byPartition.values.flatten.toSeq
  }
}

private object GatherExec {
  private val HeapPerByteOfRowObjects = 3
  private val BytesOfARowObject = 64

  /** The collector gives an array of over half a region whole regions, and so up to twice the heap that was counted. */
  private val PackBytes = 64 << 10

  /** Gives None for rows that pass the [[ReplyBudget]]. */
  private final class PackRows(schema: StructType, count: Int, fromTheEnd: Boolean)
      extends ((TaskContext, Iterator[InternalRow]) => Option[Array[PackedRows]])
      with Serializable {
    override def apply(task: TaskContext, rows: Iterator[InternalRow]): Option[Array[PackedRows]] = {
      val budget = new ReplyBudget(task)
      (if (fromTheEnd) lastOf(rows, budget) else Some(rows.take(count))).flatMap(packed(_, budget))
    }

    private def packed(rows: Iterator[InternalRow], budget: ReplyBudget): Option[Array[PackedRows]] = {
      var (bytes, fits) = (0L, true)
      val packs =
        Iterator.continually(rows.asJava).takeWhile(_.hasNext).map(PackedRows.take(_, schema, count, PackBytes))
      val fitting = packs.takeWhile { pack =>
        bytes += pack.bytes.length
        fits = budget.admits(bytes)
        fits
      }.toArray
      Option.when(fits)(fitting)
    }

    /** The result lets go of each row that it gives. */
    private def lastOf(rows: Iterator[InternalRow], budget: ReplyBudget): Option[Iterator[InternalRow]] = {
      val (last, toUnsafe) = (mutable.Queue.empty[UnsafeRow], UnsafeProjection.create(schema))
      var bytes = 0L
      val fits = rows.forall { row =>
        bytes += last.enqueue(toUnsafe(row).copy()).last.getSizeInBytes + BytesOfARowObject
        if (last.size > count) bytes -= last.dequeue().getSizeInBytes + BytesOfARowObject
        budget.admits(bytes)
      }
      Option.when(fits)(Iterator.fill(last.size)(last.dequeue()))
    }
  }
}
