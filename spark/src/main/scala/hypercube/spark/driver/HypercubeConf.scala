package hypercube.spark.driver

import hypercube.core.plan.OptimizerFeatures

/** The settings under which one join runs, as read from the session. */
final case class HypercubeConf(
    workers: Option[Int],
    features: OptimizerFeatures,
    prune: Boolean,
    reduce: Boolean,
    share: Boolean,
    stayRows: Option[Long],
    shards: Option[Int],
    layoutBytes: Option[Long],
    layoutScratchBytes: Option[Long],
    cellBytes: Option[Long],
    blockRows: Int,
    slices: Option[Int],
    isInBatch: Boolean = false,
    hasFullReserve: Boolean = false)
