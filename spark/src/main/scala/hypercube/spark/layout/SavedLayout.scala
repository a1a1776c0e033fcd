package hypercube.spark.layout

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try

import hypercube.core.layout.{LayoutSpec, ShardAssignment, ShardFolder}
import hypercube.spark.runtime.{DriverRuntime, ExecutorCommand, MessageSerializer}

/**
 * Tables of one number of shards and one set of heavy keys, which earlier executors have left in files on the machines of the
 * present ones. Any of those files may yet prove to be gone or damaged.
 *
 * @param holdings by executor and by the name of a table
 */
private[layout] final class SavedLayout private (
    tables: Seq[SavedTable],
    holdings: Map[String, Map[String, ShardFolder.Holding]])
    extends EarlierLayout {
  override val spec: LayoutSpec = new LayoutSpec(tables.head.shards, java.util.List.of(), tables.head.heavyKeys.toArray)

  override def hasPrivateKeys: Boolean = false

  override def tableFor(wish: TableCopies): Option[LaidOutTable] = None

  override protected def outlines: Seq[TableOutline] = tables.map(_.outline)

  /** By their numbers in the definition, the tables that it begins from. */
  def tablesFor(definition: LayoutDefinition): Map[Int, SavedTable] = (for {
    (table, number) <- definition.tables.zipWithIndex if definition.isCutLike(spec)
    saved <- tables.find(own => table.beginsFrom(own.outline))
  } yield number -> saved).toMap

  /** Those of these executors that are to be members. If some have all the shards, the others wait for a review. */
  def membersAmong(executors: Seq[String]): Seq[String] = {
    val holders = holdersAmong(executors)
    if (holders.contains(ShardAssignment.NOBODY)) executors else holders.distinct.sorted.toSeq.map(executors)
  }

  /** It leaves every shard where it is, if none is missing. */
  def assignment(members: Seq[String], speeds: Seq[Double]): ShardAssignment =
    ShardAssignment.leaving(holdersAmong(members), speeds.toArray)

  /** By shard, the executor that has most of its rows, or of those the one that has been given fewest shards. */
  private def holdersAmong(executors: Seq[String]): Array[Int] = {
    val rows = Array.fill(spec.shards)(Map.empty[Int, Long])
    for {
      table <- tables
      weight = table.outline.rows + 1
      (executor, member) <- executors.zipWithIndex
      holding <- holdings.get(executor).flatMap(_.get(table.name))
      shard <- holding.shards.stream.toArray if shard < spec.shards
    } rows(shard) = rows(shard).updated(member, rows(shard).getOrElse(member, 0L) + weight)
    val counts = new Array[Int](executors.size)
    rows.map { offers =>
      val best = offers.keys.minByOption(member => (-offers(member), counts(member), member))
      best.foreach(counts(_) += 1)
      best.getOrElse(ShardAssignment.NOBODY)
    }
  }
}

private[layout] object SavedLayout {
  private val Patience = 3.seconds
  private val NoGeneration = -1

  /** Asks the executors for what would spare most rows of a layout for these wishes. One that is silent has nothing. */
  def find(runtime: DriverRuntime, wanted: Seq[TableCopies]): Option[SavedLayout] =
    Option.when(wanted.exists(wish => TableFiles.of(wish.table).exists(_.isPublic)))(saved(runtime)).flatMap {
      _.map(own => own -> own.rowsSparedFor(wanted)).filter(_._2 > 0).maxByOption(_._2).map(_._1)
    }

  private def saved(runtime: DriverRuntime): Seq[SavedLayout] = {
    def command(own: LayoutCommand) = ExecutorCommand.ForLayout(NoGeneration, own)
    val holdings = answers[String, java.util.Map[String, ShardFolder.Holding]](
      runtime.askSame(command(LayoutCommand.ListSaved), runtime.greetExecutors().keySet))
      .transform((_, own) => own.asScala.toMap)
    val describers = holdings.toSeq.flatMap { case (executor, own) =>
      own.collect { case (name, holding) if holding.isDescribed => name -> executor }
    }
    val asked = describers.map { case (name, executor) =>
      (name, executor) -> runtime.ask(executor, command(LayoutCommand.ReadSaved(name)))
    }
    val tables = answers[(String, String), Option[Array[Byte]]](asked.toMap).toSeq.flatMap { case ((name, _), bytes) =>
      bytes.flatMap(SavedTable.read).filter(_.name == name)
    }
    def heldShards(table: SavedTable) = holdings.values.flatMap(_.get(table.name)).map(_.shards.cardinality).sum
    // A machine that was away may have an older version, of which the others have nothing left.
    val usable = tables.distinctBy(_.name).filter(table => 2 * heldShards(table) >= table.shards)
    usable
      .sortBy(-heldShards(_))
      .groupBy(own => own.shards -> own.heavyKeys)
      .values
      .map(new SavedLayout(_, holdings))
      .toSeq
  }

  private def answers[K, T](replies: Map[K, Future[Array[Byte]]]): Map[K, T] = {
    val deadline = Patience.fromNow
    for {
      (key, reply) <- replies
      bytes <- Try(Await.result(reply, deadline.timeLeft)).toOption
      answer <- MessageSerializer.read[Either[LayoutFailure, T]](bytes).toOption
    } yield key -> answer
  }
}
