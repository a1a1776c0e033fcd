package hypercube.spark.runtime

import scala.jdk.CollectionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.plan.OptimizerFeatures
import hypercube.core.tile.TileBlockHeader
import org.apache.spark.sql.internal.SQLConf

final case class HypercubeSetting(name: String, defaultValue: String, doc: String) {
  private[spark] def isOn(conf: SQLConf): Boolean = read(conf, "true or false")(_.toBooleanOption)

  /** None for 0, which leaves the choice to the engine. */
  private[spark] def count(conf: SQLConf, most: Long): Option[Long] =
    Some(read(conf, s"a whole number from 0 to $most")(_.toLongOption.filter(n => n >= 0 && n <= most))).filter(_ > 0)

  private[spark] def factor(conf: SQLConf, most: Long): Double =
    read(conf, s"a number from 1 to $most")(_.toDoubleOption.filter(n => n >= 1 && n <= most))

  private def read[T](conf: SQLConf, expected: String)(parse: String => Option[T]): T = {
    val text = conf.getConfString(name, defaultValue)
    parse(text.trim).getOrElse(throw new CodedException(ErrorCode.BAD_OPTION, s"$name must be $expected, not '$text'"))
  }
}

/** The engine's settings, all of which a session may change. */
object HypercubeSettings {
  private val MaxWorkers = 100000L
  private val MaxMagnify = 1000000L

  private def setting(name: String, default: Any, doc: String) =
    HypercubeSetting(s"spark.hypercube.$name", default.toString, doc)

  private val Enabled =
    setting("enabled", true, "Run each block of inner joins in one round. If false, Spark joins pair by pair.")
  private val Fixes =
    setting("fixes", true, "Mend Spark's own wrong answers, whether or not the joins are Spark's. False is for tests.")
  private val Workers =
    setting("workers", 0, "Lay the grid out for this many separate workers; 0 chooses for the cluster as it is.")
  private val Skew = setting("skew", true, "Balance keys by their weight, and split those too heavy for one bucket.")
  private val Fold = setting("fold", true, "Send a row to a cell once, however many atoms of a self-join use it there.")
  private val Bands =
    setting("bands", true, "Use bounds between tables, as on time or amount, as dimensions of the grid.")
  private val Prune =
    setting("prune", true, "Pass key filters along the join graph where they save more than they cost.")
  private val Reduce = setting(
    "reduce",
    true,
    "Lay a batch's tables out in the executors' memory, and thin each join's inputs by semi-joins over that layout.")
  // With this and two other changes, a query of a night cost 10 core-nanoseconds a transfer and not 45, in a night of
  // 2,000 and not 198; alone, it took a night of 200 from 54 s to 53. It is off because a query that stands alone has
  // nothing to share. `night` turns it on unless given --no-share; do so too for a batch of your own with many
  // similar queries. See "Covering queries" in journal/decisions/reduce-then-join.md, and journal/measurements/earlier-figures.md.
  private val Share =
    setting("share", false, "Let the similar queries of a batch start from one reduction that covers them all.")
  private val Vector =
    setting("vector", true, "Run the operators of joins and of nights on batches of columns, where they can be.")
  private val StayRows = setting(
    "stayRows",
    1000000,
    "An input of this many rows stays where it is if the rest of its block is small enough to copy, or lies by the same key in a layout; 0 means never."
  )
  private val YieldBytes = setting(
    "yieldBytes",
    16 << 20,
    "Outside a night, a query that reads a table of this size that is not the store's leaves to Spark the joins that cost less there; 0 means never."
  )
  private val Shards = setting("shards", 0, "The shards that a layout is cut into; 0 goes by the data and the cores.")
  private val LayoutMemory = setting(
    "layoutMemory",
    0,
    "The most bytes of an executor's heap that a layout may hold before it uses scratch files; 0 goes by its memory.")
  private val LayoutScratch = setting(
    "layoutScratch",
    0,
    "The bytes of each executor's scratch space that a layout is designed for; 0 takes a third of what is free.")
  private val CellMemory = setting(
    "cellMemory",
    0,
    "The bytes that one cell may hold before it works from disk; 0 goes by the executor's memory.")
  private val VectorMemory = setting(
    "vectorMemory",
    0,
    "The bytes that a task's vector operators may hold before they work from disk; 0 goes by the executor's memory.")
  private val PlanMemory = setting(
    "planMemory",
    0,
    "The bytes that one query's plan may be forecast to take on a gateway; 0 means a quarter of its heap.")
  private val BlockRows =
    setting("blockRows", 65536, "The most rows in a block of the shuffle, and in a batch of the join.")
  private val Slices = setting("slices", 0, "The slices that each cell is cut into; 0 goes by the work.")
  // It lets tests on small data reach every optimisation. It is off because it ignores their costs, and no gain in
  // speed was measured. Turn it on only in tests, as the fuzzer of journal/checks/fuzzing.md does. It has no entry of its
  // own.
  private val Eager =
    setting("eager", false, "For tests: reduce, fold, band, prune and split wherever possible, whatever it costs.")

  // It shows on small data the routes and the numbers of tasks of a large cluster. It is off because those cost small
  // data far more than they save. Turn it on only in tests and benchmarks. See journal/decisions/cluster-model.md.
  private val Magnify = setting(
    "magnify",
    1,
    "For tests and benchmarks: choose routes and size stages as if tables had so many times their rows, on as many machines as that needs."
  )

  def all(): java.util.List[HypercubeSetting] =
    Seq(
      Enabled,
      Fixes,
      Workers,
      Skew,
      Fold,
      Bands,
      Prune,
      Reduce,
      Share,
      Vector,
      StayRows,
      YieldBytes,
      Shards,
      LayoutMemory,
      LayoutScratch,
      CellMemory,
      VectorMemory,
      PlanMemory,
      BlockRows,
      Slices,
      Eager,
      Magnify
    ).asJava

  /** Refuses a value before it is set. Afterwards even the statement that would mend it could not be planned. */
  private[spark] def check(name: String, value: String): Unit = if (name.startsWith("spark.hypercube.")) {
    val trial = new SQLConf
    trial.setConfString(name, value)
    Seq[SQLConf => Any](isEnabled, areFixesEnabled, areVectorsEnabled, yieldBytes, vectorMemory, planMemory, tuning)
      .foreach(read => read(trial))
  }

  private[spark] def isEnabled(conf: SQLConf): Boolean = Enabled.isOn(conf)

  /** Has this thread plan with Spark's own joins. */
  private[spark] def disabled[T](conf: SQLConf)(planning: => T): T = {
    val own = conf.clone()
    own.setConfString(Enabled.name, "false")
    SQLConf.withExistingConf(own)(planning)
  }

  def areFixesEnabled(conf: SQLConf): Boolean = Fixes.isOn(conf)

  /** Whether joins over survivors may run where those lie. A setting that asks for a certain grid gets it. */
  private[spark] def mayProbe(conf: SQLConf): Boolean = {
    val own = tuning(conf)
    areVectorsEnabled(conf) && own.workers.isEmpty && own.slices.isEmpty && own.stayRows.isDefined
  }

  /** A setting that asks for a certain grid gets it. */
  private[spark] def yieldBytes(conf: SQLConf): Option[Long] =
    YieldBytes.count(conf, Long.MaxValue).filter(_ => Workers.count(conf, MaxWorkers).isEmpty && !Eager.isOn(conf))

  private[spark] def isEager(conf: SQLConf): Boolean = Eager.isOn(conf)

  private[spark] def areVectorsEnabled(conf: SQLConf): Boolean = Vector.isOn(conf)

  def vectorMemory(conf: SQLConf): Option[Long] = VectorMemory.count(conf, Long.MaxValue)

  private[spark] def planMemory(conf: SQLConf): Option[Long] = PlanMemory.count(conf, Long.MaxValue)

  private[spark] def magnify(conf: SQLConf): Magnification = Magnification(Magnify.factor(conf, MaxMagnify))

  private[spark] def tuning(conf: SQLConf): HypercubeConf = HypercubeConf(
    Workers.count(conf, MaxWorkers).map(_.toInt),
    new OptimizerFeatures(Skew.isOn(conf), Fold.isOn(conf), Bands.isOn(conf), Eager.isOn(conf)),
    Prune.isOn(conf),
    Reduce.isOn(conf),
    Share.isOn(conf),
    StayRows.count(conf, Long.MaxValue),
    Shards.count(conf, MaxWorkers).map(_.toInt),
    LayoutMemory.count(conf, Long.MaxValue),
    LayoutScratch.count(conf, Long.MaxValue),
    CellMemory.count(conf, Long.MaxValue),
    BlockRows.count(conf, TileBlockHeader.MAX_ROWS.toLong).fold(BlockRows.defaultValue.toInt)(_.toInt),
    Slices.count(conf, 256).map(_.toInt),
    magnify(conf)
  )
}
