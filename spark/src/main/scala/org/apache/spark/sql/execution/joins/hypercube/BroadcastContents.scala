package org.apache.spark.sql.execution.joins.hypercube

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow
import org.apache.spark.sql.execution.joins.{HashedRelation, HashedRelationWithAllNullKeys, UnsafeHashedRelation}

/** Reads what Spark has broadcast for a join. Its hash tables are private to this package's parent. */
object BroadcastContents {

  /** Each row is overwritten by the next. Of a NOT IN list with a null Spark keeps nothing, so one null stands for it. */
  def rows(broadcast: Any, columns: Int): Iterator[InternalRow] = broadcast match {
    case rows: Array[InternalRow] => rows.iterator
    case HashedRelationWithAllNullKeys => Iterator(new GenericInternalRow(columns))
    case table: UnsafeHashedRelation => table.asReadOnlyCopy().valuesWithKeyIndex().map(_.getValue)
    case _ =>
      val table = broadcast.asInstanceOf[HashedRelation].asReadOnlyCopy()
      table.keys().flatMap(key => table.get(key))
  }
}
