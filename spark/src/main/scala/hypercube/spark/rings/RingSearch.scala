package hypercube.spark.rings

/**
 * A search for rings, and the plain SQL that carries it out: one block of inner joins for each length.
 *
 * Every field is a piece of SQL. The joins read a relation called [[RingSearch.Source]], as t1, t2, and so on.
 */
private[rings] final case class RingSearch(
    src: String,
    dst: String,
    lengths: Range,
    timing: Option[RingSearch.Timing],
    money: Option[RingSearch.Money]) {

  def sql: String = lengths.map(ringsOf).mkString("\nUNION ALL\n")

  private def ringsOf(length: Int): String = {
    val hops = (1 to length).map("t" + _)
    val conditions = closed(hops) ++ distinctAccounts(hops) ++ oneRotation(hops) ++
      timing.toSeq.flatMap(_.conditions(hops)) ++ money.toSeq.flatMap(_.conditions(hops))
    s"""SELECT $length AS length,
       |       array(${hops.map(hop => s"$hop.$src").mkString(", ")}) AS accounts,
       |       array(${hops.map(hop => s"struct($hop.*)").mkString(", ")}) AS hops
       |FROM ${hops.map(hop => s"${RingSearch.Source} $hop").mkString(", ")}
       |WHERE ${conditions.mkString(" AND ")}""".stripMargin
  }

  private def closed(hops: Seq[String]): Seq[String] =
    hops.zip(hops.tail :+ hops.head).map { case (hop, next) => s"$next.$src = $hop.$dst" }

  /** Neighbours are told apart within one row, which filters before the shuffle. */
  private def distinctAccounts(hops: Seq[String]): Seq[String] = {
    val apart = for (i <- hops.indices; j <- i + 2 until hops.size if j - i < hops.size - 1) yield (hops(i), hops(j))
    hops.map(hop => s"$hop.$src <> $hop.$dst") ++ apart.map { case (one, other) => s"$one.$src <> $other.$src" }
  }

  /**
   * Times that rise admit only one rotation, and so do amounts that fall somewhere. Among rotations that nothing else
   * tells apart, the one that starts at the least account stands for all.
   */
  private def oneRotation(hops: Seq[String]): Seq[String] = {
    val startsAtLeast = hops.tail.map(hop => s"${hops.head}.$src < $hop.$src")
    if (timing.exists(_.ordered)) Nil
    else money.fold(startsAtLeast)(money => Seq(s"(${money.fell(hops)} OR ${startsAtLeast.mkString(" AND ")})"))
  }
}

private[rings] object RingSearch {
  val Source = "ring_hops"

  /** Hops follow each other in time, or lie within a window of each other, or both. */
  final case class Timing(column: String, ordered: Boolean, window: Option[String]) {
    def conditions(hops: Seq[String]): Seq[String] = {
      val times = hops.map(hop => s"$hop.$column")
      val order = if (ordered) times.zip(times.tail).map { case (time, next) => s"$next > $time" }
      else Nil
      val spans = if (ordered) Seq((times.head, times.last)) else for (a <- times; b <- times if a != b) yield (a, b)
      order ++ window.toSeq.flatMap(window => spans.map { case (first, last) => s"$last <= $first + $window" })
    }
  }

  /** Each hop passes on what the one before it brought, less at most the tolerated fraction. */
  final case class Money(column: String, tolerance: String) {
    def conditions(hops: Seq[String]): Seq[String] = hops.zip(hops.tail).map { case (hop, next) =>
      s"$next.$column BETWEEN $hop.$column * (1 - $tolerance) AND $hop.$column"
    }

    def fell(hops: Seq[String]): String = s"${hops.last}.$column < ${hops.head}.$column"
  }
}
