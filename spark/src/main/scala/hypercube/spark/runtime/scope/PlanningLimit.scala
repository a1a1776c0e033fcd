package hypercube.spark.runtime.scope

import java.lang.management.ManagementFactory
import java.time.Duration
import java.util.Optional
import java.util.concurrent.{Callable, ConcurrentHashMap, Executors, TimeUnit}
import java.util.concurrent.atomic.AtomicLong
import java.util.function.BooleanSupplier

import scala.util.control.NonFatal

import com.google.common.util.concurrent.ThreadFactoryBuilder
import org.slf4j.LoggerFactory

/**
 * Bounds the processor time that one of the driver's threads spends on plans and expressions.
 *
 * Spark's rules and expressions never look at an interrupt, and a regular expression over constants can take years. So
 * such a thread is stopped by [[ThreadStopper]], and only while it is seen in code that works on nothing but its own plan or
 * values. There it is like the stack overflow that any deep plan can cause. Only the time that is seen there counts, so
 * neither a busy machine, nor loading classes, nor waiting for storage does. Where a thread has several limits, its time counts
 * only against the latest.
 */
final class PlanningLimit private (limit: Duration, isGivenUp: BooleanSupplier, onExceeded: Runnable)
    extends AutoCloseable {
  import PlanningLimit._

  private val thread = Thread.currentThread
  private val number = limitsMade.incrementAndGet()
  private var seenNanos = processorNanos(thread)
  private val unwatchedUntilNanos = seenNanos + Seq(limit.dividedBy(8), MostUnwatched).min.toNanos
  private var spentNanos = 0L
  private var wasGivenUp = false
  @volatile private var isExceeded = false
  @volatile private var turns = Option.empty[Turns]
  private var hasTurn = false

  /** From now on the limit is lower unless the thread gets one of these turns. */
  def takingTurns(among: Turns): PlanningLimit = {
    turns = Some(among)
    this
  }

  override def close(): Unit = {
    synchronized(watched.remove(this))
    // A stop that is on its way arrives when the thread returns from native code, which must not be any later.
    Thread.`yield`()
  }

  private def look(): Unit = synchronized {
    val before = seenNanos
    seenNanos = processorNanos(thread)
    if (!thread.isAlive) watched.remove(this)
    def isSuspect = seenNanos > unwatchedUntilNanos || thread.isInterrupted || isGivenUp.getAsBoolean
    if (watched.contains(this) && seenNanos - before > BusyNanos && isSuspect && mayBeStopped(thread)) {
      if (!watched.stream.anyMatch(other => other.thread == thread && other.number > number))
        spentNanos += seenNanos - before
      for (among <- turns if !isExceeded && !hasTurn && spentNanos > among.neededAfter.toNanos) takeTurn(among)
      if (!isExceeded && spentNanos > limit.toNanos) {
        isExceeded = true
        onExceeded.run()
      }
      // A thread that is given up has the time until the next look to notice that by itself.
      if (isExceeded || wasGivenUp) ThreadStopper.stopIf(thread)(mayBeStopped(thread))
      wasGivenUp = thread.isInterrupted || isGivenUp.getAsBoolean
    }
  }

  private def takeTurn(among: Turns): Unit = {
    val taken = watched.stream.filter(other => other.hasTurn && other.turns.exists(_.owner == among.owner)).count
    hasTurn = taken < among.count
    if (!hasTurn) {
      isExceeded = true
      among.onRefused.run()
    }
  }
}

object PlanningLimit {

  /** Only so many of an owner's threads may plan for long. Another is stopped, since it cannot be made to wait. */
  final case class Turns(owner: String, count: Int, neededAfter: Duration, onRefused: Runnable)

  /** For work on one query of a batch that all the others wait for, and that the query can do without. */
  val ForABatch: Duration = Duration.ofSeconds(4)

  private val PeriodMillis = 250L

  /** Reading a stack halts every thread for a moment, so that of a thread which has hardly run is not read. */
  private val BusyNanos = TimeUnit.MILLISECONDS.toNanos(PeriodMillis) / 20

  /** Nor is that of one which has only begun. Most queries are planned in this much processor time. */
  private val MostUnwatched = Duration.ofMillis(500)

  /** Code that touches only what its caller gives it. */
  private val Library =
    (raw"java\.(util\.regex|math|time|text)\..*|java\.lang\.(Abstract)?(String|Character|Math|Object|" +
      raw"Integer|Long|Double|System)[\w$$]*|java\.util\.[\w$$]+|scala\.(?!concurrent|collection\.concurrent|reflect).*|" +
      raw".*\$$\$$Lambda.*").r

  private val Planning = (raw"org\.apache\.spark\.(unsafe\.types|sql\.types|sql\.catalyst\.(expressions(?!\.codegen)|" +
    raw"trees|plans|planning|optimizer|analysis|parser|util))\..*|hypercube\.spark\.(logical|planner\.rules)\..*|" +
    raw"hypercube\.spark\.limits\.ValueSizes.*|org\.antlr\.v4\.runtime\..*").r

  /** These also write files and run jobs, so they count only where Spark's trees or rules have called them. */
  private val Features = raw"hypercube\.spark\.(fixes|functions|limits|rings|since|sweep)\..*".r

  private val RuleExecutor = raw"org\.apache\.spark\.sql\.catalyst\.rules\..*".r

  /** A class whose initialiser fails is lost until the process ends, and all parsers share the states that one adds. */
  private val Unstoppable = Set("<clinit>", "addDFAState", "addDFAEdge", "setPrecedenceStartState")

  private val limitsMade = new AtomicLong
  private val watched = ConcurrentHashMap.newKeySet[PlanningLimit]

  Executors
    .newSingleThreadScheduledExecutor(new ThreadFactoryBuilder().setDaemon(true).setNameFormat("planning-limit").build)
    .scheduleWithFixedDelay(() => watched.forEach(lookAt), PeriodMillis, PeriodMillis, TimeUnit.MILLISECONDS)

  /** A failure that reached the executor would end every limit. */
  private def lookAt(limit: PlanningLimit): Unit =
    try limit.look()
    catch {
      case failure @ (NonFatal(_) | _: OutOfMemoryError) =>
        LoggerFactory.getLogger(getClass).warn(s"Cannot limit the planning of ${limit.thread.getName}", failure)
    }

  /**
   * Watches this thread until the result is closed or the thread ends. It gets a `ThreadDeath` if it goes on planning
   * beyond the limit, after an interrupt, or once it is given up. Neither callback may wait.
   */
  def watch(limit: Duration, isGivenUp: BooleanSupplier, onExceeded: Runnable): PlanningLimit = {
    val watch = new PlanningLimit(limit, isGivenUp, onExceeded)
    watched.add(watch)
    watch
  }

  /** What the work gives, or nothing if it has been stopped at the limit. */
  def within[T](limit: Duration, work: Callable[T]): Optional[T] = {
    val own = watch(limit, () => false, () => ())
    try {
      try Optional.of(work.call())
      finally own.close()
    } catch {
      // Spark may have wrapped the error.
      case _: Throwable if own.isExceeded => Optional.empty
    } finally watched.remove(own)
  }

  private def processorNanos(thread: Thread): Long = ManagementFactory.getThreadMXBean.getThreadCpuTime(thread.getId)

  private def mayBeStopped(thread: Thread): Boolean = {
    val frames = thread.getStackTrace
    val callers = frames.to(LazyList).map(_.getClassName).filterNot(Library.matches)
    val isInAFeaturesRule = callers.headOption.exists(Features.matches) &&
      callers.find(!Features.matches(_)).exists(caller => Planning.matches(caller) || RuleExecutor.matches(caller))
    (callers.headOption.exists(Planning.matches) || isInAFeaturesRule) &&
    !frames.exists(frame => Unstoppable(frame.getMethodName))
  }
}
