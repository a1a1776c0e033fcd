package org.apache.spark.sql.hypercube

import scala.jdk.CollectionConverters._

import hypercube.core.vector.ValueKind
import hypercube.core.vector.exchange.BatchCodec
import hypercube.core.vector.keys.KeyHasher
import org.apache.spark.shuffle.checksum.RowBasedChecksum
import org.apache.spark.sql.catalyst.expressions.{UnsafeRow, XXH64}

/** A checksum of the rows that one partition of a [[WordExchangeExec]] gets, whatever their order and their blocks. */
private final class BlockRowsChecksum(kinds: java.util.List[ValueKind]) extends RowBasedChecksum {
  private var sum = 0L

  override def getValue: Long = sum

  override def update(key: Any, block: Any): Unit = sum += calculateRowChecksum(key, block)

  /** Doubles are hashed by their bits, so that the two zeros differ. */
  override protected def calculateRowChecksum(key: Any, block: Any): Long = {
    val exact = kinds.asScala.map(kind => if (kind == ValueKind.FLOATING) ValueKind.EXACT else kind).asJava
    val batches = new BatchCodec(kinds).decode(Iterator(block.asInstanceOf[UnsafeRow].getBytes).asJava)
    batches.asScala.map { batch =>
      val hashes = KeyHasher.hash(exact, Array.tabulate(kinds.size)(batch.values), batch.size, 0)
      java.util.Arrays.stream(hashes).map(XXH64.hashLong(_, 0)).sum
    }.sum
  }
}
