package hypercube.spark.family

import java.lang.ref.SoftReference

import scala.util.Try
import scala.util.control.NonFatal

import hypercube.spark.codegen.{GeneratedCode, PackedRows}
import hypercube.spark.driver.{HypercubeConf, JoinProgress, MultiwayJoinExecution, PlannedJoin, QueryListener}
import hypercube.spark.recognise.{CanonicalJoin, GroupedOutput}
import hypercube.spark.scope.QueryScopes
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{And, BindReferences, Expression, Literal}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.{StructField, StructType}

/**
 * The tuples of an envelope. They are kept on the driver, where no lost worker can touch them, and for only as long
 * as it has memory to spare.
 */
private final class Haul(envelope: Envelope, progress: JoinProgress, tuples: Seq[PackedRows]) {
  private val members = envelope.members.toSet
  private val kept = new SoftReference(tuples)

  /** Charges a query for the round, unless the estimate is more than it is allowed. Its own round may be less. */
  def isLentTo(listener: QueryListener): Boolean = {
    listener.borrow(progress)
    val isAllowed = Try(listener.announce()).isSuccess
    if (!isAllowed) listener.forget(progress)
    isAllowed
  }

  /** The member's output, to be computed by whoever reads it. None if the haul does not, or no longer, hold it. */
  def sift(member: CanonicalJoin, totals: Option[GroupedOutput]): Option[Iterator[PackedRows]] =
    Option(kept.get).filter(_ => members(member)).map { all =>
      def bound(expression: Expression) = BindReferences.bindReference(expression, envelope.columns)
      val output = totals.fold(member.output)(_.ofOne(member.output)).map(bound)
      val wanted = GeneratedCode.predicate(bound(envelope.own(member).reduceOption(And).getOrElse(Literal(true))))
      val project = GeneratedCode.projection(output)
      PackedRows.all(all.iterator.flatMap(_.rows).filter(wanted.eval).map(project), Haul.schemaOf(output))
    }
}

private object Haul {
  private val SampledMembers = 4
  private val SiftNanos = 40.0
  private val GatherNanos = 400.0

  /** So few tuples are sifted in less time than a round takes to start. */
  private val AlwaysFewTuples = 200000

  /** A haul that turns out too large has cost a round for nothing, so one that is underway may pass its forecast. */
  private val Grace = 8

  /** Each member in flight may copy the whole haul, and a gateway runs about 32 at once. */
  private def roomBytes(members: Int): Double =
    math.min(Runtime.getRuntime.maxMemory / 2 / members.max(8).min(32), 768L << 20).toDouble

  /** The members would do better to run one by one. */
  private final class NotWorthIt(why: String) extends RuntimeException(why)

  /** The round failed after its rows had begun to move. */
  final class Lost(cause: Throwable) extends RuntimeException(cause)

  /** The round has a scope of its own, so that it can fail without its leader, and its files go once it is gathered. */
  def of(session: SparkSession, envelope: Envelope, tuning: HypercubeConf, listener: QueryListener): Haul = {
    val members = envelope.members.size
    val progress = new JoinProgress(envelope.block.round)
    progress.addNote(
      f"This round serves $members%,d of the night's queries, which differ only in their constants. Each is charged for all of it.")
    var rowsHaveMoved = false
    try {
      QueryScopes.of(session.sparkContext).apart { scope =>
        val round = new MultiwayJoinExecution(session, scope, envelope.block, tuning, progress, members)
        val mostBytes = allowance(session, envelope, tuning, round.planned)
        val joined = round.prepare(totals = None, listener)()
        rowsHaveMoved = true
        val tuples = gather(joined, schemaOf(envelope.columns), mostBytes)
        listener.moved(tuples.map(_.count.toLong).sum)
        new Haul(envelope, progress, tuples)
      }
    } catch {
      case NonFatal(failure) if rowsHaveMoved => throw new Lost(failure)
      case NonFatal(failure) =>
        listener.forget(progress)
        throw failure
    }
  }

  /** The bytes that the haul may take, if the draft shows that it is worth having. */
  private def allowance(
      session: SparkSession,
      envelope: Envelope,
      tuning: HypercubeConf,
      planned: PlannedJoin): Long = {
    val members = envelope.members.size
    val savedNanos = saving(session, envelope.members, tuning, planned.workNanos)
    val slots = planned.capacity.machines * planned.capacity.cores
    val tupleBytes = 8.0 * (2 + envelope.columns.size)
    val worthBytes = tupleBytes * math.max(AlwaysFewTuples, savedNanos / slots / (GatherNanos + SiftNanos * members))
    val tuples = planned.plan.fold(0.0)(_.tuples)
    // Forecasts are rough, and a haul that overflows wastes one round where one that fits saves many.
    val riskedBytes = roomBytes(members) * math.min(members, Grace)
    if (tuples * tupleBytes > math.min(worthBytes, riskedBytes) && !tuning.features.eager) {
      throw new NotWorthIt(f"about $tuples%,.0f tuples are too many to sift")
    }
    math.min(roomBytes(members), Grace * worthBytes).toLong
  }

  private def gather(joined: RDD[InternalRow], schema: StructType, mostBytes: Long): Seq[PackedRows] = {
    val eachBytes = math.min(mostBytes, math.max(8L << 20, Grace * mostBytes / joined.getNumPartitions))
    val tuples = new Array[Seq[PackedRows]](joined.getNumPartitions)
    var bytes = 0L
    def accept(seat: Int, packed: Option[Seq[PackedRows]]): Unit = {
      bytes += packed.fold(mostBytes + 1)(_.map(_.bytes.length.toLong).sum)
      if (bytes > mostBytes) throw new NotWorthIt(f"the tuples take more than $mostBytes%,d bytes")
      tuples(seat) = packed.get
    }
    joined.context.runJob(joined, pack(schema, eachBytes), tuples.indices, accept)
    tuples.toSeq.flatten
  }

  /** Members are surveyed one by one, until they show that all of them together would cost more than the envelope. */
  private def saving(
      session: SparkSession,
      members: Seq[CanonicalJoin],
      tuning: HypercubeConf,
      envelopeNanos: Double): Double =
    members.iterator
      .take(SampledMembers)
      .map { member =>
        val block = member.block(member.conditions, Nil, member.output.flatMap(_.references).distinct)
        QueryScopes
          .of(session.sparkContext)
          .apart(new MultiwayJoinExecution(session, _, block, tuning, new JoinProgress(block.round)).planned.workNanos)
      }
      .scanLeft(0.0)(_ + _)
      .zipWithIndex
      .drop(1)
      .map { case (nanos, sampled) => nanos / sampled * members.size - envelopeNanos }
      .find(_ > 0 || tuning.features.eager)
      .getOrElse(throw new NotWorthIt("the envelope would cost more than its members"))

  private def schemaOf(values: Seq[Expression]) = StructType(values.map(value => StructField("", value.dataType)))

  /** None if the rows take more than `mostBytes`. */
  private def pack(
      schema: StructType,
      mostBytes: Long): (TaskContext, Iterator[InternalRow]) => Option[Seq[PackedRows]] =
    (_, rows) => {
      var bytes = 0L
      val packed = PackedRows.all(rows, schema).tapEach(bytes += _.bytes.length)
      Some(packed.takeWhile(_ => bytes <= mostBytes).toList).filter(_ => bytes <= mostBytes)
    }
}
