package hypercube.spark.family

import java.util.WeakHashMap
import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable
import scala.util.control.NonFatal

import hypercube.core.report.{JoinException, RetryBudgetExhaustedException}
import hypercube.spark.codegen.PackedRows
import hypercube.spark.driver.{HypercubeConf, QueryListener}
import hypercube.spark.recognise.{CanonicalJoin, GroupedOutput, MultiJoin}
import hypercube.spark.scope.QueryScope
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.classic.SparkSession
import org.slf4j.LoggerFactory

/**
 * The blocks that a session expects to run, and that differ only in their constants. The first to arrive joins the
 * [[Envelope]] of them all, and each then sifts its own tuples from the [[Haul]].
 *
 * Nothing depends on this: whenever it does not pay, or fails, the members run their own rounds.
 */
private final class Family {
  private val waiting = mutable.ArrayBuffer.empty[CanonicalJoin]
  private val joining = new ReentrantLock
  private var haul: Option[Haul] = None
  @volatile private var tries = Family.MostTries

  private def expect(member: CanonicalJoin): Unit = synchronized(waiting += member)

  /** The rounds that have yet to end, or at least to begin. */
  private def rounds: Int = synchronized(if (tries == 0) waiting.size else if (haul.isEmpty) waiting.size.min(1) else 0)

  private def serve(scope: QueryScope, member: CanonicalJoin, totals: Option[GroupedOutput], listener: QueryListener)(
      join: Envelope => Haul): Option[Seq[PackedRows]] = {
    def sift(from: Haul) = from.sift(member, totals)
    listener.heldBack(joining.lockInterruptibly())
    val found =
      try
        synchronized(haul)
          .flatMap(known => sift(known).map(known -> _))
          .toRight(envelope(member).flatMap(attempt(scope, _, join)).flatMap(sift))
      finally joining.unlock()
    val sifted = found match {
      case Right((borrowed, tuples)) => Option.when(borrowed.isLentTo(listener))(tuples)
      case Left(led) => led
    }
    scope.failIfStopped()
    synchronized {
      waiting -= member
      if (waiting.isEmpty) haul = None
    }
    sifted.map(_.toList)
  }

  private def envelope(leader: CanonicalJoin): Option[Envelope] = synchronized {
    Option.when(tries > 0 && waiting.size > 1 && waiting.contains(leader)) {
      new Envelope(leader +: waiting.toSeq.diff(Seq(leader)))
    }
  }

  private def attempt(leader: QueryScope, envelope: Envelope, join: Envelope => Haul): Option[Haul] = {
    tries -= 1
    try {
      val joined = Some(join(envelope))
      synchronized { haul = joined }
      joined
    } catch {
      case NonFatal(failure) =>
        leader.failIfStopped()
        val why = ExceptionUtils.getRootCauseMessage(failure)
        Family.log.warn(s"A family of ${envelope.members.size} does not share this round. $why")
        if (ExceptionUtils.indexOfType(failure, classOf[RetryBudgetExhaustedException]) < 0) tries = 0
        // Rows have moved under the envelope's estimate, which would not cover a second round.
        if (failure.isInstanceOf[Haul.Lost]) {
          throw new JoinException(
            JoinException.Code.SHARED_JOIN_FAILED,
            s"This query shared a join with ${envelope.members.size - 1} more of its night, and that join failed: " +
              s"${why.linesIterator.next().stripSuffix(".")}. Nothing was published. Run it again, or pass --no-share.",
            failure.getCause
          )
        }
        None
    }
  }
}

private[spark] object Family {
  private val MostTries = 3
  private val log = LoggerFactory.getLogger(classOf[Family])
  private val sessions = new WeakHashMap[SparkSession, mutable.Map[Any, Family]]

  def expect(session: SparkSession, block: MultiJoin): Unit = for (outline <- CanonicalJoin.of(block)) synchronized {
    sessions
      .computeIfAbsent(session, _ => mutable.Map.empty)
      .getOrElseUpdate(Envelope.kinship(outline), new Family)
      .expect(outline)
  }

  /** How many rounds the session still expects, if it ever expected any. */
  def rounds(session: SparkSession): Option[Int] = synchronized(
    Option(sessions.get(session)).map(_.values.map(_.rounds).sum))

  /** The block's output, unless it must run a round of its own. */
  def output(
      session: SparkSession,
      scope: QueryScope,
      block: MultiJoin,
      totals: Option[GroupedOutput],
      tuning: HypercubeConf,
      listener: QueryListener): Option[RDD[InternalRow]] = for {
    families <- synchronized(Option(sessions.get(session)))
    member <- CanonicalJoin.of(block)
    family <- synchronized(families.get(Envelope.kinship(member)))
    tuples <- family.serve(scope, member, totals, listener)(Haul.of(session, _, tuning, listener))
  } yield {
    listener.moved(tuples.map(_.count.toLong).sum)
    new PackedRdd(session.sparkContext, tuples)
  }
}
