package hypercube.spark.columns

import org.apache.spark.sql.catalyst.expressions._

/** Spark's generated code for deterministic, bound expressions. Each instance is for one thread. */
object Generated {
  def predicate(condition: Expression): BasePredicate = {
    val predicate = Predicate.create(condition.freshCopyIfContainsStatefulExpression())
    predicate.initialize(0)
    predicate
  }

  def projection(values: Seq[Expression]): UnsafeProjection = {
    val projection = UnsafeProjection.create(values.map(_.freshCopyIfContainsStatefulExpression()))
    projection.initialize(0)
    projection
  }
}
