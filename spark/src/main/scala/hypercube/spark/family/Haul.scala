package hypercube.spark.family

import java.lang.ref.SoftReference

import scala.util.Try

import hypercube.core.plan.Plan
import hypercube.spark.columns.Generated
import hypercube.spark.recognise.{Outline, Totals}
import hypercube.spark.round.{Audience, Progress, Round, Tuning}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{And, BindReferences, Expression, Literal, UnsafeRow}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.Scheduler

/**
 * The tuples of an envelope. They are kept on the driver, where no lost worker can touch them, and for only as long
 * as it has memory to spare.
 */
private final class Haul(envelope: Envelope, progress: Progress, tuples: Seq[Packed]) {
  private val members = envelope.members.toSet
  private val kept = new SoftReference(tuples)

  /** Charges a query for the round, unless the estimate is more than it is allowed. Its own round may be less. */
  def isLentTo(audience: Audience): Boolean = {
    audience.borrow(progress)
    val isAllowed = Try(audience.announce()).isSuccess
    if (!isAllowed) audience.forget(progress)
    isAllowed
  }

  /** The member's output, to be computed by whoever reads it. None if the haul does not, or no longer, hold it. */
  def sift(member: Outline, totals: Option[Totals]): Option[Iterator[Packed]] =
    Option(kept.get).filter(_ => members(member)).map { all =>
      def bound(expression: Expression) = BindReferences.bindReference(expression, envelope.columns)
      val output = totals.fold(member.output)(_.ofOne(member.output)).map(bound)
      val wanted = Generated.predicate(bound(envelope.own(member).reduceOption(And).getOrElse(Literal(true))))
      val project = Generated.projection(output)
      Packed.all(all.iterator.flatMap(_.rows).filter(wanted.eval).map(project(_)), output.size)
    }
}

private object Haul {
  private val SampledMembers = 4
  private val SiftNanos = 40.0
  private val GatherNanos = 400.0

  /** So few tuples are sifted in less time than a round takes to start. */
  private val AlwaysFewTuples = 200000

  /** Each member in flight may copy the whole haul, and a gateway runs about 32 at once. */
  private def roomBytes(members: Int): Long =
    math.min(Runtime.getRuntime.maxMemory / 2 / members.max(8).min(32), 768L << 20)

  /** The members would do better to run one by one. */
  final class NotWorthIt(why: String) extends RuntimeException(why)

  def of(session: SparkSession, envelope: Envelope, tuning: Tuning, audience: Audience): Haul = {
    val round = new Round(session, envelope.block, tuning, envelope.members.size)
    val fields = envelope.columns.size
    val (room, tupleBytes) = (roomBytes(envelope.members.size), 8.0 * (2 + fields))
    var mostTuples = 0.0
    def vet(plan: Plan, workNanos: Double): Unit = {
      val saved = saving(session, envelope.members, tuning, workNanos) / new Scheduler(session.sparkContext).slots
      mostTuples = math.max(AlwaysFewTuples, saved / (GatherNanos + SiftNanos * envelope.members.size))
      if (plan.tuples > math.min(mostTuples, room / tupleBytes) && !tuning.means.eager) {
        throw new NotWorthIt(f"about ${plan.tuples}%,.0f tuples are too many to sift")
      }
    }
    round.progress.remark(
      f"This round serves ${envelope.members.size}%,d of the night's queries, which differ only in their constants. Each is charged for all of it.")
    val joined =
      try round.run(totals = None, audience, vet)
      finally if (round.progress.phase != "joining") audience.forget(round.progress)

    // The work is done by now, and thrown away if the haul is too large, so a forecast that was low gets some grace.
    val mostBytes = math.min(room.toDouble, 8 * mostTuples * tupleBytes).toLong
    val eachBytes = math.min(mostBytes, math.max(8L << 20, 8 * mostBytes / joined.getNumPartitions))
    val tuples = new Array[Seq[Packed]](joined.getNumPartitions)
    var bytes = 0L
    session.sparkContext.runJob(
      joined,
      pack(fields, eachBytes),
      tuples.indices,
      (seat: Int, packed: Option[Seq[Packed]]) => {
        bytes += packed.fold(mostBytes + 1)(_.map(_.bytes.length.toLong).sum)
        if (bytes > mostBytes) throw new NotWorthIt(f"the tuples take more than $mostBytes%,d bytes")
        tuples(seat) = packed.get
      }
    )
    audience.moved(tuples.iterator.flatten.map(_.count.toLong).sum)
    new Haul(envelope, round.progress, tuples.toSeq.flatten)
  }

  /** Members are surveyed one by one, until they show that all of them together would cost more than the envelope. */
  private def saving(session: SparkSession, members: Seq[Outline], tuning: Tuning, envelopeNanos: Double): Double =
    members.iterator
      .take(SampledMembers)
      .map { member =>
        val block = member.block(member.conditions, Nil, member.output.flatMap(_.references).distinct)
        new Round(session, block, tuning).workNanos()
      }
      .scanLeft(0.0)(_ + _)
      .zipWithIndex
      .drop(1)
      .map { case (nanos, sampled) => nanos / sampled * members.size - envelopeNanos }
      .find(_ > 0 || tuning.means.eager)
      .getOrElse(throw new NotWorthIt("the envelope would cost more than its members"))

  /** None if the rows take more than `mostBytes`. */
  private def pack(fields: Int, mostBytes: Long): (TaskContext, Iterator[InternalRow]) => Option[Seq[Packed]] =
    (_, rows) => {
      var bytes = 0L
      val packed = Packed.all(rows.map(_.asInstanceOf[UnsafeRow]), fields).tapEach(bytes += _.bytes.length)
      Some(packed.takeWhile(_ => bytes <= mostBytes).toList).filter(_ => bytes <= mostBytes)
    }
}
