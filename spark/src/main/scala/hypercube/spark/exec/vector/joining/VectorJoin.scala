package hypercube.spark.exec.vector.joining

import scala.jdk.CollectionConverters._

import hypercube.core.vector.join.{AlternativeKey, HashJoin, JoinKind, PairCondition}
import hypercube.core.vector.{Operator, OperatorContext}
import hypercube.spark.exec.vector.grouping.OperatorChain
import hypercube.spark.logical.{FlattenedJoins, LaterTest}
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions.{And, Attribute, Expression, LambdaFunction, NonSQLExpression}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types.ObjectType

/** A join as it is sent to the tasks, with the projections that compute its keys and put its columns in Spark's order. */
private final case class VectorJoin(
    kind: JoinKind,
    probe: KeyedInput,
    build: KeyedInput,
    condition: Option[Expression],
    output: Seq[Attribute]) {
  private val band = new ImpliedBand(condition, probe.own, build.own)
  private val pairColumns = probe.columns ++ build.columns

  private val test: Option[Expression] = condition.flatMap { whole =>
    val (later, now) = FlattenedJoins.conjuncts(whole).partition(_.isInstanceOf[LaterTest])
    if (later.isEmpty) Some(whole) else now.reduceOption(And)
  }

  private val canBeCopied: Boolean = condition.forall(VectorJoin.isCopiedByBinding)

  val hashJoin: HashJoin = new HashJoin(
    kind,
    probe.kinds,
    probe.columnsOf(probe.keys),
    build.kinds,
    build.columnsOf(build.keys),
    band.orderColumn.fold(HashJoin.NO_ORDER)(build.own.indexOf(_)),
    probe.alternatives
      .lazyZip(build.alternatives)
      .map((own, other) => new AlternativeKey(probe.columnsOf(own), build.columnsOf(other)))
      .asJava
  )

  val toOutput: OperatorChain =
    OperatorChain.project(output, if (kind == JoinKind.EXISTENCE) probe.columns :+ output.last else pairColumns)

  /** Whether it tests fewer pairs than have equal keys. */
  def skipsPairs: Boolean = !band.isEmpty || probe.alternatives.nonEmpty

  def open(probeRows: Operator, buildRows: Operator, partition: Int, context: OperatorContext): Operator = {
    val joined = hashJoin.open(
      probe.projection.open(probeRows, partition, context),
      build.projection.open(buildRows, partition, context),
      pairCondition(partition, context),
      context)
    toOutput.open(joined, partition, context)
  }

  def pairCondition(partition: Int, context: OperatorContext): PairCondition = {
    def created(value: Expression, input: Seq[Attribute]) =
      CompiledExpression(value, input).create(partition, context.checkCancelled)
    new PairCondition(
      test.map(created(_, pairColumns)).orNull,
      band.create(created).asJava,
      if (canBeCopied) () => pairCondition(partition, context) else null)
  }
}

private object VectorJoin {

  /**
   * Whether threads share no state if each binds the condition to its columns. That copies every call above a column, and no
   * leaf. A static call, such as the one within an edit distance, has only its own state, unless it is given an object.
   */
  def isCopiedByBinding(condition: Expression): Boolean = !condition.exists {
    case call: StaticInvoke => call.references.isEmpty || call.children.exists(_.dataType.isInstanceOf[ObjectType])
    case part => part.stateful || part.isInstanceOf[LambdaFunction] || part.isInstanceOf[NonSQLExpression]
  }
}
