package hypercube.spark.logical

import java.time.{Duration, Instant}

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.util.DateTimeUtils

/** How far local time is from UTC in one time zone. */
private final class ZoneOffsets(zone: String) {
  private val rules = DateTimeUtils.getZoneId(zone).getRules

  /** All that the zone has ever had or will have, in microseconds. */
  def all: Seq[Double] = {
    val past = rules.getTransitions.asScala.toSeq.flatMap(change => Seq(change.getOffsetBefore, change.getOffsetAfter))
    val yearly = rules.getTransitionRules.asScala.flatMap(rule => Seq(rule.getOffsetBefore, rule.getOffsetAfter))
    (past ++ yearly :+ rules.getOffset(Instant.EPOCH)).map(_.getTotalSeconds * 1e6)
  }

  def changesNear(moment: Instant, distance: Duration): Boolean =
    Option(rules.nextTransition(moment.minus(distance))).exists(!_.getInstant.isAfter(moment.plus(distance)))
}
