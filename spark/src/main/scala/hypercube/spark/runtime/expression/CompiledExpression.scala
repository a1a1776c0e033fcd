package hypercube.spark.runtime.expression

import scala.jdk.CollectionConverters._

import hypercube.core.vector.{ValueKind, VectorExpression}
import hypercube.core.vector.expression.{Conjuncts, InRange, InputColumn, OverColumns, WithFallback}
import hypercube.spark.limits.{BoundedValue, ValueSizes}
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions._

/**
 * A Catalyst expression, ready to be sent to the tasks that compute it for batches. Kernels compute what they can, and
 * Spark's generated code the rest. Every error comes from Spark's code, run on the batch as if there were no kernels.
 *
 * @param bound refers to a batch's columns by their numbers
 */
final case class CompiledExpression(bound: Expression) {
  def kind: ValueKind = ValueKinds.of(bound.dataType)

  /**
   * An instance for one operator of one partition. Its subqueries must have their results by now, and it must be made
   * and used under the session's SQL settings.
   */
  def create(partition: Int, checkCancelled: Runnable): VectorExpression = bound match {
    case column: BoundReference => new InputColumn(column.ordinal)
    case _ =>
      val inputs = ExpressionInputs(bound)
      val assembler = new CompiledExpression.Assembler(partition, checkCancelled)
      new OverColumns(inputs.ordinals, assembler.valueOrFilter(inputs.renumbered(bound)))
  }
}

object CompiledExpression {
  def apply(expression: Expression, input: Seq[Attribute]): CompiledExpression =
    CompiledExpression(BindReferences.bindReference(expression, input).transformUp { case Alias(child, _) => child })

  /** Why the expression cannot be computed a batch at a time, if it cannot. */
  def obstacle(expression: Expression): Option[String] = expression.collectFirst {
    case call @ (_: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength) =>
      s"${call.prettyName} must be computed while its row is read"
    case call @ (_: BoundedValue | _: UserDefinedExpression) if ValueSizes.varies(expression.dataType) =>
      s"the results of ${call.prettyName} may be too large to hold for a whole batch"
  }

  /** The same for a pipeline, which may compute a value several times or not at all. */
  def obstacleInPipeline(expression: Expression): Option[String] = obstacle(expression).orElse {
    expression.collectFirst {
      case call
          if call.isInstanceOf[UserDefinedExpression] || !call.deterministic && call.children.forall(_.deterministic) =>
        s"${call.prettyName} must be computed exactly once for each row"
    }
  }

  private final class Assembler(partition: Int, checkCancelled: Runnable) extends PredicateHelper {
    private val kernels = new KernelCompiler(checkCancelled)

    def valueOrFilter(expression: Expression): VectorExpression = expression match {
      case _: And => filter(splitConjunctivePredicates(expression), value(expression))
      case _ => value(expression)
    }

    /**
     * Spark's filter tests a column for null just before the first condition that reads it, and a computed value after
     * all the others. Its joins keep the written order. A batch fails here only if it would in both orders.
     */
    private def filter(conjuncts: Seq[Expression], whole: VectorExpression): VectorExpression = {
      def inOrder(conditions: Seq[Expression]) = new Conjuncts(joinRanges(conditions).map(value).asJava, whole)
      val written = conjuncts.sortBy {
        case IsNotNull(_: BoundReference) => 0
        case _ => 1
      }
      val deferred = withNullTestsDeferred(conjuncts)
      if (deferred == written || !conjuncts.forall(_.deterministic)) inOrder(written)
      else new WithFallback(new Tentative(inOrder(written)), inOrder(deferred))
    }

    /** A column may be computed only when it is read, so even its test for null can raise an error. */
    private def withNullTestsDeferred(conjuncts: Seq[Expression]): Seq[Expression] = {
      val (nullTests, others) = conjuncts.partition(PartialFunction.cond(_) { case IsNotNull(tested) =>
        propagatesNull(tested)
      })
      def testsBefore(condition: Expression) =
        condition.collect { case column: BoundReference => IsNotNull(column) }.filter(nullTests.contains)
      val guarded = others.flatMap(condition => testsBefore(condition) :+ condition)
      (guarded ++ nullTests).distinct
    }

    private def propagatesNull(expression: Expression): Boolean =
      expression.isInstanceOf[BoundReference] || expression.nullIntolerant && expression.children.forall(propagatesNull)

    /** Neighbouring bounds on one column are tested together. */
    private def joinRanges(conditions: Seq[Expression]): Seq[Expression] =
      conditions.foldLeft(Vector.empty[Expression]) {
        case (earlier :+ (last: BinaryComparison), next: BinaryComparison)
            if InRange.ofBoth(kernels.compile(last), kernels.compile(next)).isPresent =>
          earlier :+ And(last, next)
        case (earlier, next) => earlier :+ next
      }

    /** Reading a column may fail too, for a row in which Spark's code would not read it. */
    private def value(expression: Expression): VectorExpression = {
      val generated = new GeneratedExpression(expression, partition, checkCancelled)
      if (isRepeatable(expression)) new WithFallback(new Tentative(kernels.compile(expression)), generated)
      else generated
    }

    /** A user's function may do more than give a value, so it is called just when Spark would call it. */
    private def isRepeatable(expression: Expression): Boolean =
      expression.deterministic && !expression.exists(_.isInstanceOf[UserDefinedExpression])
  }
}
