package hypercube.spark.graph

import org.apache.spark.broadcast.Broadcast

/**
 * What a breadth-first search looks for.
 *
 * @param shape what a visit records
 */
private[graph] final case class Search(
    shape: Hops.Shape,
    starts: Broadcast[Accounts],
    targets: Broadcast[Option[AccountIndex]],
    maxFanout: Option[Long],
    maxLength: Int)
