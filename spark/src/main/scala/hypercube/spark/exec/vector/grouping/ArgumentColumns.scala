package hypercube.spark.exec.vector.grouping

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.vector.sort.SortKey
import hypercube.core.vector.ValueKind
import hypercube.spark.logical.PlanEquivalence
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._

/**
 * The columns that an operator reads by number, and the projection below it that computes each of them once.
 *
 * @param leading come first, whether or not the operator asks for them
 */
private final class ArgumentColumns(input: Seq[Attribute], leading: Seq[Expression]) {
  private val columns = mutable.ArrayBuffer.from(leading)

  def numberOf(value: Expression): Int = value match {
    case alias: Alias => numberOf(alias.child)
    case _ =>
      val known = columns.indexWhere(PlanEquivalence.holds(_, value))
      if (known >= 0) known else (columns += value).size - 1
  }

  def sortKeys(order: Seq[SortOrder]): java.util.List[SortKey] = java.util.List.copyOf(order.map { key =>
    new SortKey(numberOf(key.child), ValueKinds.of(key.dataType), !key.isAscending, key.nullOrdering == NullsFirst)
  }.asJava)

  def kinds: java.util.List[ValueKind] = ValueKinds.ofAll(columns.toSeq.map(_.dataType))

  /** The projection's output. Nothing can refer to the computed columns by these names. */
  def attributes: Seq[Attribute] = columns.toSeq.map {
    case column: Attribute => column
    case computed => AttributeReference("argument", computed.dataType)()
  }

  def projection: OperatorChain = OperatorChain.project(columns.toSeq, input)
}

private object ArgumentColumns {

  /** Why these values cannot be hashed or compared, if they cannot. */
  def keyObstacle(keys: Seq[Expression]): Option[String] = keys.collectFirst {
    case key if ValueKinds.of(key.dataType) == ValueKind.OPAQUE =>
      s"only Spark can compare values of type ${key.dataType.sql}"
  }
}
