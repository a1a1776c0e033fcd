package hypercube.spark.layout

import java.util.BitSet

import hypercube.core.layout.{FactColumn, KeySelection, LayoutSpec, LocalLayout, ShardAssignment, ShardHolders}
import hypercube.core.reduce.{ReductionPlacement, ReductionPlan}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.hypercube.PeerAddress

/** What the driver asks of a member of a layout. The answer is a `Right` with the result, or a `Left` with a [[LayoutFailure]]. */
sealed trait LayoutCommand extends Serializable

object LayoutCommand {

  /** Answered with the executor's [[PeerAddress]] and the number of its cores. */
  case object Listen extends LayoutCommand

  /**
   * Makes the executor a member. Every member must have answered before any is told to build.
   *
   * @param heapBytes the most of its heap that the layout may hold
   * @param predecessor the generation that it inherits from, unless this executor has nothing of that
   */
  final case class Open(
      self: Int,
      members: Seq[PeerAddress],
      holders: ShardHolders,
      heapBytes: Long,
      predecessor: Option[Int])
      extends LayoutCommand

  /** Goes to every member. Answered once it has heard from all the others, so that one that is cut off costs no rows. */
  case object TryLinks extends LayoutCommand

  /**
   * Goes to every member before it builds. It takes tables from a generation of another layout, which may then be closed.
   *
   * @param tables by their numbers in this layout, those in the other
   */
  final case class Carry(donor: Int, tables: Map[Int, Int]) extends LayoutCommand

  /**
   * The same from the member's folder. Answered, for each table, with the shards that it could not read and the others' rows.
   *
   * @param names by their numbers in this layout
   */
  final case class Attach(spec: LayoutSpec, names: Map[Int, String]) extends LayoutCommand

  /**
   * Goes to every member, which writes these tables to its folder in the background, and deletes all others there.
   *
   * @param descriptions serialised [[SavedTable]]s, for a few of the members
   */
  final case class Save(names: Map[Int, String], descriptions: Map[Int, Array[Byte]]) extends LayoutCommand

  /** Goes to the executors that are no members, which delete all but these tables from their folders. */
  final case class KeepSaved(names: Set[String]) extends LayoutCommand

  /** Answered with the holdings of the executor's folder. Like the next, it is for no generation in particular. */
  case object ListSaved extends LayoutCommand

  /** Answered with the table's description, if that can be read. */
  final case class ReadSaved(name: String) extends LayoutCommand

  /**
   * Answered with a [[BuiltLayout]].
   *
   * @param starts for those of the carried or attached tables that are of use
   * @param inherited the shards that their owners have from the predecessor
   * @param shipped those that other members have from it
   * @param fromSpares those of both kinds that are taken from its spares
   * @param keptSpares the shards that their deputies have from it
   * @param waves in how many parts each copy is built
   * @param isInBackground whether queries on other layouts are meant to go on meanwhile
   */
  final case class Build(
      spec: LayoutSpec,
      tables: Seq[TableScan],
      starts: Map[Int, TableStart],
      inherited: BitSet,
      shipped: BitSet,
      fromSpares: BitSet,
      keptSpares: BitSet,
      workingBytes: Long,
      settings: SessionSettings,
      waves: Int,
      isInBackground: Boolean)
      extends LayoutCommand

  /**
   * Goes to every member, which takes over the survivors of these covering queries from the predecessor. Answered with
   * those of which nothing is missing, and the bytes that the member has sent.
   *
   * @param id names its steps in the exchange, and is taken from the reductions' numbers
   * @param sources by shard, a member that has them
   */
  final case class InheritCovers(id: Long, reductions: Array[Long], sources: Array[Int]) extends LayoutCommand

  /** Answered with the member's `MemberLoad`. */
  case object Load extends LayoutCommand

  /** Goes to every member, and says which shards had best be with their deputies. */
  final case class Advise(atDeputies: BitSet) extends LayoutCommand

  /**
   * Goes to every member, which sends its shards to their deputies. Answered with the digests of all that it is the deputy of, and
   * the bytes that it has sent. Those are held as a table is, until they are dropped.
   *
   * @param present the shards that their deputies have already
   */
  final case class SendSpares(id: Int, present: BitSet) extends LayoutCommand

  /** Goes to every member, which keeps those shards beyond their dropping. Answered with all that it holds on the heap. */
  final case class KeepSpares(id: Int) extends LayoutCommand

  /** Says that a large layout will soon be built. It is for no generation in particular. */
  case object WarmUp extends LayoutCommand

  /** Goes to the first member. Answered with how many reductions wait for memory for bitmaps, and for masks. */
  case object CountWaiting extends LayoutCommand

  /** Goes to every member, and lays out one more table for a query. Answered with a [[BuiltLayout]] of that alone. */
  final case class AddTable(id: Int, table: LayoutSpec.Table, scan: TableScan, atDeputies: BitSet) extends LayoutCommand

  /**
   * Goes to every member, which computes one more column. Answered with a `MadeFact`, and all that it holds on the heap.
   *
   * @param id names its steps in the exchange, and is taken from the reductions' numbers
   */
  final case class MakeFact(id: Long, definition: FactColumn.Definition, isForSpares: Boolean) extends LayoutCommand

  /** Goes to every member. It also stops a table that is still being laid out. */
  final case class DropTable(id: Int) extends LayoutCommand

  /**
   * Goes to one member, which tells the others. Answered with the reduction's result, and the shards that it left with their deputies.
   *
   * @param addedTables those that the plan numbers on from the layout's own
   * @param placement if it has none, that member chooses one
   */
  final case class Reduce(id: Long, plan: ReductionPlan, addedTables: Seq[Int], placement: Option[ReductionPlacement])
      extends LayoutCommand

  /** Goes to the member that was told to reduce, which tells the others. */
  final case class Release(id: Long, reason: String) extends LayoutCommand

  /** Goes the same way, once for a reduction at most. Answered with the sizes of its survivors' strings. */
  final case class Measure(id: Long, atoms: Array[Int], columns: Array[Array[Int]]) extends LayoutCommand

  /**
   * Goes the same way. Answered with the survivors in each bucket of each key, and the bytes that adding them up has sent.
   *
   * @param trip counts these for the reduction, from 1
   */
  final case class CountKeys(id: Long, trip: Int, keys: Seq[CountedKey]) extends LayoutCommand

  /** Goes to every member. Answered with the `CopyDegrees` of its shards. */
  final case class Degrees(table: Int, copy: Int) extends LayoutCommand

  /** Answered with the blocks of one shard's survivors. */
  final case class Pack(survivors: SurvivorSet, shard: Int) extends LayoutCommand

  /** Ends all the member's work, but keeps what a later generation can inherit. */
  case object Halt extends LayoutCommand

  case object Close extends LayoutCommand
}

/**
 * A key by whose buckets an atom's survivors are to be counted.
 *
 * @param columns the layout's, which the word is bound to
 */
final case class CountedKey(atom: Int, columns: Array[Int], word: Expression, buckets: Int)

/**
 * One member's part in reading a table for a layout.
 *
 * @param rdd the serialised scan
 * @param splits the member's, each with its serialised partition
 * @param keys by copy
 */
final case class TableScan(rdd: Array[Byte], splits: Map[Int, Array[Byte]], keys: Seq[Expression])

/**
 * How the members begin from their earlier shards of a table.
 *
 * @param fileNumbers as in a [[TableMerge]], if they are of another version
 * @param missing the shards that their owners lack
 */
final case class TableStart(fileNumbers: Option[Array[Int]], missing: BitSet)

/**
 * @param samples by table, blocks of a few of its rows
 * @param checksums by table, the member's part of a sum
 * @param heapBytes the part of its bytes that is not in files
 */
final case class BuiltLayout(
    tables: Seq[LocalLayout.TableSummary],
    samples: Seq[Seq[Array[Byte]]],
    digests: Seq[LocalLayout.ShardDigest],
    checksums: Seq[Long],
    bytes: Long,
    heapBytes: Long,
    networkBytes: Long)

/**
 * @param isLayoutLost whether the layout has failed, and not just the command
 * @param cutOff as in [[DriverRequest.LayoutBroken]], since either may reach the driver first
 */
final case class LayoutFailure(reason: String, isLayoutLost: Boolean, cutOff: Seq[String])

/**
 * An atom's survivors, as one building of a layout has them.
 *
 * @param columns the layout's columns that are wanted
 */
final case class SurvivorSet(
    generation: Int,
    reduction: Long,
    atom: Int,
    columns: Array[Int],
    keys: KeySelection = KeySelection.ALL)

/** Which executors hold the survivors. */
final case class SurvivorLocation(survivors: SurvivorSet, members: Seq[PeerAddress], assignment: ShardAssignment) {
  def ownerOf(shard: Int): PeerAddress = members(assignment.owner(shard))
}
