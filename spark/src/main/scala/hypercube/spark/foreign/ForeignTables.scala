package hypercube.spark.foreign

import java.io.Closeable
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.{classic, SparkSession}
import org.apache.spark.sql.catalyst.plans.logical.{Command, LeafNode, LogicalPlan}

/** Lets a batch treat tables of Iceberg, of Delta Lake and of Parquet files as it does the store's. */
object ForeignTables {

  /** Names the session's pins, so that Spark's copies of the session find them too. */
  private[foreign] val Setting = "hypercube.pins"

  private val open = new ConcurrentHashMap[String, TablePins]

  /**
   * Until the result is closed, all of the session's queries read each such table in one state, and the table can be laid out.
   * Afterwards they fail, since a straggler must not publish newer rows. The session must have the [[ForeignTablesExtension]].
   */
  def pin(session: classic.SparkSession, log: PinLog): Closeable = {
    val id = UUID.randomUUID.toString
    open.put(id, new TablePins(session, log))
    session.conf.set(Setting, id)
    () => open.remove(id)
  }

  /** The same for a batch that is only explained. The session can be used afterwards. */
  def pin(session: classic.SparkSession): Closeable = {
    val pins = pin(session, new MemoryPinLog(new ConcurrentHashMap[String, String]))
    () => {
      session.conf.unset(Setting)
      pins.close()
    }
  }

  /** The analysed query with each such table as a snapshot. It pins those that the session has not read yet. */
  def withSnapshots(session: SparkSession, query: LogicalPlan): LogicalPlan = pinned(session, query, mayLayOut = true)

  /** The analysed query with a [[TableState]] for each such table, and for other files. It reads none of their rows. */
  def withStates(session: SparkSession, query: LogicalPlan): LogicalPlan =
    ViewListings.withInnermostViews(query).transformUpWithSubqueries { case leaf: LeafNode =>
      val pinned = idOf(session).zip(ForeignTable.of(leaf)).map { case (id, table) =>
        TableState(pinsOf(id).idOf(table), isPinned = true, leaf.output)
      }
      pinned.orElse(TableState.ofListing(leaf)).getOrElse(leaf)
    }

  private def pinsOf(id: String): TablePins =
    Option(open.get(id)).getOrElse(throw new CodedException(ErrorCode.CANCELLED, "The night has ended."))

  private[foreign] def pinned(session: SparkSession, plan: LogicalPlan, mayLayOut: => Boolean): LogicalPlan =
    idOf(session).filterNot(_ => plan.isStreaming || plan.exists(_.isInstanceOf[Command])).fold(plan) { id =>
      ViewListings.withInnermostViews(plan).transformUpWithSubqueries {
        case leaf: LeafNode if !PinnedRelations.isPinned(leaf) =>
          ForeignTable
            .of(leaf)
            .map(table => PinnedRelations.replace(leaf, pinsOf(id).of(table), mayLayOut))
            .getOrElse(leaf)
      }
    }

  private[foreign] def idOf(session: SparkSession): Option[String] =
    Option(session.sessionState.conf.getConfString(Setting, null))
}
