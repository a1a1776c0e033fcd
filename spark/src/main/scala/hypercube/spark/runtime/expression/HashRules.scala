package hypercube.spark.runtime.expression

import hypercube.core.tile.{ShortStrings, WordColumn}
import hypercube.core.vector.{RowBatch, ValueKind, VectorExpression}
import hypercube.spark.layout.PartitionOfKey
import hypercube.spark.runtime.codegen.MayRepeat
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.Platform
import org.apache.spark.unsafe.hash.Murmur3_x86_32

/** The kernels for Spark's hash functions, by which shuffles and layouts place their rows. */
private final class HashRules(compile: Expression => VectorExpression) {
  import HashRules._

  def rule: PartialFunction[Expression, VectorExpression] = {
    case Murmur3Hash(Parts(parts), seed) => hash(parts, seed.toLong, isMurmur = true)
    case CollationAwareMurmur3Hash(Parts(parts), seed) => hash(parts, seed.toLong, isMurmur = true)
    case XxHash64(Parts(parts), seed) => hash(parts, seed, isMurmur = false)
    case CollationAwareXxHash64(Parts(parts), seed) => hash(parts, seed, isMurmur = false)
    case PartitionOfKey(word, placement) if !word.nullable => mapped(word)(placement.partitionOf(_).toLong)
    case MayRepeat(word, keys) if !word.nullable => mapped(word)(own => if (keys.mayHave(own)) 1L else 0L)
  }

  private def mapped(word: Expression)(function: Long => Long): VectorExpression = {
    val words = compile(word)
    batch => {
      val (keys, results) = (words.evaluate(batch).words, new Array[Long](batch.size))
      java.util.Arrays.setAll(results, (row: Int) => function(keys(row)))
      new WordColumn(results, null, null)
    }
  }

  private def hash(parts: Seq[(Expression, Int)], seed: Long, isMurmur: Boolean): VectorExpression = {
    val compiled = parts.map { case (part, width) => compile(part) -> width }.toList
    (batch: RowBatch) => {
      val hashes = new Array[Long](batch.size)
      java.util.Arrays.fill(hashes, seed)
      for ((part, width) <- compiled) {
        val column = part.evaluate(batch)
        if (width == OfBytes) mixStrings(column, isMurmur, hashes)
        else if (isMurmur) mixMurmur(column, width, hashes)
        else mixXx(column, width, hashes)
      }
      new WordColumn(hashes, null, null)
    }
  }
}

private object HashRules {
  private val OfInt = 4
  private val OfLong = 8
  private val OfBytes = 0

  /** Each value with the way in which Spark hashes it. */
  private object Parts {
    def unapply(values: Seq[Expression]): Option[Seq[(Expression, Int)]] =
      Some(values.flatMap(value => widthOf.lift(value.dataType).map(value -> _))).filter(_.size == values.size)
  }

  private val widthOf: PartialFunction[DataType, Int] = {
    case BooleanType | ByteType | ShortType | IntegerType | DateType => OfInt
    case LongType | TimestampType | TimestampNTZType => OfLong
    case decimal: DecimalType if decimal.precision <= Decimal.MAX_LONG_DIGITS => OfLong
    case text: StringType if ValueKinds.of(text) == ValueKind.BYTES => OfBytes
  }

  /** A run of one string, as a shard has them, is read once. */
  private def mixStrings(column: WordColumn, isMurmur: Boolean, hashes: Array[Long]): Unit = {
    if (column.heap != null) ShortStrings.prefetch(column, hashes.length, new Array[Long](hashes.length), 0)
    val words = column.words
    var location = -1L
    var seed, hash = 0L
    var row = 0
    while (row < hashes.length) {
      if (!column.isNull(row)) {
        if (words(row) != location || hashes(row) != seed) {
          location = words(row)
          seed = hashes(row)
          val start = Platform.BYTE_ARRAY_OFFSET.toLong + column.offset(row)
          hash =
            if (isMurmur) Murmur3_x86_32.hashUnsafeBytes(column.heap, start, column.length(row), seed.toInt).toLong
            else XXH64.hashUnsafeBytes(column.heap, start, column.length(row), seed)
        }
        hashes(row) = hash
      }
      row += 1
    }
  }

  private def mixMurmur(column: WordColumn, width: Int, hashes: Array[Long]): Unit = {
    val words = column.words
    var row = 0
    while (row < hashes.length) {
      val seed = hashes(row).toInt
      if (!column.isNull(row)) {
        hashes(row) =
          if (width == OfLong) Murmur3_x86_32.hashLong(words(row), seed).toLong
          else Murmur3_x86_32.hashInt(words(row).toInt, seed).toLong
      }
      row += 1
    }
  }

  private def mixXx(column: WordColumn, width: Int, hashes: Array[Long]): Unit = {
    val words = column.words
    var row = 0
    while (row < hashes.length) {
      if (!column.isNull(row)) {
        hashes(row) =
          if (width == OfLong) XXH64.hashLong(words(row), hashes(row))
          else XXH64.hashInt(words(row).toInt, hashes(row))
      }
      row += 1
    }
  }
}
