package hypercube.spark.layout.reduction

import java.lang.ref.WeakReference
import java.util.concurrent.{CompletableFuture, CompletionException}
import java.util.concurrent.atomic.AtomicReference

import hypercube.core.layout.ShardAssignment
import hypercube.core.reduce.{CoveringQuery, ReductionPlan, ReductionResult}
import hypercube.spark.layout.{
  AddedTable,
  ClusterLayout,
  FixedPlacement,
  LayoutGeneration,
  LayoutLostException,
  TemporaryTable
}
import hypercube.spark.layout.facts.LayoutFact
import hypercube.spark.ledger.LayoutBudget
import hypercube.spark.runtime.scope.QueryScope

/**
 * A reduction that has ended on one generation of a layout, whose members hold its survivors.
 *
 * @param assignment which members those are
 * @param ofCover what its covering query left, if that was reduced for it and not for an earlier query
 * @param tables the temporary ones that it has read
 */
private[reduction] final case class ReductionRun(
    generation: LayoutGeneration,
    id: Long,
    result: ReductionResult,
    assignment: ShardAssignment,
    ofCover: Option[ReductionResult],
    tables: Seq[AddedTable])

/**
 * The lineage of one query's survivors. They are computed when they are first asked for, and again whenever they have
 * been lost or released. They are the same each time.
 *
 * @param cover a covering query that the plan implies
 * @param temporary the tables that the plan numbers on from the layout's own
 * @param facts those that the plan reads
 * @param keyedFor its query, if that reads some of the survivors by their key
 */
private[spark] final class Reduction(
    layout: ClusterLayout,
    hasPriority: Boolean,
    plan: ReductionPlan,
    cover: Option[CoveringQuery],
    val temporary: Seq[TemporaryTable],
    facts: Seq[LayoutFact],
    keyedFor: Option[QueryScope]) {
  private var current: Option[Attempt] = None

  /** A plan's tasks go to where the first run left the survivors, so a later one leaves them there too. */
  private val placement = new AtomicReference(
    temporary.headOption.map(_.placement).orElse(keyedFor.flatMap(layout.placements.of)))

  /** A plan may outlive it. */
  private val query = keyedFor.map(new WeakReference(_))

  private final class Attempt(generation: CompletableFuture[LayoutGeneration]) {
    private val holds = temporary.map(_.use()) :+ layout.use(hasPriority)
    private val released = new CompletableFuture[Unit]

    val run: CompletableFuture[ReductionRun] = generation.thenCompose { built =>
      cover.fold(reduce(built, plan, None)) { covering =>
        built.covers.using(covering, released) { (id, result) =>
          reduce(built, plan.startingFrom(new ReductionPlan.Cover(id, covering.atomsFor(plan).get)), result)
        }
      }
    }

    def isLost: Boolean = run.isDone && run.handle[Boolean](isLost).join()

    def release(): Unit = if (released.complete(())) holds.foreach(_.close())

    private def reduce(built: LayoutGeneration, whole: ReductionPlan, ofCover: Option[ReductionResult]) = {
      val tables = temporary.map(_.on(built))
      CompletableFuture
        .allOf(Seq.concat[CompletableFuture[_]](tables, facts.map(_.on(built))): _*)
        .thenCompose[ReductionRun] { _ =>
          val (id, result) = built.reduce(whole, tables.map(_.join().id), placement.get)
          released.thenRun(() => built.release(id))
          result.thenApply[ReductionRun] { case (left, assignment) =>
            val kept = placement.updateAndGet(_.orElse(Some(FixedPlacement.of(built.executors, assignment))))
            query.flatMap(own => Option(own.get)).foreach(layout.placements.offer(_, kept.get))
            ReductionRun(built, id, left, assignment, ofCover, tables.map(_.join()))
          }
        }
    }

    private def isLost(ended: ReductionRun, failure: Throwable): Boolean =
      if (failure == null) ended.generation.isLost else Reduction.isLoss(failure)
  }

  /** Has the layout built if need be. */
  def run(budget: LayoutBudget): CompletableFuture[ReductionRun] =
    attempt(layout.generation(budget, temporary.filterNot(_.copies.table.isComputed).map(_.movedRows).sum))

  def tellTo(budget: LayoutBudget): Unit = layout.tellTo(budget)

  def on(generation: LayoutGeneration): CompletableFuture[ReductionRun] =
    attempt(CompletableFuture.completedFuture(generation))

  def release(): Unit = synchronized(current.tapEach(_ => current = None)).foreach(_.release())

  private def attempt(generation: => CompletableFuture[LayoutGeneration]): CompletableFuture[ReductionRun] =
    synchronized {
      val lost = current.filter(_.isLost)
      if (current.isEmpty || lost.isDefined) current = Some(new Attempt(generation))
      lost.foreach(_.release())
      current.get.run.copy()
    }
}

private[spark] object Reduction {
  def isLoss(failure: Throwable): Boolean = failure match {
    case wrapped: CompletionException => isLoss(wrapped.getCause)
    case other => other.isInstanceOf[LayoutLostException]
  }
}
