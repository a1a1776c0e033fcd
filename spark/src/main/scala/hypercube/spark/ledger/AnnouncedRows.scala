package hypercube.spark.ledger

import java.util.concurrent.atomic.AtomicLong

import scala.collection.mutable
import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.runtime._
import org.apache.spark.{HashPartitioner, Partition, SparkEnv, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.storage.{RDDBlockId, StorageLevel}

/**
 * Shuffles and stores chunks of rows, whose number Spark's metrics do not have. The tasks that write them announce their rows
 * to the driver. So a fetch is counted in full before it begins, whatever becomes of its task.
 *
 * @param total is given the rows that the ledger is
 */
private[spark] final class AnnouncedRows(ledger: RowLedger, runtime: DriverRuntime, total: AtomicLong) {
  import AnnouncedRows._

  /** @param sent each under the number of its partition. A partition that is fetched again is a recovery */
  def shuffled[T: ClassTag](sent: RDD[(Int, T)], partitions: Int)(rowsIn: T => Int): RDD[T] = {
    val fetches = new OfAShuffle(partitions)
    val account = open(fetches)
    val announced = sent.mapPartitionsWithIndex { (partition, pairs) =>
      val rows = new Array[Long](partitions)
      pairs.tapEach(pair => rows(pair._1) += rowsIn(pair._2)) ++ announce(account, partition, rows)
    }
    new FetchedRdd(announced.partitionBy(new HashPartitioner(partitions)).values, account, fetches)
  }

  /**
   * Stores each partition where it is computed. It moves only to a task that has found no slot there.
   *
   * @param onStored is given the RDD that must be unpersisted
   */
  def stored[T: ClassTag](items: RDD[T], onStored: RDD[T] => Unit)(rowsIn: T => Int): RDD[T] = {
    val fetches = new OfStoredRows
    val account = open(fetches)
    val announced = items.mapPartitionsWithIndex { (partition, own) =>
      val rows = Array(0L)
      own.tapEach(item => rows(0) += rowsIn(item)) ++ announce(account, partition, rows)
    }
    onStored(announced.persist(StorageLevel.MEMORY_AND_DISK))
    new FetchedRdd(announced, account, fetches)
  }

  private def open(fetches: RequestHandler): Int = {
    val account = runtime.scheduler.newShuffleId()
    runtime.open(account, fetches)
    account
  }

  private abstract class Fetches extends RequestHandler {
    protected def note(announcement: DriverRequest.AnnounceRows): Unit

    /** The rows that the fetch will move, or None if the query cannot afford them. */
    protected def grant(fetch: DriverRequest.ChargeFetch): Option[Long]

    protected def count(work: Work, partitions: Seq[Int], rows: Long, reason: FetchReason): Option[Long] =
      Option.when(rows == 0 || ledger.grant(work, partitions, rows, reason)) {
        total.addAndGet(rows)
        rows
      }

    override def answer(request: DriverRequest): Any = request match {
      case announcement: DriverRequest.AnnounceRows => note(announcement)
      case DriverRequest.FetchedBytes(bytes) => ledger.sent(0, bytes)
      case fetch: DriverRequest.ChargeFetch =>
        grant(fetch).map(_ > 0).getOrElse {
          val reason = "Fetching rows once more would pass 1.5 times the query's estimate. Run it again."
          FailureReply(MessageSerializer.write(new CodedException(ErrorCode.SLACK_EXHAUSTED, reason)))
        }
      case other => throw new IllegalArgumentException(s"$other is not about announced rows")
    }
  }

  /** A writer that runs again has the same rows. */
  private final class OfAShuffle(partitions: Int) extends Fetches {
    private val (writers, rows) = (mutable.BitSet.empty, new Array[Long](partitions))

    override protected def note(own: DriverRequest.AnnounceRows): Unit = synchronized {
      if (writers.add(own.partition)) for (reader <- rows.indices) rows(reader) += own.rows(reader)
    }

    override protected def grant(fetch: DriverRequest.ChargeFetch): Option[Long] =
      count(Work.StoredRows(fetch.rdd), Seq(fetch.partition), synchronized(rows(fetch.partition)), FetchReason.Planned)
  }

  /** What no other living executor has is computed, and the fetches for that are counted by themselves. */
  private final class OfStoredRows extends Fetches {
    private val latest = mutable.Map.empty[Int, DriverRequest.AnnounceRows]

    override protected def note(own: DriverRequest.AnnounceRows): Unit = synchronized(latest(own.partition) = own)

    override protected def grant(fetch: DriverRequest.ChargeFetch): Option[Long] =
      synchronized(latest.get(fetch.partition))
        .filter(held => held.executor != fetch.executor && runtime.scheduler.hasExecutor(held.executor))
        .fold(Option(0L))(held => count(Work.StoredRows(fetch.rdd), Nil, held.rows.head, FetchReason.Placement))
  }
}

private object AnnouncedRows {
  private def announce(account: Int, partition: Int, rows: Array[Long]): Iterator[Nothing] = {
    val request = DriverRequest.AnnounceRows(SparkEnv.get.executorId, partition, rows)
    ExecutorRuntime.here.ask[Any](account, request)
    Iterator.empty
  }

  /** @param handler lives as long as this does */
  private final class FetchedRdd[T: ClassTag](items: RDD[T], account: Int, @transient val handler: RequestHandler)
      extends RDD[T](items) {
    override protected def getPartitions: Array[Partition] = firstParent[T].partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
      val env = SparkEnv.get
      def ask(request: DriverRequest) = ExecutorRuntime.here.ask[Any](account, request)
      val isFetched = env.blockManager.getStatus(RDDBlockId(firstParent[T].id, partition.index)).isEmpty &&
        ask(DriverRequest.ChargeFetch(env.executorId, id, partition.index)) == true
      if (!isFetched) firstParent[T].iterator(partition, task)
      else {
        // Spark adds a stored partition's bytes to its metrics at once, and a shuffle's when all have been read.
        def bytes = if (isStored) task.taskMetrics().inputMetrics.bytesRead else remoteBytes
        def remoteBytes = task.taskMetrics().shuffleReadMetrics.remoteBytesRead
        val before = bytes
        def report() = {
          if (bytes > before) ask(DriverRequest.FetchedBytes(bytes - before))
          Iterator.empty
        }
        val rows = firstParent[T].iterator(partition, task)
        if (isStored) report() ++ rows else rows ++ report()
      }
    }

    private def isStored: Boolean = firstParent[T].getStorageLevel != StorageLevel.NONE
  }
}
