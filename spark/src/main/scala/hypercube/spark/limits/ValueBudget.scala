package hypercube.spark.limits

import java.util.WeakHashMap
import java.util.concurrent.{Semaphore, TimeUnit}

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.QueryPlanningTracker

/**
 * Bounds the heap that computed values take, which Spark does not manage.
 *
 * In a task one value may take a quarter of the heap, and tasks with large values take turns at that quarter. Elsewhere,
 * as on a driver, it may take a sixteenth, and all that is computed while one query is planned may take an eighth.
 */
private object ValueBudget {
  private val HeapBytes = Runtime.getRuntime.maxMemory
  private val TaskBytes = HeapBytes / 4
  private val LongestTurnSeconds = 60L

  /** The quarter is handed out in so many shares, and a value that is smaller than one needs none. */
  private val Shares = 32
  private val shares = new Semaphore(Shares, true)
  private val sharesByTask = new WeakHashMap[TaskContext, Turn]
  private val plannedBytes = new WeakHashMap[AnyRef, Double]
  private val outermostStep = new ThreadLocal[AnyRef]

  /** @param isKept whether the value may stay in the plan, or in a larger value */
  def charge(function: String, bytes: Double, isKept: Boolean): Unit = TaskContext.get() match {
    case null =>
      if (bytes > HeapBytes / 16) refuse(function, bytes, HeapBytes / 16)
      if (isKept && bytes > 0) account.foreach(chargePlanning(_, bytes))
    case task =>
      if (bytes > TaskBytes) refuse(function, bytes, TaskBytes)
      val wanted = (bytes * Shares / TaskBytes).toInt
      if (wanted > 0) turnOf(task).widenTo(wanted)
  }

  /**
   * Computes a value on a driver, and takes back what was charged on the way, since only that value remains. Where no
   * query is being planned, the step has a budget of its own.
   */
  def inOneStep(compute: => Any): Any = account match {
    case Some(own) =>
      val before = plannedBytes.synchronized(plannedBytes.getOrDefault(own, 0))
      try compute
      finally plannedBytes.synchronized(plannedBytes.put(own, before))
    case None =>
      outermostStep.set(new Object)
      try compute
      finally outermostStep.remove()
  }

  private def account: Option[AnyRef] = QueryPlanningTracker.get.orElse(Option(outermostStep.get))

  private def chargePlanning(query: AnyRef, bytes: Double): Unit = {
    val total = plannedBytes.synchronized(plannedBytes.merge(query, bytes, _ + _))
    if (total > HeapBytes / 8) {
      throw new CodedException(
        ErrorCode.OUT_OF_MEMORY,
        f"The values that the query computes from constants take more than ${HeapBytes / 8}%,d bytes. " +
          "Make them smaller, or compute them from a table or from range()."
      )
    }
  }

  private def refuse(function: String, bytes: Double, limit: Long): Nothing = throw new CodedException(
    ErrorCode.OUT_OF_MEMORY,
    f"One result of $function would take up to $bytes%,.0f bytes, and the limit here is $limit%,d. " +
      "Make it smaller, or spread it over many rows, as range() does."
  )

  private def turnOf(task: TaskContext): Turn = {
    val fresh = new Turn
    Option(sharesByTask.synchronized(sharesByTask.putIfAbsent(task, fresh))).getOrElse {
      task.addTaskCompletionListener[Unit](_ => fresh.end())
      fresh
    }
  }

  /** Nothing tells when a value is dropped, so a task keeps the shares for its largest until it ends. */
  private final class Turn {
    private var largest = 0
    private var held = 0

    /** It holds none while it waits. If its turn is long in coming, it goes on without. */
    def widenTo(wanted: Int): Unit = synchronized {
      if (wanted > largest) {
        val isPatient = held == largest
        end()
        largest = wanted
        if (shares.tryAcquire(wanted, if (isPatient) LongestTurnSeconds else 0, TimeUnit.SECONDS)) held = wanted
      }
    }

    def end(): Unit = synchronized {
      shares.release(held)
      held = 0
    }
  }
}
