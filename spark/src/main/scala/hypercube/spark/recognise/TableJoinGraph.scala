package hypercube.spark.recognise

import scala.jdk.CollectionConverters._

import hypercube.core.query.{InequalityBound, Measure}
import hypercube.spark.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, JoinHint, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * An atom whose rows come from a table, one by one.
 *
 * @param between what Spark computes from the table's rows to give the atom's, if the block's own filters are not all
 */
final case class TableAtom(read: TableRead, between: Option[LogicalPlan])

/**
 * The right side of a semi, anti or outer join, whose rows matter only if an atom has their key.
 *
 * @param keys pairs of equal columns: the atom's, and the right side's
 */
final case class KeyLookup(atom: Int, keys: Seq[(TableKey, TableKey)], read: TableRead)

/**
 * A block of inner joins in terms of the tables below it, which is all that a reduction needs to know.
 *
 * @param block the same join, with a source of its own for each of `atoms`
 * @param atoms those of the block that read a table
 * @param variables for each, its parts; and for each part, the column of each atom that has a plain one there
 * @param bounds whose measures are numbered as their table's columns are, or below 0 if they are not among those
 */
final class TableJoinGraph private (val block: MultiJoin, val atoms: Map[Int, TableAtom], paths: Map[Int, RowPath]) {

  val variables: Seq[Seq[Map[Int, TableKey]]] = block.query.variables.asScala.indices.map { variable =>
    val parts = for {
      atom <- atoms.keys.toSeq if block.query.atom(atom).holds(variable)
      (value, part) <- TableJoinGraph.partsOf(valueOf(atom, block.query.atom(atom).column(variable))).zipWithIndex
    } yield part -> keyOf(atom, value).map(atom -> _)
    parts.groupMap(_._1)(_._2).toSeq.sortBy(_._1).map(_._2.flatten.toMap)
  }

  val bounds: Seq[InequalityBound] =
    block.query.bounds.asScala.toSeq.map(bound => bound.between(overTable(bound.low), overTable(bound.high)))

  /** Those that lie between a table and its atom. */
  val innerLookups: Seq[KeyLookup] = for {
    (atom, path) <- paths.toSeq.sortBy(_._1) if atoms.contains(atom)
    (join, _) <- path.joins
    lookup <- lookupBelow(atom, join)
  } yield lookup

  /** @param join one of those between the atom and its table */
  def lookupBelow(atom: Int, join: Join): Option[KeyLookup] = {
    val columns = RowPath.of(join.left).columns
    TableJoinGraph.lookup(join, left => columns.get(left.exprId).flatMap(tableKey(atom, _)).map(atom -> _))
  }

  /** @param join one whose left side has a [[RowPath]] from the block */
  def lookupAbove(cube: CubeJoin, join: Join): Option[KeyLookup] = {
    val columns = RowPath.of(join.left).columns
    TableJoinGraph.lookup(
      join,
      left =>
        for {
          output <- columns.get(left.exprId) if cube.totals.isEmpty
          field = block.tuples.fields(block.tuples.output(cube.output.indexWhere(_.exprId == output.exprId)).ordinal)
          if atoms.contains(field.atom)
          key <- keyOf(field.atom, valueOf(field.atom, field.column))
        } yield field.atom -> key
    )
  }

  /** Whether the block's own filters and computed columns are sure to raise no error on the rows that a reduction keeps. */
  def cannotFail: Boolean = atoms.forall { case (atom, TableAtom(read, between)) =>
    val selection = sourceOf(atom).selection
    val untested = selection.filters(atom).residual.toSeq.flatMap(FlattenedJoins.conjuncts).filterNot { test =>
      TableRead.rebound(test, ordinalOf(atom, _)).exists(read.predicates.contains)
    }
    val tested =
      (test: Expression) => paths(atom).filters.exists(PlanEquivalence.holds(_, test)) && TableRead.isQuick(test)
    val computedBySpark = between.toSeq.flatMap(_.flatMap(_.expressions)).flatMap(FlattenedJoins.conjuncts)
    (untested ++ selection.columns.flatMap(column => TableJoinGraph.partsOf(column.value)) ++
      computedBySpark.filterNot(tested)).forall(FlattenedJoins.cannotFail)
  }

  private def sourceOf(atom: Int): JoinSource = block.sources(block.query.atom(atom).source)

  private def valueOf(atom: Int, column: Int): Expression = sourceOf(atom).selection.columns(column).value

  private def ordinalOf(atom: Int, scanned: Int): Option[Int] =
    TableJoinGraph.ordinalOf(sourceOf(atom), paths(atom), atoms(atom).read.table)(scanned)

  private def keyOf(atom: Int, value: Expression): Option[TableKey] = value match {
    case column: BoundReference => ordinalOf(atom, column.ordinal).map(at => TableKey(Seq(at -> column.dataType)))
    case _ => None
  }

  private def tableKey(atom: Int, column: Attribute): Option[TableKey] =
    atoms(atom).read.table.ordinalOf(column).map(at => TableKey(Seq(at -> column.dataType)))

  private def overTable(measure: Measure): Measure = {
    val own = Option.when(atoms.contains(measure.atom))(valueOf(measure.atom, measure.column))
    val column = own.flatMap(keyOf(measure.atom, _)).fold(-1 - measure.column)(_.columns.head._1)
    new Measure("", measure.atom, column, measure.floating, measure.divisor)
  }
}

object TableJoinGraph {

  /** @param isWanted chooses among the tables */
  def of(session: SparkSession, written: MultiJoin)(isWanted: TableSnapshot => Boolean): Option[TableJoinGraph] = {
    val overTables = (0 until written.query.size).filter { atom =>
      val plan = written.sources(written.query.atom(atom).source).plan
      TableSnapshot.of(RowPath.of(plan).leaf).exists(isWanted) && Repeatability.isRepeatable(plan)
    }
    Option.when(overTables.size > 1) {
      val block = MultiJoinBuilder.read(written.joins, written.output, overTables.toSet)
      val found = overTables.flatMap { atom =>
        tableAtom(session, atom, block.sources(block.query.atom(atom).source)).map(atom -> _)
      }.toMap
      new TableJoinGraph(block, found.transform((_, both) => both._1), found.transform((_, both) => both._2))
    }
  }

  /** Spark's optimiser makes joins of the subqueries between a table and its atom. */
  private def tableAtom(session: SparkSession, atom: Int, source: JoinSource): Option[(TableAtom, RowPath)] = {
    val between = Option.when(source.plan.children.nonEmpty) {
      PlanInternals.resume(session, Project(source.scanned, source.plan)).optimizedPlan
    }
    val path = RowPath.of(between.getOrElse(source.plan))
    val unfiltered = between.fold(TableSnapshot.of(path.leaf).flatMap { table =>
      val columns = source.scanned.flatMap(table.ordinalOf)
      Option.when(columns.size == source.scanned.size)(TableRead(table, columns, Nil, Nil))
    })(_ => TableRead.of(path))
    unfiltered.map { read =>
      TableAtom(read.filtered(source.selection.filters(atom), ordinalOf(source, path, read.table)), between) -> path
    }
  }

  private def ordinalOf(source: JoinSource, path: RowPath, table: TableSnapshot)(scanned: Int): Option[Int] =
    path.columns.get(source.scanned(scanned).exprId).flatMap(table.ordinalOf)

  /** Only such joins as Spark can run by hashing, and for which no hint asks otherwise. */
  private def lookup(join: Join, leftKey: Attribute => Option[(Int, TableKey)]): Option[KeyLookup] = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, _, right, JoinHint.NONE)
        if leftKeys.forall(key => UnsafeRowUtils.isBinaryStable(key.dataType)) =>
      val path = RowPath.of(right)
      for {
        read <- TableRead.of(path) if path.joins.isEmpty && right.subqueriesAll.isEmpty
        pairs = leftKeys.map(withoutWidening).zip(rightKeys.map(withoutWidening)).flatMap {
          case (left: Attribute, own: Attribute) =>
            val column = path.columns.get(own.exprId).flatMap(read.table.ordinalOf)
            leftKey(left).zip(column.map(at => TableKey(Seq(at -> own.dataType))))
          case _ => None
        }
        ((atom, _), _) <- pairs.headOption
      } yield KeyLookup(atom, pairs.collect { case ((`atom`, left), own) => left -> own }, read)
    case _ => None
  }

  /** The values that a [[Variable]]'s key is made of. */
  private def partsOf(key: Expression): Seq[Expression] = key match {
    case CollationAwareXxHash64(parts, _) => parts.map(withoutWidening)
    case exact => Seq(exact)
  }

  /** Integers of every width have the same words. */
  private def withoutWidening(value: Expression): Expression = value match {
    case Cast(child, to, _, _)
        if WordTypes.areIntegers(child.dataType) && WordTypes.areIntegers(to) && Cast.canUpCast(child.dataType, to) =>
      withoutWidening(child)
    case other => other
  }
}
