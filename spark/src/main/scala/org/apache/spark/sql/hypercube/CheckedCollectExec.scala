package org.apache.spark.sql.hypercube

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.UnaryExecNode

/** Sees the rows that the broadcast above it has gathered, before the driver makes a table of them. */
trait CheckedCollectExec extends UnaryExecNode {

  /** @param rows are unpacked as they are read */
  protected def checked(count: Long, rows: Iterator[InternalRow]): Iterator[InternalRow]

  override private[spark] def executeCollectIterator(): (Long, Iterator[InternalRow]) = {
    val (count, rows) = child.executeCollectIterator()
    (count, checked(count, rows))
  }
}
