package hypercube.spark.layout.facts

import scala.collection.mutable
import scala.util.Try

import hypercube.core.tile.{ColumnarRows, WordColumn}
import hypercube.spark.logical.{Fact, TableSnapshot, ValueRange}
import hypercube.spark.logical.scans.{ScanAtom, ScanGraph}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.Expression

/**
 * Counts the queries of a batch that would gain by each fact: those with a bound on it, and those with a filter on it that
 * passes few rows of a sample. A filter that passes many hardly changes the survivors (journal/decisions/facts.md).
 *
 * @param samples by the layout's table
 */
private[facts] final class FactDemand(
    val batch: Seq[ScanGraph],
    compiler: FactCompiler,
    samples: Seq[ColumnarRows],
    settings: SessionSettings) {
  private val sampled = mutable.Map.empty[Any, Option[WordColumn]]

  private val counts = batch
    .flatMap(wantedBy(_).flatMap { case (table, fact) => compiler.shared(table, fact).map(_.key) }.distinct)
    .groupMapReduce(identity)(_ => 1)(_ + _)

  def of(fact: SharedFact): Int = counts.getOrElse(fact.key, 0)

  private def wantedBy(query: ScanGraph): Seq[(TableSnapshot, Fact)] = {
    val sides = query.bounds.flatMap(bound => Seq(bound.lowAtom -> bound.low, bound.highAtom -> bound.high))
    val filters = query.atoms.indices.flatMap(atom => selectiveFilters(query.atoms(atom)).map(atom -> _))
    (sides ++ filters).flatMap { case (atom, value) =>
      Fact.allIn(value).map(query.atoms(atom).read.table -> _)
    }.distinct
  }

  private def selectiveFilters(atom: ScanAtom): Seq[Expression] = {
    def verdict(test: Expression) = Fact(test.transformUp { case fact: Fact => fact.child }, isExact = true)
    val ranges = atom.factRanges.groupMapReduce(_._1)(_._2)(_.and(_)).toSeq
    ranges.collect { case (fact, range) if passesFew(atom.read.table, fact, range) => fact } ++
      atom.factPredicates.filter(test => passesFew(atom.read.table, verdict(test), FactDemand.True))
  }

  private def passesFew(table: TableSnapshot, fact: Fact, range: ValueRange): Boolean =
    compiler.shared(table, fact).flatMap(own => sampled.getOrElseUpdate(own.key, sample(own))).exists { values =>
      val passing = values.words.indices.count { row =>
        !values.isNull(row) && range.low <= values.words()(row) && values.words()(row) <= range.high
      }
      passing <= FactDemand.SelectivePart * values.words.length
    }

  /** None if it fails for the sample, and so for the table. */
  private def sample(fact: SharedFact): Option[WordColumn] = {
    val function = compiler.function(fact, column = -1, settings)
    val rows = samples(function.table)
    Try(function.compile()(new ColumnarRows(rows.size, function.inputs.map(rows.columns()(_))))).toOption
  }
}

private object FactDemand {
  private val SelectivePart = 0.2

  private val True = ValueRange(1, 1)
}
