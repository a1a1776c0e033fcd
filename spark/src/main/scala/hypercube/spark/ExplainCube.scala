package hypercube.spark

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, QueryEstimate, ScanEstimate}
import hypercube.spark.batch.{QueryReducer, ReducedJoin, SingleCellBlock}
import hypercube.spark.codegen.InputEvaluationException
import hypercube.spark.driver.{
  BroadcastExecution,
  HypercubeConf,
  HypercubeSettings,
  JoinProgress,
  MultiwayJoinExecution
}
import hypercube.spark.recognise._
import hypercube.spark.recognise.scans.OpenedPlan
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, UnionLoop}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.command.{ExecutedCommandExec, ExplainCommand, LeafRunnableCommand}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.{classic, Row, SparkSession}

/** Spark's EXPLAIN, with a query's estimate before it. Any other statement is left to Spark alone. */
private final case class ExplainCube(explain: ExplainCommand) extends LeafRunnableCommand {
  override def output: Seq[Attribute] = explain.output

  override def run(session: SparkSession): Seq[Row] = QueryStatsRegistry.aside(session) {
    val spark = explain.run(session)
    val planned = !spark.head.getString(0).startsWith("Error occurred") && StatementKind.isQuery(explain.logicalPlan)
    val engine = session.asInstanceOf[classic.SparkSession]
    Option
      .when(planned)(ExplainCube.estimate(engine, engine.sessionState.executePlan(explain.logicalPlan).optimizedPlan))
      .filter(estimate =>
        !(estimate.blocks.isEmpty && estimate.fallbacks.isEmpty && estimate.leftOut.isEmpty) || !estimate.scans.isEmpty)
      .fold(spark)(estimate => Seq(Row(s"== Hypercube ==\n${estimate.text}\n${spark.head.getString(0)}")))
  }
}

private object ExplainCube extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case explain: ExplainCommand => Seq(ExecutedCommandExec(ExplainCube(explain)))
    case _ => Nil
  }

  /**
   * Reduces the query if a layout is there, since that moves no row, unless a part of it would have to be computed first.
   * It then estimates the blocks whose inputs can be read where they lie, and names the others.
   */
  def estimate(session: classic.SparkSession, optimised: LogicalPlan): QueryEstimate = session.withActive {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    def computesNothing = OpenedPlan.scansOf(OpenedPlan.of(session, optimised)).forall(_.computed.isEmpty)
    QueryScopes.of(session.sparkContext).apart { scope =>
      val stats = new QueryStats(_ => (), () => ())
      val mayReduce = RecogniseMultiJoins.appliesTo(optimised) && !QueryReducer.isInBatch(session) &&
        QueryReducer.mayReduce(session, conf, optimised) && computesNothing
      val reduced = Option.when(mayReduce)(new QueryReducer(session, scope, conf, stats.listener).reduce(optimised))
      ofPlan(session, conf, reduced.flatten.fold(optimised)(_.plan), stats.scans)
    }
  }

  private def ofPlan(
      session: classic.SparkSession,
      conf: HypercubeConf,
      optimised: LogicalPlan,
      scans: Seq[ScanEstimate]): QueryEstimate = {
    def dryRun(block: MultiJoin) = QueryScopes.of(session.sparkContext).apart { scope =>
      block match {
        case reduced: ReducedJoin => reduced.dryRun(session, scope, conf)
        case _ => new MultiwayJoinExecution(session, scope, block, conf, new JoinProgress(block.round)).dryRun()
      }
    }
    val blocks = Seq.newBuilder[JoinEstimate]
    val fallbacks, leftOut = Seq.newBuilder[String]
    val visited = mutable.Set.empty[SharedSubplan]
    def visitApart(part: LogicalPlan): Unit = visit(PlanInternals.resume(session, part).optimizedPlan)
    def visit(plan: LogicalPlan): Unit = plan match {
      case cube @ CubeJoin(_, block, _) =>
        val computed = block.sources.map(_.plan).filterNot(Repeatability.isPlain)
        computed.foreach(visitApart)
        if (computed.nonEmpty && !block.isInstanceOf[SingleCellBlock]) {
          leftOut += s"the join of $block, since an input shuffles or is not deterministic, and must be computed first"
        } else {
          try blocks += dryRun(block)
          catch {
            case InputEvaluationException() =>
              visit(cube.fallback(session, FallbackPolicy.leavingLastJoin).optimizedPlan)
          }
        }
      case joins: BroadcastJoins =>
        visit(joins.child)
        blocks += new BroadcastExecution(session, joins.block).estimate
      case join: Join if BroadcastInput.isCopiedBy(join) => (plan.children ++ plan.subqueries).foreach(visit)
      case Materialized(_, shared) => if (visited.add(shared)) visit(shared.optimised)
      case InMemoryRelation(_, cache, _) if !cache.isCachedColumnBuffersLoaded && hasJoin(cache.logicalPlan) =>
        leftOut += "the joins of a cached table that has yet to be filled"
      case loop: UnionLoop if hasJoin(loop.recursion) =>
        visit(loop.anchor)
        leftOut += "the joins of a recursion, since they run once for each of its steps"
      case _ =>
        for (join <- Some(plan).collect { case join: Join => join }) fallbacks += RecogniseMultiJoins.whyNot(join)
        (plan.children ++ plan.subqueries).foreach(visit)
    }
    visit(optimised)
    new QueryEstimate(blocks.result().asJava, fallbacks.result().distinct.asJava, leftOut.result().asJava, scans.asJava)
  }

  private def hasJoin(plan: LogicalPlan): Boolean =
    plan.collectWithSubqueries { case _: Join | _: CubeJoin | _: Materialized => () }.nonEmpty
}
