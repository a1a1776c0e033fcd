package hypercube.spark.foreign

import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.locks.ReentrantLock

import com.fasterxml.jackson.databind.ObjectMapper
import org.apache.commons.codec.digest.DigestUtils
import org.apache.spark.sql.catalyst.expressions.{Alias, Literal}
import org.apache.spark.sql.catalyst.expressions.aggregate.Count
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** The tables that one batch has read, each in the state in which the first of its queries found it. */
private final class TablePins(batch: SparkSession, log: PinLog) {
  import TablePins._

  private lazy val reader = new StockSession(batch)

  private val slots = new ConcurrentHashMap[(String, String), Slot]

  /** Queries that want one table wait for the first of them. If that one fails or is stopped, the next tries for itself. */
  def of(table: ForeignTable): PinnedTable = {
    val slot = slots.computeIfAbsent(table.name -> table.reading, _ => new Slot)
    slot.lock.lockInterruptibly()
    try {
      if (slot.table.isEmpty) slot.table = Some(pin(table))
      slot.table.get
    } finally slot.lock.unlock()
  }

  def first(name: String, proposal: => String): String = log.first(DigestUtils.sha256Hex(name), () => proposal)

  private def pin(table: ForeignTable): PinnedTable = reader.run { session =>
    val shared = table.equalPin.map(first(_, describe(table)))
    val state = first(table.name, shared.getOrElse(describe(table)))
    val source = table.open(Json.readTree(state), session)
    PinnedTable(DigestUtils.sha256Hex(state + table.reading), count(source, session))(table.name, source, reader)
  }
}

private object TablePins {
  private final class Slot {
    val lock = new ReentrantLock
    var table: Option[PinnedTable] = None
  }

  private val Json = new ObjectMapper

  private def describe(table: ForeignTable): String = {
    val state = Json.createObjectNode().put("name", table.name)
    table.describe(state)
    state.toString
  }

  /** Formats answer this from their metadata or their footers, unless rows have been deleted within files. */
  private def count(source: LogicalPlan, session: SparkSession): Long = {
    val total = Aggregate(Nil, Seq(Alias(Count(Literal(1)).toAggregateExpression(), "rows")()), source)
    PlanInternals.resume(session, total).executedPlan.executeCollect().head.getLong(0)
  }
}
