package hypercube.spark.layout

import java.util.BitSet

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.{ShardAssignment, ShardHolders}
import hypercube.core.layout.ShardAssignment.NOBODY
import org.apache.spark.sql.hypercube.PeerAddress

/**
 * Where the shards of one generation of a layout lie, and what its members have from the generation before.
 *
 * @param inherited the shards that need not be built, since their owners have them
 * @param shipped those that another member has, and sends whole
 * @param fromSpares those of both kinds that are taken from the spares of the generation before
 * @param keptSpares the shards that their deputies have already
 * @param coverSources by shard, a member that has the covering queries' survivors there, if any has
 */
private[layout] final case class ShardPlacement(
    members: IndexedSeq[PeerAddress],
    holders: ShardHolders,
    inherited: BitSet,
    shipped: BitSet,
    fromSpares: BitSet,
    keptSpares: BitSet,
    coverSources: Array[Int]) {
  def assignment: ShardAssignment = holders.owners

  /** The same holders for another layout, none of whose shards is built yet. */
  def forAnotherLayout: ShardPlacement = ShardPlacement.empty(members, holders)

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
   * What a generation leaves to the next.
   *
   * @param spares the shards that their deputies have
   * @param trusted the executors whose shards may be kept
   */
  final case class Estate(placement: ShardPlacement, spares: BitSet, trusted: Set[String]) {

    /** By shard, whichever of the new members had a role for it, like the next three. */
    def owners(members: Seq[String]): Array[Int] = among(members, placement.assignment.owner)

    def deputies(members: Seq[String]): Array[Int] = among(members, placement.holders.deputy)

    def spareHolders(members: Seq[String]): Array[Int] =
      among(members, shard => if (spares.get(shard)) placement.holders.deputy(shard) else NOBODY)

    def holders(members: Seq[String]): Array[Int] = either(owners(members), spareHolders(members))

    /** Whether an owner is gone, and these executors have all the shards none the less. Nothing need then move. */
    def isMendedBySpares(members: Seq[String]): Boolean =
      owners(members).contains(NOBODY) && !holders(members).contains(NOBODY)

    private def among(members: Seq[String], role: Int => Int): Array[Int] = {
      val numbers = members.zipWithIndex.toMap.filter(member => trusted(member._1))
      Array.tabulate(placement.assignment.shards) { shard =>
        placement.members.lift(role(shard)).flatMap(member => numbers.get(member.executor)).getOrElse(NOBODY)
      }
    }
  }

  /**
   * For a layout of which no member has anything.
   *
   * @param racks by executor, for those that have one
   */
  def anew(members: IndexedSeq[PeerAddress], racks: Map[String, String], assignment: ShardAssignment): ShardPlacement =
    empty(members, holdersOf(members, racks, assignment, Array.fill(assignment.shards)(NOBODY)))

  /**
   * @param members no more than there are shards
   * @param speeds by member
   */
  def after(
      estate: Estate,
      members: IndexedSeq[PeerAddress],
      racks: Map[String, String],
      speeds: Seq[Double]): ShardPlacement = {
    val names = members.map(_.executor)
    val (owners, deputies) = (estate.owners(names), estate.deputies(names))
    val (spares, sources) = (estate.spareHolders(names), estate.holders(names))
    val assignment =
      if (estate.isMendedBySpares(names)) ShardAssignment.leaving(sources, speeds.toArray)
      else ShardAssignment.balanced(sources, speeds.toArray)
    val former = owners.indices.map { shard =>
      if (deputies(shard) == NOBODY || deputies(shard) == assignment.owner(shard)) owners(shard) else deputies(shard)
    }
    val holders = holdersOf(members, racks, assignment, former.toArray)
    def has(member: Int, shard: Int) = member != NOBODY && (member == owners(shard) || member == spares(shard))
    def those(isChosen: Int => Boolean) = {
      val chosen = new BitSet
      owners.indices.filter(isChosen).foreach(chosen.set)
      chosen
    }
    val inherited = those(shard => has(assignment.owner(shard), shard))
    ShardPlacement(
      members,
      holders,
      inherited,
      shipped = those(shard => sources(shard) != NOBODY && !inherited.get(shard)),
      fromSpares = those(shard =>
        spares(shard) != NOBODY && (owners(shard) == NOBODY || spares(shard) == assignment.owner(shard))),
      keptSpares = those(shard => !estate.spares.isEmpty && has(holders.deputy(shard), shard)),
      coverSources = either(owners, deputies)
    )
  }

  private def empty(members: IndexedSeq[PeerAddress], holders: ShardHolders): ShardPlacement = {
    val sources = Array.fill(holders.owners.shards)(NOBODY)
    ShardPlacement(members, holders, new BitSet, new BitSet, new BitSet, new BitSet, sources)
  }

  private def holdersOf(
      members: Seq[PeerAddress],
      racks: Map[String, String],
      assignment: ShardAssignment,
      formerDeputies: Array[Int]): ShardHolders = {
    val places = members.map(member => racks.get(member.executor).fold(member.host)("/" + _))
    ShardHolders.of(assignment, places.asJava, formerDeputies)
  }

  private def either(first: Array[Int], second: Array[Int]): Array[Int] =
    first.lazyZip(second).map((member, other) => if (member == NOBODY) other else member)
}
