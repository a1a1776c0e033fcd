package hypercube.spark.ledger

/** Why rows are fetched outside a query's blocks. */
private[spark] sealed trait FetchReason

private[spark] object FetchReason {

  /** The first fetch of rows that the plan is sure to move. A bound has them twice. */
  case object Planned extends FetchReason

  /** A task reads survivors that lie on another executor, although nothing has failed. */
  case object Placement extends FetchReason

  /** A task has failed, or an executor has been lost. */
  case object Recovery extends FetchReason
}
