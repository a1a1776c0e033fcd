package hypercube.spark.foreign

import java.util.Optional
import java.util.concurrent.ConcurrentMap

/** Where a night records the state in which it first saw each table. It outlives the driver, so that a night can be resumed. */
trait PinLog {
  def find(name: String): Optional[String]

  /** The text that was first recorded under this name. If there is none, the proposal is recorded before this returns. */
  def first(name: String, proposal: String): String
}

/** For a night that cannot be resumed. */
final class MemoryPinLog(texts: ConcurrentMap[String, String]) extends PinLog {
  override def find(name: String): Optional[String] = Optional.ofNullable(texts.get(name))

  override def first(name: String, proposal: String): String = texts.computeIfAbsent(name, _ => proposal)
}
