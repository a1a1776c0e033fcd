package hypercube.spark.batch

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, AggregateFunction}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Generate, Join, LogicalPlan, Sort}

/** Finds the steps that may make far more bytes than they read, as `repeat` and `sequence` do. */
private object GrowingRows {
  def existIn(plan: LogicalPlan): Boolean = plan.exists {
    case _: Filter | _: Join | _: Sort => false
    case generate: Generate => generate.generator.children.exists(mayGrow)
    case step => step.expressions.exists(mayGrow)
  }

  /** A function that is not listed here is taken to make a value of any size. */
  private def mayGrow(value: Expression): Boolean = value match {
    case _: LeafExpression | _: WindowSpecDefinition => false
    case _ if UnsafeRow.isMutable(value.dataType) => false
    case _: Alias | _: Cast | _: ConditionalExpression | _: ExtractValue | _: CreateNamedStruct | _: CreateArray |
        _: Concat | _: ConcatWs | _: Substring | _: String2StringExpression | _: String2TrimExpression |
        _: StringSplit | _: DateFormatClass | _: AggregateExpression | _: AggregateFunction | _: WindowExpression |
        _: WindowFunction =>
      value.children.exists(mayGrow)
    case _ => true
  }
}
