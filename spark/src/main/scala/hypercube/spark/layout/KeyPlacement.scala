package hypercube.spark.layout

import hypercube.core.layout.LayoutSpec
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.types.{DataType, Decimal, IntegerType}

/**
 * Which partition has each of a layout's keys. A heavy key has the one with its own number, and any other that of its shard.
 *
 * @param heavyKeys the layout's, in ascending order
 */
final case class KeyPlacement(heavyKeys: Vector[Long], partitionOfShard: Vector[Int]) {
  private val spec = new LayoutSpec(partitionOfShard.size, java.util.List.of(), heavyKeys.toArray)
  private val ofShard = partitionOfShard.toArray

  val partitions: Int = ofShard.max + 1

  def partitionOf(word: Long): Int = {
    val heavy = spec.heavyIndex(word)
    if (heavy >= 0) heavy else ofShard(spec.shardOf(word))
  }

  override def toString: String = s"$partitions partitions"
}

/** The partition of a key, whose word the child gives. */
final case class PartitionOfKey(child: Expression, placement: KeyPlacement)
    extends UnaryExpression
    with CodegenFallback {
  override def dataType: DataType = IntegerType

  override protected def nullSafeEval(word: Any): Any = placement.partitionOf(word match {
    case flag: Boolean => if (flag) 1L else 0L
    case decimal: Decimal => decimal.toUnscaledLong
    case other => other.asInstanceOf[Number].longValue
  })

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
