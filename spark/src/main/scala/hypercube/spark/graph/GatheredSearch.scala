package hypercube.spark.graph

import java.util.BitSet

import scala.annotation.tailrec

import hypercube.spark.graph.Gathering.Size
import org.apache.spark.broadcast.Broadcast

/**
 * The first rounds of a search, in which the transfers stay where they were read. The driver makes each level, and copies it
 * to the executors. Their tasks send back only the hops that make a new visit. It stops at the first round that [[Gathering]]
 * cannot afford, and its levels are the same as shuffles would have made.
 */
private[graph] final class GatheredSearch(rounds: Rounds, gathering: Gathering, search: Search) {
  import GatheredSearch._

  private val targets = search.targets.value

  def run(): Outcome = {
    val (starts, shape) = (search.starts, search.shape)
    val progress = SearchProgress.atFirst(starts.value, targets, search.maxLength)
    val first = Outcome(Vector(Level.ofStarts(starts.value, shape, _, _)), progress, answers = 0)
    if (progress.goesOn) extended(first, Vector(first.levels.head(0, 1)), hopsToTargets) else first
  }

  /** @param levels those of `sofar`, as the driver has them */
  @tailrec private def extended(sofar: Outcome, levels: Vector[Level], lastHops: Option[Seq[Hops]]): Outcome = {
    val next = for {
      level <- lastHops.flatMap(lastLevel(sofar.progress, levels, _)).orElse(nextLevel(sofar, levels))
      copy <- gathering.toExecutors(level, Gathering.sizeOf(level.visits), isKept = true)
    } yield {
      val progress = sofar.progress.after(Seq(SearchProgress.stepOf(level, targets)))
      level -> Outcome(sofar.levels :+ partsOf(copy), progress, sofar.answers + level.found(targets).size)
    }
    next match {
      case Some((level, longer)) if longer.progress.goesOn => extended(longer, levels :+ level, lastHops)
      case _ => next.fold(sofar)(_._2)
    }
  }

  /** All that reach a target, if they are few even for all starts together, and if no other visit can be an answer. */
  private def hopsToTargets: Option[Seq[Hops]] =
    Option.when(targets.nonEmpty && search.maxFanout.isEmpty)(search.targets).flatMap { wanted =>
      gathering.shared(() => new AccountFilter(wanted.value.get)) { filter =>
        val bytes = gathering.mostBytes / 8 / search.starts.value.size
        gathering.fromTasks(bytes)(reaching(filter.value.value, _))(Gathering.sizeOf)
      }
    }

  /** The last level is the largest, and only its visits to targets matter. Those take no round. */
  private def lastLevel(progress: SearchProgress, levels: Seq[Level], lastHops: Seq[Hops]): Option[Level] = {
    val taken = new Frontier(levels.last, progress.endedStarts).follow(lastHops.iterator)
    Some(Level.after(levels, taken, _ => ()))
      .filter(level => progress.after(Seq(SearchProgress.stepOf(level, targets))).isComplete)
  }

  private def nextLevel(sofar: Outcome, levels: Seq[Level]): Option[Level] = {
    rounds.begin()
    val (copies, ended) = (sofar.levels, sofar.progress.endedStarts)
    for {
      arriving <- gathering.shared(() => new Round(copies.map(_(0, 1)), ended)) { round =>
        gathering.fromTasks(gathering.mostBytes)(round.value.value.newHopsIn(_))(Gathering.sizeOf)
      }
      level = Level.after(levels, arriving.iterator, _ => ())
      hubs <- search.maxFanout.fold(Option(new BitSet))(hubsAmong(level.visits.to, _))
    } yield level.withHubs(hubs)
  }

  private def hubsAmong(accounts: Accounts, limit: Long): Option[BitSet] = {
    val index = new AccountIndex(accounts.isText).addAll(accounts)
    val size = Size(index.size.toLong, index.accounts.heapBytes)
    gathering.toExecutors(index.accounts, size, isKept = false).flatMap { copy =>
      val counted =
        try
          gathering.shared(() => new AccountFilter(new AccountIndex(copy.value.isText).addAll(copy.value))) { filter =>
            gathering.fromTasks(gathering.mostBytes)(own => Iterator(Fanouts.among(filter.value.value, own))) { part =>
              Size(part.accounts.length.toLong, 12L * part.accounts.length)
            }
          }
        finally copy.destroy()
      counted.map(Fanouts.hubsAmong(accounts, index, _, limit))
    }
  }
}

private[graph] object GatheredSearch {

  /** Gives a task a level's part for one of so many partitions. */
  type LevelParts = (Int, Int) => Level

  /** @param levels one for each length from 0 */
  final case class Outcome(levels: Vector[LevelParts], progress: SearchProgress, answers: Long)

  private def partsOf(copy: Broadcast[Level]): LevelParts = copy.value.partOf(_, _)

  private final class Round(levels: Seq[Level], endedStarts: BitSet) {
    private val (frontier, earlier) = (new Frontier(levels.last, endedStarts), new EarlierVisits(levels))

    def newHopsIn(transfers: Iterator[Hops]): Iterator[Hops] =
      frontier.follow(transfers).map(earlier.newAmong)
  }

  private def reaching(targets: AccountFilter, transfers: Iterator[Hops]): Iterator[Hops] = {
    val matches = new targets.Matches
    transfers.map { chunk =>
      val found = new Hops(chunk.shape)
      matches.findIn(chunk.to)
      found.addAll(chunk, matches.rows, matches.size)
      found.trimmed
    }
  }
}
