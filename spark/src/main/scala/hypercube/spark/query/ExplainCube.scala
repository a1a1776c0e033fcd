package hypercube.spark.query

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.report.{JoinEstimate, QueryEstimate}
import hypercube.spark.Hypercube
import hypercube.spark.exec.BroadcastExecution
import hypercube.spark.exec.cell.{ReducedJoin, SingleCellBlock}
import hypercube.spark.exec.grid.MultiwayJoinExecution
import hypercube.spark.ledger.{JoinProgress, RowEstimate}
import hypercube.spark.logical.{
  BroadcastInput,
  BroadcastJoins,
  CubeJoin,
  FallbackPolicy,
  Materialized,
  GraphRounds,
  MultiJoin,
  SharedSubplan,
  UnsharedChoices
}
import hypercube.spark.logical.scans.OpenedPlan
import hypercube.spark.planner.{InPlaceJoins, QueryReducer}
import hypercube.spark.planner.bounds.ShuffleBound
import hypercube.spark.planner.rules.RecogniseMultiJoins
import hypercube.spark.runtime.{HypercubeConf, HypercubeSettings}
import hypercube.spark.runtime.codegen.InputEvaluationException
import hypercube.spark.runtime.scope.QueryScopes
import org.apache.spark.sql.catalyst.analysis.UnresolvedExecuteImmediate
import org.apache.spark.sql.catalyst.expressions.{Attribute, StringLiteral}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, UnionLoop}
import org.apache.spark.sql.execution.command.{ExecutedCommandExec, ExplainCommand, LeafRunnableCommand}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.{classic, Row, SparkSession}

/** Spark's EXPLAIN, with a query's estimate before it. Any other statement is left to Spark alone. */
private[spark] final case class ExplainCube(explain: ExplainCommand) extends LeafRunnableCommand {
  override def output: Seq[Attribute] = explain.output

  override def run(session: SparkSession): Seq[Row] = QueryStatsRegistry.aside(session) {
    requireNothingToCarryOut(session)
    val spark = explain.run(session)
    val planned = !spark.head.getString(0).startsWith("Error occurred") && StatementKind.isQuery(explain.logicalPlan)
    val engine = session.asInstanceOf[classic.SparkSession]
    Option
      .when(planned)(ExplainCube.estimate(engine, engine.sessionState.executePlan(explain.logicalPlan).optimizedPlan))
      .filter(estimate =>
        !(estimate.blocks.isEmpty && estimate.fallbacks.isEmpty && !estimate.isBound) || !estimate.scans.isEmpty)
      .fold(spark)(estimate => Seq(Row(s"== Hypercube ==\n${estimate.text}\n${spark.head.getString(0)}")))
  }

  /** Spark runs the text of an EXECUTE IMMEDIATE as it analyses it, which is harmless only for a query. */
  private def requireNothingToCarryOut(session: SparkSession): Unit = explain.logicalPlan.foreach {
    case UnresolvedExecuteImmediate(StringLiteral(text), _, _)
        if Try(session.sessionState.sqlParser.parsePlan(text)).toOption.exists(StatementKind.isQuery) =>
    case _: UnresolvedExecuteImmediate =>
      throw new CodedException(
        ErrorCode.BAD_SQL,
        "Spark would carry out this EXECUTE IMMEDIATE to explain it. Put EXPLAIN before the statement itself.")
    case _ =>
  }
}

private[spark] object ExplainCube extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case explain: ExplainCommand => Seq(ExecutedCommandExec(ExplainCube(explain)))
    case _ => Nil
  }

  /**
   * Reduces the query if a layout is there, since that moves no row, unless a part of it would have to be computed first.
   * It then estimates the blocks whose inputs can be read where they lie, and bounds the rest as the query would.
   */
  def estimate(session: classic.SparkSession, optimised: LogicalPlan): QueryEstimate = session.withActive {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    UnsharedChoices.markScansIn(optimised)
    lazy val opened = OpenedPlan.of(session, optimised)
    def computesNothing = OpenedPlan.scansOf(opened).forall(_.computed.isEmpty)
    QueryScopes.of(session.sparkContext).apart { scope =>
      val stats = new QueryStats(_ => (), () => ())
      val mayReduce = RecogniseMultiJoins.appliesTo(optimised) && !QueryReducer.isInBatch(session) &&
        QueryReducer.mayReduce(session, conf, optimised) && computesNothing
      val reduced = Option.when(mayReduce)(
        new QueryReducer(session, scope, conf, stats.listener, ShuffleBound.mostRows(session)).reduce(opened))
      val probes = reduced.flatten.toSeq.flatMap(_.estimatedProbes).map(_._1)
      ofPlan(session, conf, reduced.flatten.fold(optimised)(_.plan), probes, stats.report().estimate)
    }
  }

  /** @param reduction has the scans that were reduced, and the blocks that run as probes and so are no longer in the plan */
  private def ofPlan(
      session: classic.SparkSession,
      conf: HypercubeConf,
      optimised: LogicalPlan,
      estimatedProbes: Seq[LogicalPlan],
      reduction: QueryEstimate): QueryEstimate = {
    val lastRound = PreparedJoins.lastRound(optimised)
    def dryRun(block: MultiJoin) = QueryScopes.of(session.sparkContext).apart { scope =>
      val own = conf.copy(hasFullReserve = block.round < lastRound)
      block match {
        case reduced: ReducedJoin => reduced.dryRun(session, scope, own)
        case _ => new MultiwayJoinExecution(session, scope, block, own, new JoinProgress(block.round)).dryRun()
      }
    }
    val blocks = Seq.newBuilder[JoinEstimate] ++= reduction.blocks.asScala
    val fallbacks = Seq.newBuilder[String]
    val outcomes = mutable.Map.empty[AnyRef, Either[LogicalPlan, JoinEstimate]]
    def estimated(block: AnyRef, estimate: JoinEstimate): Unit = {
      blocks += estimate
      outcomes(block) = Right(estimate)
    }
    val visited = mutable.Set.empty[SharedSubplan]
    def visitApart(part: LogicalPlan): Unit = visit(PlanInternals.resume(session, part).optimizedPlan)
    def visit(plan: LogicalPlan): Unit = plan match {
      case cube @ CubeJoin(_, block, _) =>
        val computed = block.sources.map(_.plan).filterNot(InPlaceJoins.isScanned)
        computed.foreach(visitApart)
        if (computed.isEmpty || block.isInstanceOf[SingleCellBlock]) {
          try estimated(block, dryRun(block))
          catch {
            case InputEvaluationException() =>
              val fallback = cube.fallback(session, FallbackPolicy.leavingLastJoin).optimizedPlan
              outcomes(block) = Left(fallback)
              visit(fallback)
          }
        }
      case joins: BroadcastJoins =>
        visit(joins.child)
        estimated(joins.block, new BroadcastExecution(session, joins.block).estimate)
      case join: Join if BroadcastInput.isCopiedBy(join) => (plan.children ++ plan.subqueries).foreach(visit)
      case Materialized(_, shared) => if (visited.add(shared)) visit(shared.optimised)
      case loop: UnionLoop => visit(loop.anchor)
      case _ =>
        for (join <- Some(plan).collect { case join: Join => join }) fallbacks += RecogniseMultiJoins.whyNot(join)
        (plan.children ++ plan.subqueries).foreach(visit)
    }
    visit(optimised)
    val first =
      PreparedJoins
        .preparable(optimised)
        .flatMap(joins => outcomes.get(joins.block).map(joins.block -> _))
        .toMap[AnyRef, Either[LogicalPlan, JoinEstimate]]
    val (rest, after) = QueryScopes.of(session.sparkContext).inQuery { scope =>
      val bound = new ShuffleBound(
        session,
        first.transform((_, outcome) => outcome.left.toOption),
        estimatedProbes = estimatedProbes)
      (
        bound.of(optimised, scope),
        if (ShuffleBound.hasJoin(optimised)) bound.afterJoins(optimised, scope) else RowEstimate.Zero)
    }
    val ofBlocks = first.values.flatMap(_.toOption).map(_.rows).sum + reduction.blockRows
    val bound = rest.map(rows => (rows + RowEstimate.exactly(ofBlocks.toDouble)).told)
    new QueryEstimate(
      blocks.result().asJava,
      fallbacks.result().distinct.asJava,
      reduction.scans,
      bound.toJava,
      after.told).withGraphRounds(GraphRounds.mostIn(optimised))
  }
}
