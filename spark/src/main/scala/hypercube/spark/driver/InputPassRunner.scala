package hypercube.spark.driver

import java.util.concurrent.{ConcurrentHashMap, LinkedBlockingQueue, TimeUnit}

import scala.collection.{concurrent, mutable}
import scala.concurrent.ExecutionContext
import scala.concurrent.duration.Deadline
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.query.JoinQuery
import hypercube.core.stats.{AtomSketch, InputScanner, KeyFilter, StatisticsRequest}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.executor._
import hypercube.spark.recognise.{FlattenedJoins, JoinSource, MultiJoin, Repeatability}
import hypercube.spark.scope.{LeasedRdd, QueryScope, ScratchLease}
import org.apache.spark.{SparkContext, TaskContext}
import org.apache.spark.rdd.{RDD, UnionRDD}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.ReplicatedRdd
import org.apache.spark.storage.StorageLevel

/**
 * A round's inputs, and the passes over them. A split is scanned by a Spark task, and then stays in that executor's
 * memory, where later passes reach it by a message. Whatever such a message fails to do, tasks do.
 *
 * @param lease frees what the round has stored
 */
private final class InputPassRunner(
    session: SparkSession,
    desk: DriverRuntime,
    scope: QueryScope,
    lease: ScratchLease,
    round: Int,
    block: MultiJoin,
    share: Boolean)
    extends InputScanner {
  private final class OpenedSource(
      val scan: RDD[ColumnarRows],
      val keeping: InputCaching,
      val resident: Option[Resident]) {

    /** By split, the executor that has it in memory. */
    val homes: concurrent.Map[Int, String] = resident.fold(new ConcurrentHashMap[Int, String]().asScala)(_.homes)
  }

  private val opened = block.sources.map(open)
  private val readings = block.sources.indices.map { source =>
    val first = opened.take(source).map(_.scan.getNumPartitions).sum
    SourceScan(block.sources(source).selection, opened(source).keeping, first, opened(source).scan.getNumPartitions)
  }
  private val settings = session.sessionState.conf.getAllConfs.filter { case (name, _) =>
    session.conf.isModifiable(name)
  }
  private var restrictions = Vector.empty[AppliedKeyFilter]
  private var received = 0L

  /** Every split of every source. */
  val scan: RDD[ColumnarRows] = new InputPassRunner.AllSplits(desk.context, opened.map(_.scan), lease)

  override def twins: java.util.List[java.lang.Long] = block.sources
    .flatMap(_.selection.twins.map { case (_, atoms) => atoms.map(1L << _).sum }.sorted)
    .map(Long.box)
    .asJava

  override def run(probes: java.util.List[StatisticsRequest]): java.util.List[AtomSketch] = {
    val asked = probes.asScala.toVector
    val sketches = run(StatisticsPass(asked)).getOrElse(Map.empty)
    asked.indices.map(index => sketches.getOrElse(index, new AtomSketch(block.query, asked(index)))).asJava
  }

  override def restrict(atom: Int, column: Int, filter: KeyFilter): Unit = {
    val parcel =
      if (filter.bytes <= InputPassRunner.InlineBytes) Left(filter) else Right(desk.context.broadcast(filter))
    for (broadcast <- parcel) lease.onRelease(broadcast.unpersist())
    restrictions :+= AppliedKeyFilter(atom, column, parcel)
  }

  override def bytesReceived: Long = received

  /** The rows of inputs that were stored on a second executor. */
  def copiedRows: Long = opened.map(_.scan).collect { case stored: ReplicatedRdd[_] => stored.copiedRows }.sum

  def errand(pass: ScanPass[_ <: AnyRef]): ScanTaskDescriptor =
    ScanTaskDescriptor(round, block.query, readings, restrictions, pass, settings)

  /** None if there is no split at all. */
  def run[R <: AnyRef](pass: ScanPass[R]): Option[R] = {
    val wanted = errand(pass)
    val bytes = MessageSerializer.write(wanted)
    val sources = JoinQuery.members(pass.atoms & block.query.allAtoms).map(block.query.atom(_).source).distinct
    val missing = mutable.SortedSet.from(sources.map(readings).flatMap(r => r.firstSplit until r.firstSplit + r.splits))
    var result: Option[R] = None
    def accept(reply: Array[Byte]): Unit = {
      val ran = MessageSerializer.read[PassResult](reply)
      received += reply.length
      result = pass.mergeAll(result ++ ran.result)
      missing --= ran.splits
      for (split <- ran.splits if ran.kept; source = wanted.sourceOf(split)) {
        opened(source).homes(split - readings(source).firstSplit) = ran.executor
      }
    }
    def askHomes(): Unit = {
      val byHome = missing.toArray.groupBy { split =>
        val source = wanted.sourceOf(split)
        opened(source).homes.get(split - readings(source).firstSplit).filterNot(desk.laggards.has)
      }
      await(byHome.collect { case (Some(home), splits) => home -> ExecutorCommand.RunPass(round, bytes, splits) })(
        accept)
    }
    askHomes()
    val residents = missing.toSeq.map(wanted.sourceOf).distinct.flatMap(opened(_).resident)
    if (residents.nonEmpty) {
      residents.foreach(_.settle())
      askHomes()
    }
    if (missing.nonEmpty) {
      // Replies are read on this thread, since the scheduler's has every other query to serve.
      desk.context.runJob(avoidingLaggards(missing.toSeq), InputPassRunner.inTask(bytes), missing.toSeq).foreach(accept)
    }
    result
  }

  /** By executor, the fraction of the splits that it would map. Those without a home may go anywhere. */
  def shares: Map[String, Double] = {
    val executors = desk.sites.keySet
    val homed = opened.flatMap(_.homes.values).filter(executors).groupMapReduce(identity)(_ => 1.0)(_ + _)
    val splits = scan.getNumPartitions.max(1)
    val homeless = (splits - homed.values.sum) / executors.size
    executors.map(executor => executor -> (homed.getOrElse(executor, 0.0) + homeless) / splits).toMap
  }

  /** Frees the memory of what was scanned for this round alone. A lost map output is made from a new scan. */
  def release(): Unit = {
    val families = opened.map(_.keeping).collect { case InputCaching.ForJoin(family) => family }
    if (families.nonEmpty) desk.tellAll(ExecutorCommand.Evict(families))
  }

  /** Returns when each executor has answered, died, or fallen far behind the rest. */
  private def await(orders: Map[String, ExecutorCommand])(accept: Array[Byte] => Unit): Unit = {
    val replies = new LinkedBlockingQueue[(String, Try[Array[Byte]])]
    val awaited = mutable.Set.from(orders.keys)
    val start = Deadline.now
    var overdue: Option[Deadline] = None
    for ((home, order) <- orders) {
      desk.ask(home, order).onComplete(reply => replies.put(home -> reply))(ExecutionContext.parasitic)
    }
    while (awaited.nonEmpty) {
      if (overdue.isEmpty && 4 * awaited.size <= orders.size)
        overdue = Some(start + SlowExecutorTracker.patience(Deadline.now - start))
      Option(replies.poll(InputPassRunner.PollMillis, TimeUnit.MILLISECONDS)) match {
        case Some((home, reply)) => if (awaited.remove(home)) reply.foreach(accept)
        case None if desk.context.isStopped => throw new IllegalStateException("Spark was stopped")
        case None if overdue.exists(_.isOverdue()) =>
          awaited.foreach(desk.laggards.add)
          awaited.clear()
        case None => awaited.filterInPlace(desk.scheduler.executors)
      }
    }
  }

  private def avoidingLaggards(splits: Seq[Int]): RDD[ColumnarRows] =
    if (!desk.laggards.nonEmpty) scan
    else {
      val others = Iterator.continually(desk.laggards.others.values.map(_._2)).takeWhile(_.nonEmpty).flatten
      new PreferredLocationsRdd(scan, splits.zip(others.map(Seq(_))).toMap)
    }

  private def open(source: JoinSource): OpenedSource =
    Option.when(share)(desk.residents.of(session, source)).flatten match {
      case Some(resident) =>
        resident.settle()
        val columns = source.scanned.map(column => resident.columns.indexOf(column.name))
        new OpenedSource(resident.scan, InputCaching.Shared(resident.scan.id, columns, resident.rows), Some(resident))
      case None =>
        val scan = InputScans.rows(session, source.plan, source.scanned, source.hint)
        if (Repeatability.isPlain(source.plan)) new OpenedSource(scan, InputCaching.ForJoin(scan.id), None)
        else if (!Repeatability.isRepeatable(source.plan)) {
          new OpenedSource(ReplicatedRdd.of(scan, scope.onDiscard)(_.size), InputCaching.BySpark, None)
        } else {
          // Computing another block's output again would shuffle that block's rows again.
          if (FlattenedJoins.rounds(source.plan) > 0) scope.onDiscard(() => scan.unpersist())
          else lease.onRelease(scan.unpersist())
          new OpenedSource(scan.persist(StorageLevel.MEMORY_AND_DISK), InputCaching.BySpark, None)
        }
    }
}

private object InputPassRunner {
  private val InlineBytes = 64 << 10
  private val PollMillis = 100L

  /** Every job of the round depends on this, the join's included, and so holds the lease. */
  private final class AllSplits(
      context: SparkContext,
      scans: Seq[RDD[ColumnarRows]],
      @transient val lease: ScratchLease)
      extends UnionRDD[ColumnarRows](context, scans)
      with LeasedRdd

  private def inTask(errand: Array[Byte]): (TaskContext, Iterator[ColumnarRows]) => Array[Byte] =
    (task, rows) =>
      MessageSerializer.write(
        ExecutorRuntime.here.run(MessageSerializer.read[ScanTaskDescriptor](errand), task.partitionId(), rows))
}
