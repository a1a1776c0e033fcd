package hypercube.spark.layout

import java.util.BitSet

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.ShardAssignment
import org.apache.spark.sql.hypercube.PeerAddress

/**
 * Where the shards of one generation of a layout lie, and what its members have from the generation before.
 *
 * @param racks by executor, for those that have one
 * @param inherited the shards that need not be built, since their owners have them
 * @param shipped those that another member has, and sends whole
 * @param coverSources by shard, a member that has the covering queries' survivors there, if any has
 */
private[layout] final case class ShardPlacement(
    members: IndexedSeq[PeerAddress],
    racks: Map[String, String],
    assignment: ShardAssignment,
    inherited: BitSet,
    shipped: BitSet,
    coverSources: Array[Int]) {

  /** By shard, the member that backs up the survivors of covering queries. */
  val deputies: Array[Int] = assignment.deputies(
    members.map(_.executor).asJava,
    members.map(member => racks.get(member.executor).fold(member.host)("/" + _)).asJava)

  /** The same owners for another layout, none of whose shards is built yet. */
  def forAnotherLayout: ShardPlacement =
    ShardPlacement(members, racks, assignment, new BitSet, new BitSet, coverSources.map(_ => ShardAssignment.NOBODY))

  /** Whether the tables must be scanned. */
  def lacksShards: Boolean = inherited.cardinality + shipped.cardinality < assignment.shards

  /**
   * By member, the splits that it is to scan. Each gets a part like its part of the shards, and as far as that allows,
   * those whose files are on its machine.
   */
  def deal(splits: Int, hostsOf: Int => Seq[String]): IndexedSeq[Seq[Int]] = {
    val byHost = members.indices.groupBy(members(_).host)
    val dealt = IndexedSeq.fill(members.size)(mutable.ArrayBuffer.empty[Int])
    def fullness(member: Int) = dealt(member).size.toDouble * assignment.shards / assignment.count(member) / splits
    val remote = (0 until splits).filterNot { split =>
      val near = hostsOf(split).flatMap(byHost.getOrElse(_, Nil))
      near.minByOption(fullness).filter(fullness(_) < 1).map(dealt(_) += split).isDefined
    }
    remote.foreach(dealt(members.indices.minBy(fullness)) += _)
    dealt.map(_.toSeq)
  }
}

private[layout] object ShardPlacement {

  /**
   * @param members no more than there are shards
   * @param speeds by member
   * @param trusted the executors whose shards of the earlier generation may be kept
   */
  def of(
      shards: Int,
      members: IndexedSeq[PeerAddress],
      racks: Map[String, String],
      speeds: Seq[Double],
      earlier: Option[ShardPlacement],
      trusted: Set[String]): ShardPlacement = {
    val numbers = members.map(_.executor).zipWithIndex.toMap.filter(member => trusted(member._1))
    def now(role: (ShardPlacement, Int) => Int): Array[Int] = Array.tabulate(shards) { shard =>
      earlier
        .flatMap(before => before.members.lift(role(before, shard)))
        .flatMap(member => numbers.get(member.executor))
        .getOrElse(ShardAssignment.NOBODY)
    }
    val holders = now(_.assignment.owner(_))
    val assignment = ShardAssignment.balanced(holders, speeds.toArray)
    val (inherited, shipped) = (new BitSet, new BitSet)
    for (shard <- holders.indices if holders(shard) != ShardAssignment.NOBODY) {
      (if (assignment.owner(shard) == holders(shard)) inherited else shipped).set(shard)
    }
    val sources = holders.lazyZip(now(_.deputies(_))).map { (owner, deputy) =>
      if (owner == ShardAssignment.NOBODY) deputy else owner
    }
    ShardPlacement(members, racks, assignment, inherited, shipped, sources)
  }
}
