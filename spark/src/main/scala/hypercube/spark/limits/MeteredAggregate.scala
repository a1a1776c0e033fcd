package hypercube.spark.limits

import hypercube.spark.fixes.PlainListAgg
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.trees.UnaryLike
import org.apache.spark.sql.types.DataType

/** Its child, an aggregate function whose buffer is a collection, under a [[GroupMeter]]. */
private[spark] final case class MeteredAggregate(
    child: Expression,
    mutableAggBufferOffset: Int = 0,
    inputAggBufferOffset: Int = 0)
    extends TypedImperativeAggregate[Iterable[Any]]
    with UnaryLike[Expression] {

  /** Each task copies the function as it sets the offsets, and so has a meter of its own. */
  @transient private lazy val meter: GroupMeter = new GroupMeter(prettyName)

  private def function: TypedImperativeAggregate[Iterable[Any]] =
    child.asInstanceOf[TypedImperativeAggregate[Iterable[Any]]]

  override def dataType: DataType = child.dataType

  override def nullable: Boolean = child.nullable

  override def prettyName: String = child.prettyName

  override def toAggString(isDistinct: Boolean): String = function.toAggString(isDistinct)

  override def createAggregationBuffer(): Iterable[Any] = function.createAggregationBuffer()

  override def update(group: Iterable[Any], row: InternalRow): Iterable[Any] = meter.grown(function.update(group, row))

  override def merge(group: Iterable[Any], part: Iterable[Any]): Iterable[Any] =
    meter.grown(function.merge(group, part))

  override def eval(group: Iterable[Any]): Any = function.eval(meter.ended(group))

  override def serialize(group: Iterable[Any]): Array[Byte] = function.serialize(meter.ended(group))

  override def deserialize(bytes: Array[Byte]): Iterable[Any] = function.deserialize(bytes)

  override def withNewMutableAggBufferOffset(offset: Int): ImperativeAggregate = copy(mutableAggBufferOffset = offset)

  override def withNewInputAggBufferOffset(offset: Int): ImperativeAggregate = copy(inputAggBufferOffset = offset)

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private[spark] object MeteredAggregate {

  /** The function itself, unless it keeps its group's values. */
  def around(function: AggregateFunction): AggregateFunction = function match {
    case _: Collect[_] | _: PlainListAgg | _: TypedAggregateWithHashMapAsBuffer => MeteredAggregate(function)
    case _ => function
  }
}
