package hypercube.spark.foreign

import scala.util.Try

import com.fasterxml.jackson.databind.JsonNode
import hypercube.spark.runtime.Memo
import org.apache.commons.codec.digest.DigestUtils
import org.apache.spark.sql.catalyst.expressions.{Alias, Literal}
import org.apache.spark.sql.catalyst.expressions.aggregate.Count
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/** The tables that one night has read, each in the state in which the first of its queries found it. */
private final class TablePins(night: SparkSession, log: PinLog) {
  import TablePins._

  private val pins = new StoredPins(log)

  private lazy val reader = new StockSession(night)

  private val states = new Memo[AnyRef, State]
  private val folders = new Memo[AnyRef, Set[String]]
  private val tables = new Memo[AnyRef, PinnedTable]

  /** The same only for readings that give the same rows, in any process. No row is read for it. */
  def idOf(table: ForeignTable): String = stateOf(table).id

  def of(table: ForeignTable): PinnedTable = {
    val state = stateOf(table)
    tables(state.id)(reader.run { session =>
      val source = table.open(state.json, session)
      PinnedTable(state.id, count(source, session))(table.name, source, reader)
    })
  }

  private def stateOf(table: ForeignTable): State = table match {
    case folder: ParquetFolder =>
      remembered(folder, "query" -> folder.view.map(_ => new Same(folder.listing)))(pinWithViews(folder, _))
    case _ => remembered(table, None)(table.pin(pins, _))
  }

  /** A resumed program lists its folders again, so all views of a folder are pinned with it. One that fails, fails its own queries. */
  private def pinWithViews(folder: ParquetFolder, session: SparkSession): JsonNode = {
    def foldersOf(table: ParquetFolder) =
      folders(table.listing.rootPaths -> table.isAllOfItsRoot)(new FolderPins(table, pins, session).folderIdentities)
    val views = ViewListings.of(night)
    def pinned(view: ParquetFolder) = remembered(view, "view" -> new Same(view.listing)) { _ =>
      new FolderPins(view, pins, session).pin(ViewListings.namesOf(view, views))
    }
    for (view <- views) Try(Option.when(foldersOf(view).exists(foldersOf(folder)))(pinned(view)))
    val own = views.filter(view => folder.view.nonEmpty && (view.listing eq folder.listing))
    own.minByOption(_.name != folder.name).fold(folder.pin(pins, session))(pinned(_).json)
  }

  private def remembered(table: ForeignTable, listing: Any)(pin: SparkSession => JsonNode): State =
    states((table.name, table.reading, listing)) {
      val json = reader.run(pin)
      State(json, DigestUtils.sha256Hex(table.ownName + json.toString + table.reading))
    }
}

private object TablePins {
  private final case class State(json: JsonNode, id: String)

  /** Compares by identity, since Spark calls two listings of one path equal. */
  private final class Same(private val value: AnyRef) {
    override def equals(other: Any): Boolean = PartialFunction.cond(other) { case same: Same => same.value eq value }

    override def hashCode: Int = System.identityHashCode(value)
  }

  /** Formats answer this from their metadata or their footers, unless rows have been deleted within files. */
  private def count(source: LogicalPlan, session: SparkSession): Long = {
    val total = Aggregate(Nil, Seq(Alias(Count(Literal(1)).toAggregateExpression(), "rows")()), source)
    PlanInternals.resume(session, total).executedPlan.executeCollect().head.getLong(0)
  }
}
