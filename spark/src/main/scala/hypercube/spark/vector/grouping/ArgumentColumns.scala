package hypercube.spark.vector.grouping

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.vector.sort.SortKey
import hypercube.core.vector.{Operator, RowBatch, ValueKind}
import hypercube.spark.vector.ValueKinds
import hypercube.spark.vector.expression.CompiledExpression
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
      val known = columns.indexWhere(_.semanticEquals(value))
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

  def projection: OperatorChain = ArgumentColumns.project(columns.toSeq, input)
}

private object ArgumentColumns {
  def project(values: Seq[Expression], input: Seq[Attribute]): OperatorChain = {
    val compiled = values.map(CompiledExpression(_, input))
    OperatorChain { (rows, partition, context) =>
      new Operator {
        private val expressions = compiled.map(_.create(partition, context.checkCancelled))
        override def next(): RowBatch =
          Option(rows.next()).map(batch => RowBatch.of(batch.size, expressions.map(_.evaluate(batch)): _*)).orNull
        override def close(): Unit = rows.close()
      }
    }
  }

  def filter(condition: Expression, input: Seq[Attribute]): OperatorChain = {
    val compiled = CompiledExpression(condition, input)
    OperatorChain { (rows, partition, context) =>
      new Operator {
        private val test = compiled.create(partition, context.checkCancelled)
        private val passing = new Array[Int](RowBatch.MOST_ROWS)
        override def next(): RowBatch = Iterator
          .continually(rows.next())
          .takeWhile(_ != null)
          .map(batch => batch.take(passing, test.select(batch, passing)))
          .find(_.size > 0)
          .orNull
        override def close(): Unit = rows.close()
      }
    }
  }

  /** Why these values cannot be hashed or compared, if they cannot. */
  def keyObstacle(keys: Seq[Expression]): Option[String] = keys.collectFirst {
    case key if ValueKinds.of(key.dataType) == ValueKind.OPAQUE =>
      s"only Spark can compare values of type ${key.dataType.sql}"
  }
}
