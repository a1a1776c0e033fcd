package hypercube.spark.runtime.codegen

import org.apache.spark.broadcast.Broadcast
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.{Cast, CollationAwareXxHash64, Expression, Predicate, UnaryExpression}
import org.apache.spark.sql.types.{DataType, LongType, StringType}
import org.apache.spark.util.sketch.BloomFilter

/**
 * The hashes of the keys that several rows of some tables have, and a few others.
 *
 * @param sources each table's snapshot, with the places of the key's columns. They decide the contents
 */
final case class RepeatedKeys(sources: Seq[(String, Seq[Int])])(hashes: Broadcast[BloomFilter]) {
  @transient private lazy val filter: BloomFilter = hashes.value

  def mayHave(hash: Long): Boolean = filter.mightContainLong(hash)

  override def toString: String = "repeated keys"
}

/** False only for a row that shares its key with no other. The child is the key's [[MayRepeat.hashOf hash]]. */
final case class MayRepeat(child: Expression, keys: RepeatedKeys) extends UnaryExpression with Predicate {
  override def prettyName: String = "may_repeat"

  override protected def nullSafeEval(hash: Any): Any = keys.mayHave(hash.asInstanceOf[Long])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    defineCodeGen(context, result, hash => s"${context.addReferenceObj("keys", keys)}.mayHave($hash)")

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

object MayRepeat {

  /** Whether equal values of the type have equal hashes. */
  def canHash(dataType: DataType): Boolean = WordTypes.areExact(dataType) || dataType == StringType

  def hashOf(key: Seq[Expression]): Expression =
    CollationAwareXxHash64(key.map(part => if (WordTypes.areIntegers(part.dataType)) Cast(part, LongType) else part), 0)
}
