package hypercube.spark.driver

import hypercube.core.plan.OptimizerFeatures

/** The settings that a round runs under. */
final case class HypercubeConf(
    workers: Option[Int],
    means: OptimizerFeatures,
    prune: Boolean,
    share: Boolean,
    cellBytes: Option[Long],
    blockRows: Int,
    slices: Option[Int],
    expectedRounds: Option[Int] = None)
