package hypercube.spark.round

import hypercube.core.plan.Means

/** The settings that a round runs under. */
final case class Tuning(
    workers: Option[Int],
    means: Means,
    prune: Boolean,
    share: Boolean,
    cellBytes: Option[Long],
    blockRows: Int,
    slices: Option[Int],
    expectedRounds: Option[Int] = None)
