package hypercube.spark.foreign

import scala.jdk.OptionConverters._

import com.fasterxml.jackson.databind.node.ObjectNode
import org.apache.commons.codec.digest.DigestUtils

import hypercube.core.files.JsonMappers

/** The states in a [[PinLog]]. Each is stored as JSON under a hash of its name, and has that name in it for people to read. */
private final class StoredPins(log: PinLog) {
  def find(name: String): Option[ObjectNode] = log.find(DigestUtils.sha256Hex(name)).toScala.map(stateIn)

  /** The state that was first recorded under this name. If there is none, the proposal is recorded. */
  def first(name: String)(proposal: => ObjectNode): ObjectNode = find(name).getOrElse {
    val named = StoredPins.newState().put("name", name).setAll[ObjectNode](proposal)
    stateIn(log.first(DigestUtils.sha256Hex(name), named.toString))
  }

  private def stateIn(text: String): ObjectNode =
    StoredPins.Json.readValue(text, classOf[ObjectNode]).without[ObjectNode]("name")
}

private object StoredPins {
  private val Json = JsonMappers.create()

  def newState(): ObjectNode = Json.createObjectNode()
}
