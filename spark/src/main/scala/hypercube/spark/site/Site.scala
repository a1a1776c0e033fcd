package hypercube.spark.site

import java.util.concurrent.{ConcurrentHashMap, Executors, ThreadFactory}
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._

import hypercube.core.shuffle.Memory
import hypercube.core.tile.Rows
import org.apache.spark.SparkEnv
import org.apache.spark.sql.hypercube.{Post, ShuffleFiles, Storage}

/** All that the engine keeps on one executor. It comes into being with the first task that needs it. */
final class Site private (private val env: SparkEnv) {
  private[site] val storage = new Storage(env)
  private[site] val files = new ShuffleFiles(env)
  private[site] val serials = new AtomicLong
  private val passes = new AtomicInteger
  private val cache = new SplitCache(storage)
  private val rounds = new ConcurrentHashMap[Int, RoundSite]().asScala
  private val loader = Thread.currentThread.getContextClassLoader
  private[site] val cores = env.conf.getInt("spark.executor.cores", Runtime.getRuntime.availableProcessors)
  private val passThreads = ExecutionContext.fromExecutorService(Executors.newFixedThreadPool(cores, daemons("pass")))

  /** For what only waits, such as connecting. */
  private[site] val waitingThreads =
    ExecutionContext.fromExecutorService(Executors.newCachedThreadPool(daemons("fetch")))

  private val post = new Post.Executor(env, order => obey(Wire.read[Order](order)))

  private val managed = new Memory {
    override def tryReserve(bytes: Long): Boolean = storage.tryReserve(bytes)
    override def release(bytes: Long): Unit = storage.release(bytes)
  }

  /** Cells take storage memory, since their tasks share it. They leave some for the tasks' own sorts and aggregates. */
  private[site] val memory: Memory = managed.capped(Site.cellBytes(Storage.poolBytes(env)))

  private[site] val buffers = new Buffers(managed.capped(Storage.poolBytes(env) / 8), cores)

  /** Runs an errand over one split, in a task that can scan it. */
  def run(errand: Errand, split: Int, scan: Iterator[Rows]): Ran = {
    val reader = new ChunkReader(errand, round(errand.round), cache)
    val chunks = reader.cached(split).getOrElse(reader.scanned(split, scan))
    val result = errand.pass.run(errand, round(errand.round), Iterator(split -> chunks))
    Ran(env.executorId, Array(split), reader.isKept(split), Some(result))
  }

  /** Keeps a split of a table for all queries, and returns this executor's name and the split's rows. */
  def keep(family: Int, split: Int, scan: Iterator[Rows]): (String, Long) =
    (env.executorId, cache.through(family, split, scan).map(_.size.toLong).sum)

  /**
   * A pass holds up its query on every machine, and a join only on this one. So while there are passes for every
   * core, a join rests, though never for so long that it would seem to have stopped.
   */
  private[site] def giveWay(): Unit = {
    var rests = 0
    while (passes.get >= cores && rests < Site.MostRests) {
      Thread.sleep(Site.RestMillis)
      rests += 1
    }
  }

  private[site] def round(id: Int): RoundSite = rounds.getOrElseUpdate(id, new RoundSite(id, this))

  private[site] def ask[T](round: Int, request: Request): T =
    Wire.read[Any](post.ask(Wire.write((round, request)))) match {
      case Refusal(cause) => throw Wire.read[Throwable](cause)
      case answer => answer.asInstanceOf[T]
    }

  /** Rounds are looked up as their orders arrive, so that a pass which is still queued cannot outlive a drop. */
  private def obey(order: Order): Future[Array[Byte]] = order match {
    case Order.Run(id, errand, splits) =>
      passes.incrementAndGet()
      runCached(round(id), errand, splits).andThen(_ => passes.decrementAndGet())(ExecutionContext.parasitic)
    case Order.Evict(families) => Future { families.foreach(cache.evict); Array.emptyByteArray }(waitingThreads)
    case Order.Drop(id) =>
      val dropped = rounds.remove(id)
      Future { dropped.foreach(_.drop()); Array.emptyByteArray }(waitingThreads)
    case Order.MeasureDisk => Future(Wire.write(storage.freeSpace))(waitingThreads)
  }

  /** Rows that are already in memory need no task, whose launch would cost more than most passes do. */
  private def runCached(site: RoundSite, errandBytes: Array[Byte], splits: Array[Int]): Future[Array[Byte]] = {
    implicit val threads: ExecutionContext = passThreads
    Site
      .surely(Wire.read[Errand](errandBytes))
      .flatMap { errand =>
        val groups = splits.sorted.zipWithIndex.groupMap(_._2 % cores)(_._1).values.toSeq
        Future
          .traverse(groups) { group =>
            Site.surely {
              val reader = new ChunkReader(errand, site, cache)
              // Each split is looked up as its turn comes, since one that is in hand cannot be freed by eviction.
              val read = Array.newBuilder[Int]
              val found = group.iterator.flatMap(split => reader.cached(split).map(split -> _)).tapEach(read += _._1)
              val result = errand.underSettings(Option.when(found.hasNext)(errand.pass.run(errand, site, found)))
              (read.result(), result)
            }
          }
          .flatMap { parts =>
            Site.surely {
              val result = errand.pass.mergeAll(parts.flatMap(_._2))
              Wire.write(Ran(env.executorId, parts.flatMap(_._1).toArray, kept = true, result))
            }(ExecutionContext.parasitic)
          }(ExecutionContext.parasitic)
      }(ExecutionContext.parasitic)
  }

  private def daemons(name: String): ThreadFactory = { work =>
    val thread = new Thread(work, s"hypercube-$name")
    thread.setDaemon(true)
    thread.setContextClassLoader(loader)
    thread
  }

  private def close(): Unit = Seq(passThreads, waitingThreads).foreach(_.shutdownNow())
}

object Site {
  private val RestMillis = 4L
  private val MostRests = 10
  private var current: Option[Site] = None

  def here: Site = synchronized {
    if (!current.exists(_.env eq SparkEnv.get)) {
      current.foreach(_.close())
      current = Some(new Site(SparkEnv.get))
    }
    current.get
  }

  /** A future that also completes when memory runs out, so that the driver does not wait for it for ever. */
  private def surely[T](work: => T)(implicit threads: ExecutionContext): Future[T] = Future {
    try work
    catch { case fatal: Error => throw new IllegalStateException(fatal) }
  }

  /** How much of an executor's managed memory its cells may hold. */
  def cellBytes(poolBytes: Long): Long = poolBytes / 4 * 3
}
