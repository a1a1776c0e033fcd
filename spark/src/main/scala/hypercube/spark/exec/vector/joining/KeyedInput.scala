package hypercube.spark.exec.vector.joining

import hypercube.core.vector.ValueKind
import hypercube.spark.exec.vector.grouping.OperatorChain
import hypercube.spark.logical.PlanEquivalence
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeReference, Expression}

/** One input of a join, with its computed keys as further columns. */
private final case class KeyedInput(own: Seq[Attribute], keys: Seq[Expression], alternatives: List[Seq[Expression]]) {
  private val computed = (keys ++ alternatives.flatten)
    .filterNot(key => own.exists(_.semanticEquals(key)))
    .distinctBy(PlanEquivalence.key)
    .toList

  val columns: Seq[Attribute] = own ++ computed.map(key => AttributeReference("key", key.dataType)())

  def columnsOf(key: Seq[Expression]): Array[Int] =
    key.map(part => (own ++ computed).indexWhere(PlanEquivalence.key(_) == PlanEquivalence.key(part))).toArray

  val projection: OperatorChain = OperatorChain.project(own ++ computed, own)

  def kinds: java.util.List[ValueKind] = ValueKinds.ofAll(columns.map(_.dataType))
}
