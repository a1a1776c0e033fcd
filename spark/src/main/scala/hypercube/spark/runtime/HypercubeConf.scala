package hypercube.spark.runtime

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
    magnify: Magnification,
    isInBatch: Boolean = false,
    hasFullReserve: Boolean = false,
    isReadAsRdd: Boolean = false) {

  /** So many rows are soon copied or laid out, so no plan goes out of its way to leave them where they lie. */
  def fewRows: Long = stayRows.fold(Long.MaxValue)(rows => magnify.rowLimit(rows.min(200000).max(100)))
}
