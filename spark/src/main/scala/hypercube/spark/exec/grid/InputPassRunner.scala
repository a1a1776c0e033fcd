package hypercube.spark.exec.grid

import java.util.concurrent.{ConcurrentHashMap, LinkedBlockingQueue, TimeUnit}

import scala.collection.{concurrent, mutable}
import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration.Deadline
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.query.JoinQuery
import hypercube.core.stats.{AtomSketch, InputScanner, KeyFilter, StatisticsRequest}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.{SameRowsRdd, StageLineage}
import hypercube.spark.layout.InputScans
import hypercube.spark.layout.reduction.ReducedInput
import hypercube.spark.ledger.{ChargedRdd, RowLedger}
import hypercube.spark.logical.{FlattenedJoins, JoinSource, MultiJoin, Repeatability}
import hypercube.spark.query.QueryStatsRegistry
import hypercube.spark.runtime.{
  DriverRuntime,
  ExecutorCommand,
  ExecutorRuntime,
  MessageSerializer,
  PassResult,
  PreferredLocationsRdd,
  SlowExecutorTracker
}
import hypercube.spark.runtime.codegen.{InputEvaluationException, SessionSettings}
import hypercube.spark.runtime.scope.{LeasedRdd, QueryScope, ScratchLease}
import hypercube.spark.runtime.wide.{LanePlacement, WideJobs}
import org.apache.spark.rdd.{RDD, UnionRDD}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.ReplicatedRdd
import org.apache.spark.storage.StorageLevel
import org.apache.spark.{SparkContext, TaskContext}

/**
 * Runs passes over a join's inputs on the executors. A split is first scanned by a task or a lane, and then stays in that
 * executor's memory, where later passes reach it by an RPC. Splits that no RPC has covered are scanned anew.
 *
 * @param lease frees what the round has stored
 */
private[grid] final class InputPassRunner(
    session: SparkSession,
    runtime: DriverRuntime,
    scope: QueryScope,
    lease: ScratchLease,
    round: Int,
    block: MultiJoin,
    reduced: Map[Int, ReducedInput],
    ledger: RowLedger)
    extends InputScanner {
  private final class OpenedSource(val scan: RDD[ColumnarRows], val caching: InputCaching) {

    /** By split, the executor that has it in memory. */
    val locations: concurrent.Map[Int, String] = new ConcurrentHashMap[Int, String]().asScala

    def keptBy(split: Int, executor: String): Unit = {
      locations(split) = executor
      Some(scan).collect { case kept: KeptInputRdd => kept }.foreach(_.keptBy(split, executor))
    }
  }

  private val opened = block.sources.zipWithIndex.map { case (source, index) =>
    reduced.get(index) match {
      case Some(ReducedInput(rows, survivors, owners, _)) =>
        val inLayout = new OpenedSource(rows, InputCaching.ForJoin(rows.id, Some(survivors)))
        inLayout.locations ++= owners.indices.zip(owners)
        inLayout
      case None => open(source)
    }
  }
  private val sourceScans = block.sources.indices.map { source =>
    val first = opened.take(source).map(_.scan.getNumPartitions).sum
    SourceScan(block.sources(source).selection, opened(source).caching, first, opened(source).scan.getNumPartitions)
  }
  private val settings = SessionSettings.of(session)
  private var keyFilters = Vector.empty[AppliedKeyFilter]
  private var received, filterBytes = 0L

  /** Every split of every source. */
  val scan: RDD[ColumnarRows] = new InputPassRunner.AllSplits(runtime.context, opened.map(_.scan), lease)

  override def twins: java.util.List[java.lang.Long] = block.sources
    .flatMap(_.selection.twins.map { case (_, atoms) => atoms.map(1L << _).sum }.sorted)
    .map(Long.box)
    .asJava

  override def run(requests: java.util.List[StatisticsRequest]): java.util.List[AtomSketch] = {
    val asked = requests.asScala.toVector
    val sketches = run(StatisticsPass(asked)).getOrElse(Map.empty)
    asked.indices.map(index => sketches.getOrElse(index, new AtomSketch(block.query, asked(index)))).asJava
  }

  override def restrict(atom: Int, column: Int, filter: KeyFilter): Unit = {
    val shipped =
      if (filter.bytes <= InputPassRunner.InlineBytes) Left(filter)
      else Right(runtime.broadcasts.of(filter, filter.bytes))
    for (broadcast <- shipped) lease.onRelease(runtime.broadcasts.unpersist(broadcast.id))
    keyFilters :+= AppliedKeyFilter(atom, column, shipped)
    filterBytes += filter.bytes
  }

  override def bytesReceived: Long = received

  /** The rows of inputs that were stored on a second executor. */
  def copiedRows: Long = opened.map(_.scan).collect { case stored: ReplicatedRdd[_] => stored.copiedRows }.sum

  /** Those copies, and the key filters that each executor has been sent. */
  def sentBytes: Long = opened.map(_.scan).collect { case stored: ReplicatedRdd[_] => stored.copiedBytes }.sum +
    (if (runtime.cluster.sharesDriversProcess) 0 else filterBytes * runtime.cluster.executors)

  def scanTask(pass: ScanPass[_ <: AnyRef]): ScanTaskDescriptor =
    ScanTaskDescriptor(round, block.query, sourceScans, keyFilters, pass, settings)

  /** Runs the pass over all splits that it concerns, and merges the results. None if there is no split at all. */
  def run[R <: AnyRef](pass: ScanPass[R]): Option[R] = {
    val wanted = scanTask(pass)
    val bytes = MessageSerializer.write(wanted)
    val sources = JoinQuery.members(pass.atoms & block.query.allAtoms).map(block.query.atom(_).source).distinct
    val missing =
      mutable.SortedSet.from(sources.map(sourceScans).flatMap(r => r.firstSplit until r.firstSplit + r.splits))
    var result: Option[R] = None
    def accept(reply: Array[Byte]): Unit = {
      val passResult = MessageSerializer.read[AnyRef](reply) match {
        case error: InputEvaluationException => throw error
        case done => done.asInstanceOf[PassResult]
      }
      received += reply.length
      result = pass.mergeAll(result ++ passResult.result)
      missing --= passResult.splits
      for (split <- passResult.splits if passResult.kept; source = wanted.sourceOf(split)) {
        opened(source).keptBy(split - sourceScans(source).firstSplit, passResult.executor)
      }
    }
    def askHolders(): Unit = {
      val byHolder = missing.toArray.groupBy { split =>
        val source = wanted.sourceOf(split)
        opened(source).locations.get(split - sourceScans(source).firstSplit).filterNot(runtime.slowExecutors.has)
      }
      val held = byHolder.collect { case (Some(holder), splits) => holder -> splits }
      await(runtime.askEach(ExecutorCommand.RunPass(round, bytes), held))(accept)
    }
    askHolders()
    for (splits <- jobsOf(missing.toSeq, wanted)) {
      // Replies are read on this thread, since the scheduler's has every other query to serve.
      val replies = WideJobs.allowing(runtime.context) {
        runtime.context.runJob(avoidingSlowExecutors(splits), InputPassRunner.inTask(bytes), splits)
      }
      replies.foreach(accept)
    }
    result
  }

  /** By executor, the fraction of the splits that it would map. A split that no executor holds may go anywhere. */
  def shares: Map[String, Double] = {
    val executors = runtime.executorMemory.keySet
    val located = opened.flatMap(_.locations.values).filter(executors).groupMapReduce(identity)(_ => 1.0)(_ + _)
    val splits = scan.getNumPartitions.max(1)
    val unlocated = (splits - located.values.sum) / executors.size
    executors.map(executor => executor -> (located.getOrElse(executor, 0.0) + unlocated) / splits).toMap
  }

  /** Frees the memory of what was scanned for this round alone. A lost map output is made from a new scan. */
  def release(): Unit = {
    val cacheIds = opened.map(_.caching).collect { case own: InputCaching.ForJoin => own.cacheId }
    if (cacheIds.nonEmpty) runtime.tellAll(ExecutorCommand.Evict(cacheIds))
  }

  /** Returns when each executor has answered, died, or fallen far behind the rest. */
  private def await(answers: Map[String, Future[Array[Byte]]])(accept: Array[Byte] => Unit): Unit = {
    val replies = new LinkedBlockingQueue[(String, Try[Array[Byte]])]
    val awaited = mutable.Set.from(answers.keys)
    val start = Deadline.now
    var overdue: Option[Deadline] = None
    for ((holder, answer) <- answers) {
      answer.onComplete(reply => replies.put(holder -> reply))(ExecutionContext.parasitic)
    }
    while (awaited.nonEmpty) {
      if (overdue.isEmpty && 4 * awaited.size <= answers.size)
        overdue = Some(start + SlowExecutorTracker.timeout(Deadline.now - start))
      Option(replies.poll(InputPassRunner.PollMillis, TimeUnit.MILLISECONDS)) match {
        case Some((holder, reply)) => if (awaited.remove(holder)) reply.foreach(accept)
        case None if runtime.context.isStopped => throw new IllegalStateException("Spark was stopped")
        case None if overdue.exists(_.isOverdue()) =>
          awaited.foreach(runtime.slowExecutors.add)
          awaited.clear()
        case None => awaited.filterInPlace(runtime.scheduler.executors)
      }
    }
  }

  /**
   * The driver holds all of a job's results at once, and Spark limits their size. Another block's output is read by one
   * job, since its tasks share their work. It has no more splits than the cluster has slots.
   */
  private def jobsOf(splits: Seq[Int], scanTask: ScanTaskDescriptor): Seq[Seq[Int]] = {
    val bytes = runtime.mostResultBytes
    val most = (bytes / (scanTask.pass.resultBytes + InputPassRunner.TaskResultBytes)).min(Int.MaxValue).max(1).toInt
    val isJoined = block.sources.map(source => FlattenedJoins.rounds(source.plan) > 0)
    val pieces = splits.groupBy(scanTask.sourceOf).toSeq.sortBy(_._1).flatMap { case (source, own) =>
      if (isJoined(source)) Seq(own) else own.grouped(most)
    }
    pieces.foldLeft(Vector.empty[Seq[Int]]) {
      case (earlier :+ last, piece) if last.size + piece.size <= most => earlier :+ (last ++ piece)
      case (jobs, piece) => jobs :+ piece
    }
  }

  private def avoidingSlowExecutors(splits: Seq[Int]): RDD[ColumnarRows] =
    if (!runtime.slowExecutors.nonEmpty) scan
    else {
      val others = Iterator.continually(runtime.slowExecutors.others.values.map(_._2)).takeWhile(_.nonEmpty).flatten
      new PreferredLocationsRdd(scan, splits.zip(others.map(Seq(_))).toMap)
    }

  private def open(source: JoinSource): OpenedSource = {
    val scan = InputScans.rows(session, source.plan, source.scanned, source.hint)
    // A user's code may ask a database, so its rows are kept for every pass and every action.
    val runsUsersCode = Repeatability.runsUsersCode(source.plan)
    def checked = if (runsUsersCode || Repeatability.readsFiles(source.plan)) SameRowsRdd.of(scan, runtime) else scan
    val unlisted = runtime.unlistedBlocksFor(scan)
    // Computing another block's output again would shuffle that block's rows again.
    val outlivesRound = runsUsersCode || FlattenedJoins.rounds(source.plan) > 0
    if (Repeatability.isPlain(source.plan) && !runsUsersCode)
      new OpenedSource(checked, InputCaching.ForJoin(scan.id, None))
    else if (!Repeatability.isRepeatable(source.plan)) {
      val (charged, twice) = (ChargedRdd.forStoring(ledger, scan), runtime.cluster.canLoseExecutors)
      val stored = WideJobs.allowing(runtime.context) {
        ReplicatedRdd.backedBy(None, charged, twice, scope.onDiscard, unlisted)(_.size)
      }
      for (query <- QueryStatsRegistry.current(session)) StageLineage.of(stored, scan, scope, query.listener)(_ => ())
      val blocks = Array.tabulate(stored.getNumPartitions)(stored.blockOf)
      val held = new OpenedSource(stored, InputCaching.InBlocks(stored.id, blocks.map(_.name.splitIndex)))
      blocks.indices.foreach(split => held.keptBy(split, blocks(split).holders.head))
      held
    } else if (!runsUsersCode && LanePlacement.staysInLayout(scan)) {
      new OpenedSource(checked, InputCaching.ForJoin(scan.id, None, keepsItsOrder = false))
    } else if (!outlivesRound && unlisted.isDefined) {
      val kept = new KeptInputRdd(checked, unlisted.get)
      lease.onRelease(kept.release())
      new OpenedSource(
        kept,
        InputCaching.InBlocks(kept.id, kept.partitions.map(own => kept.blockOf(own.index).splitIndex)))
    } else {
      val kept = checked.persist(StorageLevel.MEMORY_AND_DISK)
      if (outlivesRound) scope.onDiscard(() => kept.unpersist())
      else lease.onRelease(kept.unpersist())
      new OpenedSource(kept, InputCaching.BySpark)
    }
  }
}

private[grid] object InputPassRunner {
  private val InlineBytes = 64 << 10
  private val PollMillis = 100L

  /** What any task's result has: its metrics, and the names of its classes. */
  private val TaskResultBytes = 8 << 10

  /** Every job of the round depends on this, the join's included, and so holds the lease. */
  private final class AllSplits(
      context: SparkContext,
      scans: Seq[RDD[ColumnarRows]],
      @transient val lease: ScratchLease)
      extends UnionRDD[ColumnarRows](context, scans)
      with LeasedRdd

  /** An error in a key or a filter is the task's result. Spark would try again elsewhere, and fetch a stored split each time. */
  private def inTask(scanTask: Array[Byte]): (TaskContext, Iterator[ColumnarRows]) => Array[Byte] =
    (task, rows) =>
      MessageSerializer.write {
        try ExecutorRuntime.here.run(MessageSerializer.read[ScanTaskDescriptor](scanTask), task.partitionId(), rows)
        catch { case error: InputEvaluationException => error }
      }
}
