package hypercube.spark.executor

import java.util.Properties

import org.apache.spark.sql.hypercube.PeerAddress

/** What an executor is asked to do for a task that runs on another. */
sealed trait RemoteAttemptCommand extends Serializable

object RemoteAttemptCommand {

  /**
   * Answered with the [[PeerAddress]] at which to read, or with None if the executor cannot load the query's classes.
   *
   * @param properties the task's, from which expressions read their settings
   */
  final case class Start(properties: Properties) extends RemoteAttemptCommand

  /** Answered with the [[OutputBatch]] of that number. It may be sent again, until the next batch is asked for. */
  final case class Read(batch: Long) extends RemoteAttemptCommand

  case object Stop extends RemoteAttemptCommand
}

/**
 * Some of a remote attempt's rows, or none if it has found none for a while.
 *
 * @param rows each is an `UnsafeRow` of so many `fields`, after its length
 * @param remap is for the task to carry out before it asks for the next batch, since only a task can scan
 * @param end comes with the last batch
 */
final case class OutputBatch(
    number: Long,
    rows: Array[Byte],
    fields: Int,
    remap: Option[RemapCommand],
    end: Option[AttemptEnd])

/** How a remote attempt has ended. */
sealed trait AttemptEnd extends Serializable

object AttemptEnd {
  case object Done extends AttemptEnd
  final case class Moved(executor: String) extends AttemptEnd
  final case class Failed(cause: Array[Byte], wasAtWork: Boolean) extends AttemptEnd
}
