package hypercube.spark.layout.reduction

import scala.jdk.CollectionConverters._

import hypercube.core.query.{Formula, InequalityBound, Measure}
import hypercube.core.reduce.AtomCopy
import hypercube.spark.layout.TableCopies
import hypercube.spark.logical.TableKey
import hypercube.spark.logical.scans.TableHop
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.types.DataType

/**
 * Two atoms meet in their copies by one key, and may share more variables than that key has. Their rows must then have the
 * same digest of those, which is stated as two bounds.
 */
private[reduction] object FurtherKeys {

  /** An atom at a link or a lookup. */
  final case class Side(hop: TableHop, rows: AtomCopy, copies: TableCopies) {
    private[FurtherKeys] def keyVariables: Seq[Int] = copies.keys(rows.copy).columns.flatMap(hop.variables.get)

    /** By variable. If it is in several columns, they are equal. */
    private[FurtherKeys] def columns: Map[Int, (Int, DataType)] =
      hop.variables.toSeq.sortBy(_._1._1).map(_.swap).toMap
  }

  /** The two must be of different hops. A null has a digest too, so the join may be null-safe. */
  def between(one: Side, other: Side): Seq[InequalityBound] = among(Seq(one, other)).toSeq.flatMap { digests =>
    val (low, high) =
      (new Measure("", one.rows.atom, digests(0), false), new Measure("", other.rows.atom, digests(1), false))
    Seq(new InequalityBound(low, high, 1, 0, 0), new InequalityBound(high, low, 1, 0, 0))
  }

  /** For each side, the digest of the further variables that all of them have. None if they have none. */
  def among(sides: Seq[Side]): Option[Seq[Formula.Digest]] = {
    val first = sides.head.columns
    val shared = first.keys.toSeq.sortBy(first(_)._1).diff(sides.head.keyVariables).filter { variable =>
      sides.forall(_.columns.get(variable).exists(column => haveSameForm(first(variable)._2, column._2)))
    }
    Option.when(shared.nonEmpty)(sides.map(side => digest(side, shared.map(side.columns))))
  }

  /** Whether equal values of the two types have the same word, or the same bytes. */
  private def haveSameForm(one: DataType, other: DataType): Boolean =
    Seq(one, other).forall(WordTypes.areIntegers) || one == other && TableKey.hasOneForm(one)

  private def digest(side: Side, columns: Seq[(Int, DataType)]): Formula.Digest = {
    def numbers(some: Seq[(Int, DataType)]) =
      java.util.List.copyOf(some.map(column => Int.box(side.copies.columnOf(column._1).get)).asJava)
    val (words, strings) = columns.partition(column => WordTypes.areExact(column._2))
    new Formula.Digest(numbers(words), numbers(strings), side.rows.copy)
  }
}
