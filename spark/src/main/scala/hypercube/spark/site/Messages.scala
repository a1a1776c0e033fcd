package hypercube.spark.site

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, ObjectInputStream, ObjectOutputStream, ObjectStreamClass}
import java.util.BitSet

import scala.util.Using

import hypercube.core.round.Attempt
import org.apache.spark.sql.hypercube.Server

/** What a mapper wrote for some splits. A cell takes all of it or none. */
final case class Output(id: String, splits: Array[Int], server: Server, segments: Array[Long], bytes: Long)

/** What an executor asks of a round's driver. */
sealed trait Request extends Serializable

object Request {

  /** Answered by the placement. `fetchMillis` is how long the attempt's last slice waited for its tiles. */
  final case class Claim(attempt: Attempt, stage: Int, held: Array[Int], fetchMillis: Long) extends Request
  final case class Failed(attempt: Attempt, cause: Option[Array[Byte]]) extends Request
  final case class StoppedEarly(attempt: Attempt) extends Request

  /** Answered with the serialised failure to throw, if the rows cannot be afforded. */
  final case class Refetch(executor: String, rows: Long, bytes: Long) extends Request

  /**
   * Answered with [[Located]].
   *
   * @param lost outputs that could not be read, and why
   * @param wanted splits that the task is willing to map again
   */
  final case class Locate(task: Long, version: Int, lost: Map[String, String], wanted: BitSet) extends Request
  final case class Remapped(mapped: Mapped) extends Request
}

/** @param outputs all that there are, unless the version is the one asked with */
final case class Located(version: Int, outputs: Option[Array[Output]], remap: Option[Remap])

/** An order to map a split again, with the serialised partition of the scan and [[Errand]]. */
final case class Remap(split: Int, partition: Array[Byte], errand: Array[Byte])

/** An answer that tells the task to throw. */
final case class Refusal(cause: Array[Byte])

/** What the driver asks of an executor. */
sealed trait Order extends Serializable

object Order {

  /** Runs a serialised [[Errand]] over those of the splits that are in memory. Answered with [[Ran]]. */
  final case class Run(round: Int, errand: Array[Byte], splits: Array[Int]) extends Order
  final case class Evict(families: Seq[Int]) extends Order

  /** Stops the passes that were ordered before it, and deletes the round's files. */
  final case class Drop(round: Int) extends Order

  /** Answered with the executor's free scratch space. */
  case object MeasureDisk extends Order
}

/** @param kept whether the executor has the splits in memory for the next pass */
final case class Ran(executor: String, splits: Array[Int], kept: Boolean, result: Option[AnyRef])

/** Java serialisation that finds the classes of this jar, and those of the task's. */
object Wire {
  def write(value: Any): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    Using.resource(new ObjectOutputStream(bytes))(_.writeObject(value))
    bytes.toByteArray
  }

  def read[T](bytes: Array[Byte]): T = new ObjectInputStream(new ByteArrayInputStream(bytes)) {
    override def resolveClass(described: ObjectStreamClass): Class[_] =
      try super.resolveClass(described)
      catch {
        case _: ClassNotFoundException =>
          Class.forName(described.getName, false, Thread.currentThread.getContextClassLoader)
      }
  }.readObject().asInstanceOf[T]
}
