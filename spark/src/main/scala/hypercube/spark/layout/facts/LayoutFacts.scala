package hypercube.spark.layout.facts

import java.util.concurrent.CompletableFuture

import scala.collection.mutable

import com.google.common.cache.CacheBuilder
import hypercube.core.layout.ColumnExtremes
import hypercube.spark.layout.{ClusterLayout, LayoutGeneration}
import hypercube.spark.logical.{Fact, TableSnapshot}
import hypercube.spark.logical.scans.ScanGraph
import hypercube.spark.runtime.Memo
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.classic.SparkSession

/**
 * What one member, or all of them, hold of a fact.
 *
 * @param extremes none if it has failed
 * @param sentRows the partners with a heavy key that have gone to other members
 */
private[layout] final case class MadeFact(
    extremes: Option[ColumnExtremes],
    bytes: Long,
    sentRows: Long,
    sentBytes: Long) {
  def and(other: MadeFact): MadeFact =
    MadeFact(
      extremes.zip(other.extremes).map { case (own, theirs) => own.and(theirs) },
      bytes + other.bytes,
      sentRows + other.sentRows,
      sentBytes + other.sentBytes)
}

/** A fact that a layout has as a column. A later generation makes it again, and gets the same values. */
private[spark] final class LayoutFact private[facts] (val function: FactFunction, val extremes: ColumnExtremes) {
  def column: Int = function.column

  def on(generation: LayoutGeneration): CompletableFuture[Void] = generation.fact(function).thenAccept { made =>
    if (made.extremes.isEmpty) throw new IllegalStateException("A fact could not be made again")
  }
}

/**
 * The facts that a layout keeps as columns. One is made when a query first asks for it, if enough of its batch's queries
 * gain by it and the budget allows. One that fails for any row is never used, and so raises no query's error.
 */
private[layout] final class LayoutFacts(layout: ClusterLayout) {
  import LayoutFacts._

  /** @param bytes a forecast until it has been made */
  private final class Entry(val table: TableSnapshot, compile: => FactFunction, @volatile var bytes: Long) {
    lazy val function: FactFunction = compile
  }

  private val entries = mutable.Map.empty[(Any, SessionSettings), Entry]

  /** By the identity of a batch's list of queries. */
  private val demands = new Memo[Seq[ScanGraph], FactDemand](CacheBuilder.newBuilder.weakKeys.maximumSize(KeptDemands))

  /**
   * Finds one query's facts, and waits for those that must first be made. It throws if the generation is lost meanwhile.
   *
   * @param batch the queries of its batch, if it has one
   * @param isEager whether to make a fact whatever it costs
   */
  def finder(
      session: SparkSession,
      generation: LayoutGeneration,
      batch: Seq[ScanGraph],
      isEager: Boolean): (TableSnapshot, Fact) => Option[LayoutFact] = {
    val (compiler, settings) = (new FactCompiler(session, layout, generation), SessionSettings.of(session))
    val executors = generation.executors.size
    def copiedRows(fact: SharedFact) =
      compiler.copiedTables(fact).map(_.rows).sum * executors
    lazy val demand = demands(batch)(new FactDemand(batch, compiler, generation.samples, settings))
    def pays(fact: SharedFact) = batch.nonEmpty && isEager ||
      copiedRows(fact) <= fact.table.rows / RowsForACopiedOne && demand.of(fact) >= LeastUses
    (table, written) =>
      for {
        fact <- compiler.shared(table, written)
        key = fact.key -> settings
        entry <- synchronized(entries.get(key))
          .orElse(Option.when(pays(fact))(admit(key, fact, compiler.function(fact, _, settings))).flatten)
        made = generation.fact(entry.function).get()
        _ = entry.bytes = made.bytes
        extremes <- made.extremes
      } yield new LayoutFact(entry.function, extremes)
  }

  private def admit(key: (Any, SessionSettings), fact: SharedFact, compile: Int => FactFunction) = synchronized {
    val copies = layout.definition.tables(layout.definition.indexOf(fact.table).get).copies
    val bytes = fact.table.rows * copies.keys.size * UsualBytesPerRow
    val budget = (layout.definition.bytes / LayoutBytesPerFactByte).max(LeastBudgetBytes)
    val column = copies.columns.size + entries.values.count(_.table == fact.table)
    if (entries.size < MostFacts && entries.values.map(_.bytes).sum + bytes <= budget)
      entries.getOrElseUpdate(key, new Entry(fact.table, compile(column), bytes))
    entries.get(key)
  }

}

private[layout] object LayoutFacts {
  private val KeptDemands = 4L

  /** Making a fact costs about as much as so many queries gain by it. */
  private val LeastUses = 8

  /** Copies of the small tables are a small part of the rows that the layout has moved. */
  private val RowsForACopiedOne = 20

  /** Facts may take a third as much as the layout's own columns. */
  private val LayoutBytesPerFactByte = 3
  private val LeastBudgetBytes = 16L << 20
  private val UsualBytesPerRow = 3
  private val MostFacts = 256
}
