package org.apache.spark.sql.hypercube

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.execution.ExternalAppendOnlyUnsafeRowArray

/** Keeps unsafe rows until the task ends, on disk if need be. They can be read any number of times, in the same order. */
final class SpillableRows(rows: Iterator[InternalRow]) {
  private val array =
    new ExternalAppendOnlyUnsafeRowArray(SpillableRows.HeapRows, SpillableRows.HeapBytes, Int.MaxValue, Long.MaxValue)
  rows.foreach(row => array.add(row.asInstanceOf[UnsafeRow]))

  def iterator: Iterator[InternalRow] = array.generateIterator()
}

private object SpillableRows {

  /** Beyond these, the rows take memory that Spark manages. */
  private val HeapRows = 4096
  private val HeapBytes = 1L << 20
}
