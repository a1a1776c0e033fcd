package hypercube.spark.batch

import java.util.concurrent.{CompletableFuture, CompletionException}

import hypercube.core.reduce.{ReductionPlan, ReductionResult}

/** A reduction that has ended on one generation of a layout, whose members hold its survivors. */
private final case class ReductionRun(generation: LayoutGeneration, id: Long, result: ReductionResult)

/**
 * The lineage of one query's survivors. They are computed when they are first asked for, and again whenever they have
 * been lost or released. They are the same each time.
 *
 * @param cover the reduction that the plan starts from
 */
private final class Reduction(layout: ClusterLayout, plan: ReductionPlan, cover: Option[Reduction]) {
  private var current: Option[Attempt] = None

  private final class Attempt(generation: CompletableFuture[LayoutGeneration]) {
    private val hold = layout.use()
    private val released = new CompletableFuture[Unit]

    val run: CompletableFuture[ReductionRun] = generation.thenCompose { built =>
      cover.fold(CompletableFuture.completedFuture(plan))(_.on(built).thenApply(started(built, _))).thenCompose {
        whole =>
          val (id, result) = built.reduce(whole)
          released.thenRun(() => built.release(id))
          result.thenApply[ReductionRun](ReductionRun(built, id, _))
      }
    }

    def isLost: Boolean = run.isDone && run.handle[Boolean](isLost).join()

    def release(): Unit = if (released.complete(())) hold.close()

    private def isLost(ended: ReductionRun, failure: Throwable): Boolean =
      if (failure == null) ended.generation.isLost else Reduction.isLoss(failure)

    private def started(built: LayoutGeneration, covering: ReductionRun): ReductionPlan =
      if (covering.generation ne built) throw new LayoutLostException("The covering query ran on another generation")
      else plan.startingFrom(new ReductionPlan.Cover(covering.id, plan.cover.atoms))
  }

  /** Has the layout built if need be. */
  def run(): CompletableFuture[ReductionRun] = attempt(layout.generation())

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

private object Reduction {
  def isLoss(failure: Throwable): Boolean = failure match {
    case wrapped: CompletionException => isLoss(wrapped.getCause)
    case other => other.isInstanceOf[LayoutLostException]
  }
}
