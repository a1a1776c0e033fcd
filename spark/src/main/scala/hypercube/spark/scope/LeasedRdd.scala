package hypercube.spark.scope

import hypercube.spark.executor.{DriverRequest, ExecutorRuntime}
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD

/** An RDD whose computation reads or writes leased data. Every job that depends on it holds the lease. */
private[spark] trait LeasedRdd { this: RDD[_] =>

  /** Must be a parameter of the constructor, since it is read before the body runs. */
  def lease: ScratchLease

  QueryScopes.of(context).leases.register(id, lease)
}

private[spark] object LeasedRdd {

  /** A task calls this before it reads the leased data, which then stays until the task has ended. */
  def claim(rdd: RDD[_], task: TaskContext): Unit =
    ExecutorRuntime.here.ask[Unit](rdd.id, DriverRequest.ClaimLease(task.taskAttemptId()))
}
