package hypercube.spark.ledger

import scala.collection.mutable

import hypercube.core.report.RetryBudgetExhaustedException
import hypercube.spark.runtime.{
  DriverRequest,
  FailureReply,
  MessageSerializer,
  RequestHandler,
  TaskPlace,
  TaskRedirector
}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Places the fetches of survivors that one task gathers. Executors keep what they have fetched, and a task that would fetch
 * it a third time is sent to one of them. So only their loss, or a task's own error, can use up the two fetches that an
 * estimate pays for.
 *
 * @param mayBeLost if not, as in local mode, a second fetch is no retry: the program has asked for the output twice
 * @param grant is asked before each fetch, with the reader, the input and its rows
 */
private[spark] final class GatheringHandler(mayBeLost: Boolean, scheduler: SparkSchedulerState)(
    grant: (Long, Int, Long) => Boolean)
    extends RequestHandler {

  /** If a task's own failures use up the reserve, the first of them says more than that. */
  private val failures = mutable.Map.empty[Long, Array[Byte]]

  /** Spark runs a task again whatever its error. One that is in the data would come again, so no row moves for it. */
  private val dataErrors = mutable.Map.empty[Long, Array[Byte]]

  /** The executors that have kept each input. Some may have been lost since. */
  private val keepers = mutable.Map.empty[Int, Set[String]].withDefaultValue(Set.empty)

  /**
   * The executors that are fetching each input, and so are about to keep it. That may take as long as a layout's building, and
   * Spark may meanwhile start the task again for a new attempt at its stage.
   */
  private val fetchers = mutable.Map.empty[Int, Set[String]].withDefaultValue(Set.empty)

  /** The executors on which a task has asked for rows. No other has anything to delete. */
  private val visited = mutable.Set.empty[String]

  /** How often each reader has been charged for each input. */
  private val fetches = mutable.Map.empty[(Long, Int), Int].withDefaultValue(0)

  /**
   * The readers that have been where the rows are. A program may have many, and each of the others is sent there. That
   * happens to a reader only until it has arrived once, and so is no detour.
   */
  private val served: mutable.Set[Long] = mutable.Set.empty

  /** An executor that comes later may be a lost machine come back, about to be lost again. */
  private val trusted = scheduler.executors
  private val redirector = new TaskRedirector(scheduler)

  /** How often a task that was sent elsewhere has been followed by one that could stay. */
  private var detours = 0
  private var isRedirecting = false

  @volatile private var endedBytes: Long = 0

  /** Of the fetches that have ended. */
  def fetchedBytes: Long = endedBytes

  override def answer(request: DriverRequest): Any = synchronized {
    request match {
      case DriverRequest.PlaceCell(task, reader) =>
        visited += task.executor
        if (keepers.nonEmpty && keepers.values.forall(_(task.executor))) accepted()
        if ((keepers.values ++ fetchers.values).exists(_(task.executor))) served += reader
        val hasFetched = fetches.keys.exists(_._1 == reader)
        val isLastFetch = mayBeLost && hasFetched && !keepers.values.exists(_(task.executor))
        !(isLastFetch && !trusted(task.executor) && redirect(task, trusted))
      case DriverRequest.ChargeSurvivors(_, _, _, reader) if mayBeLost && dataErrors.contains(reader) =>
        FailureReply(dataErrors(reader))
      case DriverRequest.ChargeSurvivors(task, input, rows, reader) =>
        visited += task.executor
        keepers(input) -= task.executor
        fetchers(input) -= task.executor
        val holders = keepers(input) ++ fetchers(input)
        val earlier = fetches((reader, input))
        if (!served(reader) && redirector.redirect(task, holders)) false
        // A third fetch of one input would take what is in reserve for the others.
        else if (earlier >= 2 && redirect(task, holders)) false
        else if (grant(reader, input, rows)) {
          served += reader
          fetches((reader, input)) += 1
          fetchers(input) += task.executor
          true
        } else if (redirect(task, holders)) false
        else {
          val reason = "Fetching the join's rows once more would shuffle over 1.5 times the estimate"
          FailureReply(failures.getOrElse(reader, MessageSerializer.write(new RetryBudgetExhaustedException(reason))))
        }
      case DriverRequest.CellFetched(input, bytes, executor, isKept) =>
        accepted()
        endedBytes += bytes
        fetchers(input) -= executor
        if (isKept) keepers(input) += executor
      case DriverRequest.CellFailed(executor, reader, cause, isInTheData) =>
        Seq(keepers, fetchers).foreach(_.mapValuesInPlace((_, executors) => executors - executor))
        (if (isInTheData) dataErrors else failures).getOrElseUpdate(reader, cause)
        ()
      case other => throw new IllegalArgumentException(s"$other is not about gathered survivors")
    }
  }

  /** The run has ended. Gives the executors that must delete what they have kept. */
  def drop(): Set[String] = synchronized {
    keepers.clear()
    fetchers.clear()
    served.clear()
    detours = 0
    visited.toSet
  }

  /** For readers that cannot be told from those of the next run, as outside a cell. */
  def forgetReaders(): Unit = synchronized(Seq(failures, dataErrors, fetches).foreach(_.clear()))

  private def redirect(task: TaskPlace, executors: Set[String]): Boolean = {
    val isSent = detours < GatheringHandler.MostDetours && redirector.redirect(task, executors)
    isRedirecting ||= isSent
    isSent
  }

  private def accepted(): Unit = {
    if (isRedirecting) detours += 1
    isRedirecting = false
    redirector.accepted()
  }
}

private[ledger] object GatheringHandler {

  /** Two handlers of one task may want it on different executors, and would send it to and fro for ever. */
  private val MostDetours = 32
}
