package hypercube.spark.layout.facts

import java.util.function.{Function => JavaFunction}

import scala.jdk.CollectionConverters._

import hypercube.core.layout.FactColumn
import hypercube.core.tile.{ColumnarRows, WordColumn, WordColumnBuilder, WordHash}
import hypercube.core.vector.{BatchColumn, ColumnSource, RowBatch, VectorExpression}
import hypercube.spark.runtime.codegen.SessionSettings
import hypercube.spark.runtime.columnar.Batches
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.types.DataType

/**
 * Computes a fact on an executor. Each lookup adds its table's columns to a batch, and the value is bound to them all.
 *
 * @param types of the inputs
 */
final case class FactFunction(
    table: Int,
    column: Int,
    inputs: Array[Int],
    types: Seq[DataType],
    lookups: Seq[Partners],
    value: Expression,
    settings: SessionSettings)
    extends FactColumn.Definition {

  /** Those that go to each executor with it. */
  def copiedRows: Long = lookups.collect { case copied: PartnerTable => copied.rows.size - 1L }.sum

  override def partners: java.util.List[FactColumn.Partner] = lookups.collect { case own: ShardPartners =>
    own.place
  }.asJava

  override def compile(partners: java.util.List[ColumnarRows]): JavaFunction[ColumnarRows, WordColumn] = {
    val inShard = partners.iterator
    val tables = lookups.map {
      case copied: PartnerTable => copied
      case own: ShardPartners => PartnerTable.of(inShard.next(), own.types, own.keys, own.condition)
    }
    val (steps, result) = settings.applyTo((tables.map(_.newLookup()), FactFunction.compiled(value)))
    rows =>
      settings.applyTo {
        val all = new WordColumnBuilder(rows.size)
        for (batch <- Batches.fromColumnar(rows, types))
          all.addAll(result.evaluate(steps.foldLeft(batch)((before, step) => step(before))), batch.size)
        all.build()
      }
  }
}

private object FactFunction {

  /** Each instance has a copy of the expression, which may keep state. */
  def compiled(bound: Expression): VectorExpression =
    CompiledExpression(SerializationUtils.clone(Tuple1(bound))._1).create(0, () => ())
}

/** Where a lookup finds a row's partner. */
sealed trait Partners extends Serializable

/** Rows of a table that is not copied, which each shard has for itself. The other fields are those of a [[PartnerTable]]. */
final case class ShardPartners(
    place: FactColumn.Partner,
    types: Seq[DataType],
    keys: Seq[(Int, Expression)],
    condition: Expression)
    extends Partners

/**
 * A table in which each row of a batch has at most one partner. Hashes only find the candidates, and the condition decides.
 *
 * @param rows the last is all null, and stands for a missing partner
 * @param keys each a column of this table, and the value of the batch's row that must equal it
 * @param condition bound to the batch's columns and then this table's
 */
final case class PartnerTable(
    rows: ColumnarRows,
    types: Seq[DataType],
    keys: Seq[(Int, Expression)],
    condition: Expression)
    extends Partners {
  private def missing: Int = rows.size - 1

  @transient private lazy val sources =
    types.zip(rows.columns).map { case (dataType, own) => Batches.source(new ColumnSource.Flat(own), dataType) }

  @transient private lazy val index = {
    val columns = keys.map(key => rows.columns()(key._1))
    val nullable = columns.filter(_.nulls != null)
    new PartnerIndex(PartnerIndex.hashes(columns, missing), row => nullable.isEmpty || !nullable.exists(_.isNull(row)))
  }

  /** Gives the batch with its partners' columns, or throws if a row has two, or the rows have too many to test. One thread at a time uses it. */
  private[facts] def newLookup(): RowBatch => RowBatch = {
    val (values, test) = (keys.map(key => FactFunction.compiled(key._2)), FactFunction.compiled(condition))
    val (own, theirs) = (new Array[Int](RowBatch.MOST_ROWS), new Array[Int](RowBatch.MOST_ROWS))
    val passing = new Array[Int](RowBatch.MOST_ROWS)
    batch => {
      val partners = new Array[Int](batch.size)
      java.util.Arrays.fill(partners, missing)
      var tested = 0L
      index.forPairs(PartnerIndex.hashes(values.map(_.evaluate(batch)), batch.size), own, theirs) { pairs =>
        tested += pairs
        if (tested > PartnerTable.MostCandidates.toLong * RowBatch.MOST_ROWS)
          throw new IllegalStateException("The rows have too many partners to test")
        var left = test.select(batch.take(own, pairs).beside(at(java.util.Arrays.copyOf(theirs, pairs))), passing)
        while (left > 0) {
          left -= 1
          val row = own(passing(left))
          if (partners(row) != missing) throw new IllegalStateException("A row has several partners")
          partners(row) = theirs(passing(left))
        }
      }
      batch.beside(at(partners))
    }
  }

  private def at(numbers: Array[Int]): RowBatch =
    new RowBatch(numbers.length, java.util.List.copyOf(sources.map(new BatchColumn(_, numbers)).asJava))
}

private[facts] object PartnerTable {

  /** A fact is given up if its rows have more partners by their keys alone. */
  val MostCandidates: Int = 64

  def of(
      rows: ColumnarRows,
      types: Seq[DataType],
      keys: Seq[(Int, Expression)],
      condition: Expression): PartnerTable = {
    val columns = rows.columns.map { column =>
      val values = new WordColumnBuilder(rows.size + 1)
      if (rows.size > 0) values.addAll(column, rows.size)
      values.addNull()
      values.build()
    }
    PartnerTable(new ColumnarRows(rows.size + 1, columns), types, keys, condition)
  }
}

/** Chains of the rows whose hashes share a slot. A row without a key is in none. */
private final class PartnerIndex(hashes: Array[Long], hasKey: Int => Boolean) {
  private val heads = Array.fill(2 * hashes.length + 1)(-1)
  private val next = Array.tabulate(hashes.length) { row =>
    val slot = WordHash.slot(hashes(row), heads.length)
    val earlier = heads(slot)
    if (hasKey(row)) heads(slot) = row
    earlier
  }

  /** Fills the two arrays with pairs of a wanted hash's place and a row that has it, and hands over their number. */
  def forPairs(wanted: Array[Long], places: Array[Int], rows: Array[Int])(take: Int => Unit): Unit = {
    var pairs = 0
    var place = 0
    while (place < wanted.length) {
      var row = heads(WordHash.slot(wanted(place), heads.length))
      while (row >= 0) {
        places(pairs) = place
        rows(pairs) = row
        if (hashes(row) == wanted(place)) pairs += 1
        if (pairs == places.length) {
          take(pairs)
          pairs = 0
        }
        row = next(row)
      }
      place += 1
    }
    if (pairs > 0) take(pairs)
  }
}

private object PartnerIndex {
  def hashes(keys: Seq[WordColumn], count: Int): Array[Long] = {
    val all = new Array[Long](count)
    for (key <- keys) {
      var row = 0
      while (row < count) {
        all(row) = WordHash.index(all(row) + key.digest(row))
        row += 1
      }
    }
    all
  }
}
