package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{Expression, UnsafeProjection}
import org.apache.spark.sql.types.{BinaryType, DataType}

/** The values as Spark stores them in a row. It orders values of any type, and only those that are the same tie. */
private final case class RowBytes(children: Seq[Expression]) extends Expression with CodegenFallback {
  @transient private lazy val projection = UnsafeProjection.create(children)

  override def dataType: DataType = BinaryType

  override def nullable: Boolean = false

  override def stateful: Boolean = true

  override def eval(row: InternalRow): Any = projection(row).copy().getBytes

  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(children = others)
}
