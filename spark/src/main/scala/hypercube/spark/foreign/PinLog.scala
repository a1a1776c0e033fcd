package hypercube.spark.foreign

import java.util.function.Supplier

/** Where a batch records the state in which it first saw each table. It outlives the driver, so that a batch can be resumed. */
trait PinLog {

  /** The text that was first recorded under this name. If there is none, the proposal is recorded before this returns. */
  def first(name: String, proposal: Supplier[String]): String
}
