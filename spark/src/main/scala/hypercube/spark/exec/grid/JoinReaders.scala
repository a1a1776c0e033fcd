package hypercube.spark.exec.grid

import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable

import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.SpillableRows

/**
 * The reads that one task of a program makes of one join's output. There may be several at once, as under `zip` and
 * `cartesian`.
 *
 * Before a task opens another read, it takes the rest of the one before into a buffer, so that it has only one cell in
 * memory. The reads may be on different threads, since `pipe` starts one for its input.
 */
private[grid] final class JoinReaders {
  private final class Reader(val partition: Int, private var rows: Iterator[InternalRow])
      extends Iterator[InternalRow] {
    private var hasBegun = false

    private lazy val rest = {
      val stored = new SpillableRows(rows)
      rows = stored.iterator
      stored
    }

    /** Buffers what is left, and returns it if that is the whole partition. */
    def finish(): Option[SpillableRows] = synchronized(Some(rest).filter(_ => !hasBegun))

    override def hasNext: Boolean = synchronized(rows.hasNext)

    /** The join reuses its row, which [[finish]] would overwrite while the caller still has it. */
    override def next(): InternalRow = synchronized {
      hasBegun = true
      rows.next().copy()
    }
  }

  private val counts = mutable.Map.empty[Int, Int].withDefaultValue(0)
  private var latest: Option[Reader] = None

  private def open(partition: Int, join: Int => Iterator[InternalRow]): Iterator[InternalRow] = synchronized {
    val same = for (reader <- latest; whole <- reader.finish() if reader.partition == partition) yield whole
    same.map(_.iterator).getOrElse {
      latest = Some(new Reader(partition, join(counts(partition))))
      counts(partition) += 1
      latest.get
    }
  }
}

private[spark] object JoinReaders {
  private val byTask = new ConcurrentHashMap[TaskContext, ConcurrentHashMap[Int, JoinReaders]]

  /** @param join is told how often the task has joined the partition before, and whether this is its first read of any join */
  def open(task: TaskContext, round: Int, partition: Int)(
      join: (Int, Boolean) => Iterator[InternalRow]): Iterator[InternalRow] = {
    val isFirstRead = byTask.putIfAbsent(task, new ConcurrentHashMap) == null
    if (isFirstRead) task.addTaskCompletionListener[Unit](_ => byTask.remove(task))
    byTask.get(task).computeIfAbsent(round, _ => new JoinReaders).open(partition, join(_, isFirstRead))
  }
}
