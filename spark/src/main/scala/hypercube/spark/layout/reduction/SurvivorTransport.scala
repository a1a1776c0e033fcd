package hypercube.spark.layout.reduction

import java.util.concurrent.CompletableFuture

import hypercube.core.exchange.ByteWriter
import hypercube.core.tile.TileBlockWriter
import hypercube.spark.layout.{SurvivorLocation, SurvivorSet}
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime, MessageSerializer, PeerAnswer, PeerRequest}
import org.apache.spark.sql.hypercube.PeerAddress

/** @param packed arrays of blocks whose tile is their shard */
private[reduction] final case class FetchedSurvivors(packed: Array[Array[Byte]], networkBytes: Long)

/**
 * Moves survivors from a layout's members to this executor. Among many members, a relay in its row of the grid gathers
 * those of each column. If a relay fails, the owners are asked directly, and if an owner cannot be reached, the driver is.
 * An answer arrives whole or not at all, so no reader gets a row twice.
 */
private[spark] final class SurvivorTransport(runtime: ExecutorRuntime) {
  private def peers = runtime.peers

  /** The shards, by the member that is to be asked for them. A reader that is no member borrows a member's row. */
  def route(location: SurvivorLocation, shards: Seq[Int]): Map[PeerAddress, Seq[Int]] = {
    val members = location.members.toIndexedSeq
    val grid = peers.grid(members.size)
    val own = members.indexWhere(peers.isHere)
    val reader = if (own >= 0) own else Math.floorMod(runtime.files.here.executor.hashCode, members.size)
    shards.groupBy(shard => members(grid.nextHop(reader, location.assignment.owner(shard))))
  }

  def fetch(member: PeerAddress, location: SurvivorLocation, shards: Array[Int]): CompletableFuture[FetchedSurvivors] =
    if (shards.forall(location.ownerOf(_) == member)) fromOwners(location, shards)
    else {
      peers
        .ask(member, PeerRequest.GatherSurvivors(location.survivors, shards))
        .thenApply[FetchedSurvivors] { answer =>
          val gathered = MessageSerializer.read[FetchedSurvivors](answer.bytes)
          gathered.copy(networkBytes = gathered.networkBytes + answer.networkBytes)
        }
        .exceptionallyComposeAsync(_ => fromOwners(location, shards), runtime.waitingThreads)
    }

  /** Serves as a relay. It fails if this member has yet to learn where the survivors are. */
  def gather(set: SurvivorSet, shards: Array[Int]): CompletableFuture[Array[Byte]] =
    fromOwners(runtime.layouts.locate(set).get, shards)
      .thenApply(MessageSerializer.write(_))

  /** Serves as the shards' owner. */
  def pack(set: SurvivorSet, shards: Array[Int]): Array[Byte] = {
    val (writer, blocks, columns) = (new TileBlockWriter, new ByteWriter, set.columns.indices.toArray)
    for (shard <- shards; rows <- runtime.layouts.member(set.generation).survivors(set, shard)) {
      blocks.append(writer.write(shard, rows, columns, Array.range(0, rows.size), new Array(rows.size), 0, rows.size))
    }
    blocks.toArray
  }

  /** This executor comes last, since its shards are packed on this thread. */
  private def fromOwners(location: SurvivorLocation, shards: Array[Int]): CompletableFuture[FetchedSurvivors] = {
    val replies = shards.groupBy(location.ownerOf).toSeq.sortBy { case (owner, _) => peers.isHere(owner) }.map {
      case (owner, own) =>
        fromOwner(owner, location.survivors, own).exceptionallyCompose { cause =>
          CompletableFuture.failedFuture[PeerAnswer](new SurvivorTransport.OwnerFailedException(owner, cause))
        }
    }
    CompletableFuture.allOf(replies: _*).thenApply { _ =>
      val answers = replies.map(_.join())
      FetchedSurvivors(answers.map(_.bytes).toArray, answers.map(_.networkBytes).sum)
    }
  }

  /** The fault may well be at this end, where Spark goes on starting tasks, and then no new layout would help. */
  private def fromOwner(owner: PeerAddress, set: SurvivorSet, shards: Array[Int]): CompletableFuture[PeerAnswer] =
    if (peers.isHere(owner)) CompletableFuture.completedFuture(()).thenApply(_ => PeerAnswer(pack(set, shards), 0))
    else {
      peers
        .ask(owner, PeerRequest.PackSurvivors(set, shards))
        .exceptionallyAsync(_ => fromDriver(owner, set, shards), runtime.waitingThreads)
    }

  /** One shard at a time, so that the driver holds little. */
  private def fromDriver(owner: PeerAddress, set: SurvivorSet, shards: Array[Int]): PeerAnswer = {
    val bytes =
      shards.flatMap(shard =>
        runtime.ask[Array[Byte]](set.generation, DriverRequest.RelaySurvivors(set, shard, owner.executor)))
    PeerAnswer(bytes, 2L * bytes.length)
  }
}

private[spark] object SurvivorTransport {

  /** Names the member at fault, which need not be the one that was asked. */
  final class OwnerFailedException(val owner: PeerAddress, cause: Throwable) extends RuntimeException(cause)
}
