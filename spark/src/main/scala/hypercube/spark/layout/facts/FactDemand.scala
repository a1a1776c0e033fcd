package hypercube.spark.layout.facts

import scala.collection.mutable
import scala.util.Try

import hypercube.core.tile.{ColumnarRows, WordColumn}
import hypercube.spark.logical.{Fact, LookedUp, TableSnapshot, ValueRange}
import hypercube.spark.logical.scans.{ScanAtom, ScanGraph}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.{EqualTo, Expression, Not}

/**
 * Counts the queries of a batch that would gain by each fact: those with a bound on it, and those with a filter on it that
 * passes few rows of a sample. A filter that passes many hardly changes the survivors (journal/decisions/facts.md). The
 * sample lacks the partners in a large table, so a filter that needs them counts unless it only excludes equal values.
 *
 * @param samples by the layout's table
 */
private[facts] final class FactDemand(
    batch: Seq[ScanGraph],
    compiler: FactCompiler,
    samples: Seq[ColumnarRows],
    settings: SessionSettings) {
  private val sampled = mutable.Map.empty[Any, Option[WordColumn]]

  private val counts = batch
    .flatMap(wantedBy(_).flatMap { case (table, fact) => compiler.shared(table, fact).map(_.key) }.distinct)
    .groupMapReduce(identity)(_ => 1)(_ + _)

  def of(fact: SharedFact): Int = counts.getOrElse(fact.key, 0)

  private def wantedBy(query: ScanGraph): Seq[(TableSnapshot, Fact)] = {
    val bounds = query.bounds.map(bound => Seq(bound.lowAtom -> bound.low, bound.highAtom -> bound.high))
    val filters =
      query.atoms.indices.flatMap(atom => selectiveFilters(query.atoms(atom)).map(test => Seq(atom -> test)))
    (bounds ++ filters)
      .map(_.flatMap { case (atom, value) => Fact.allIn(value).map(query.atoms(atom).read.table -> _) })
      .distinct
      .filter(_.forall { case (table, fact) => compiler.shared(table, fact).isDefined })
      .flatten
      .distinct
  }

  private def selectiveFilters(atom: ScanAtom): Seq[Expression] = {
    def verdict(test: Expression) = Fact(test.transformUp { case fact: Fact => fact.child }, isExact = true)
    val ranges = atom.factRanges.groupMapReduce(_._1)(_._2)(_.and(_)).toSeq
    ranges.collect {
      case (fact, range) if LookedUp.isLargeIn(fact) || passesFew(atom.read.table, fact, range) => fact
    } ++
      atom.factPredicates.filter {
        case test if LookedUp.isLargeIn(test) => !PartialFunction.cond(test) { case Not(_: EqualTo) => true }
        case test => passesFew(atom.read.table, verdict(test), FactDemand.True)
      }
  }

  private def passesFew(table: TableSnapshot, fact: Fact, range: ValueRange): Boolean =
    compiler
      .shared(table, fact)
      .filter(_.copy.isEmpty)
      .flatMap(own => sampled.getOrElseUpdate(own.key, sample(own)))
      .exists { values =>
        val passing = values.words.indices.count { row =>
          !values.isNull(row) && range.low <= values.words()(row) && values.words()(row) <= range.high
        }
        passing <= FactDemand.SelectivePart * values.words.length
      }

  /** None if it fails for the sample, and so for the table. */
  private def sample(fact: SharedFact): Option[WordColumn] = {
    val function = compiler.function(fact, column = -1, settings)
    val rows = samples(function.table)
    Try(
      function.compile(java.util.List.of())(
        new ColumnarRows(rows.size, function.inputs.map(rows.columns()(_))))).toOption
  }
}

private object FactDemand {
  private val SelectivePart = 0.2

  private val True = ValueRange(1, 1)
}
