package hypercube.spark.layout.reduction

/**
 * The rows that a block's sources read from a layout.
 *
 * @param spread those whose splits are read where they lie
 * @param gathered those of scans that are one split each
 * @param mostShards the largest fraction of the layout's shards that one executor holds
 */
private[spark] final case class SurvivorRows(spread: Long, gathered: Long, mostShards: Double) {

  /** What is fetched to map a lost executor's splits again, if it is taken to hold at least this fraction of the rows. */
  def afterALoss(leastShare: Double): Long =
    (leastShare.max(SurvivorRows.UnevenRows * mostShards).min(1) * spread).ceil.toLong + gathered
}

private[spark] object SurvivorRows {
  val Zero: SurvivorRows = SurvivorRows(0, 0, 0)

  /** An executor's shards may have this many times the mean of survivors. */
  private val UnevenRows = 1.25
}
