package hypercube.spark.query

import hypercube.spark.logical.FallbackPolicy
import hypercube.spark.runtime.scope.QueryScope
import scala.collection.mutable

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * Decides which joins are left to Spark if a block meets an error in its inputs, which Spark's plan might never have met.
 *
 * As a rule that is the block's last join. But an error that is real comes again, in the input of the block above, and
 * if every block tried again in turn, each would double the attempts. So once a block below has fallen back, an error
 * passes up to the outermost block, which leaves to Spark all the joins below it.
 *
 * @param scope in which the block runs
 */
private[query] final class InputErrorFallback(scope: QueryScope) {
  import InputErrorFallback.byAttempt

  private val outerBlocks = byAttempt.synchronized(scope.enclosing.flatMap(byAttempt.get))
  @volatile private var hasFallenBackBelow = false

  /** Says that the block computes its inputs in this scope. */
  def cover(attempt: QueryScope): Unit = byAttempt.synchronized(byAttempt(attempt) = this)

  /** How to change the block's written joins. Throws the error if an outer block is to deal with it. */
  def after(error: Throwable): LogicalPlan => LogicalPlan =
    if (!hasFallenBackBelow) {
      outerBlocks.foreach(_.hasFallenBackBelow = true)
      FallbackPolicy.leavingLastJoin
    } else if (outerBlocks.isEmpty) FallbackPolicy.leavingEveryJoin
    else throw error
}

private[query] object InputErrorFallback {
  private val byAttempt = mutable.WeakHashMap.empty[QueryScope, InputErrorFallback]
}
