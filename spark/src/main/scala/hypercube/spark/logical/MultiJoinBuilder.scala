package hypercube.spark.logical

import scala.jdk.CollectionConverters._

import hypercube.core.query.{Atom, AtomColumn, ImpliedBounds, InequalityBound, JoinQuery, Measure}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.toPrettySQL

/** Reads flattened joins as atoms, variables, filters, conditions and bounds. */
final class MultiJoinBuilder private (joins: FlattenedJoins, output: Seq[Attribute], apart: Boolean) {
  private val atoms = joins.inputs.indices
  private val atomOf = atoms.flatMap(atom => joins.inputs(atom).output.map(_.exprId -> atom)).toMap

  private val written = joins.inputs.map(JoinInput.of)
  private val firstReaders = atoms.foldLeft(Vector.empty[Int]) { (firsts, atom) =>
    val earlier =
      firsts.distinct.find(first => !apart && written(atom).reads(written(first).base))
    firsts :+ earlier.getOrElse(atom)
  }
  private val sources = firstReaders.distinct.map(atom => new SourceBuilder(written(atom).base))
  private val sourceOf = firstReaders.map(firstReaders.distinct.indexOf)
  private val inputs = atoms.map(atom => written(atom).rebased(source(atom).base))

  private val (spanning, local) = joins.conditions.partition(atomsOf(_).size > 1)
  private val equations = spanning.flatMap(JoinEquality.of(_, atomsOf))
  private val variables = Variable.among(equations)
  private val others = spanning.filterNot(equations.map(_.condition).contains)
  private val confirmations = variables.filterNot(_.isExact).flatMap(_.equations).map(_.condition)
  private val conditions = spanning.filter((others ++ confirmations).contains)
  private val boundsOf = others.map(condition => condition -> boundsIn(condition)).toMap
  private val implied = others.flatMap(boundsOf) ++ joins.alternatives.map(_.reduce(Or)).flatMap(boundsIn)
  private val sides = implied.flatMap(bound => Seq(bound.low, bound.high))
  private val names = atomNames

  private def read(): MultiJoin = {
    val bounds = implied.map(bound => bound.between(measure(bound.low), measure(bound.high)))
    filter()
    derive(bounds)

    val used = (output ++ conditions.flatMap(_.references)).distinctBy(_.exprId)
    val fields = used.map(atomColumn)
    def reference(field: Attribute) =
      BoundReference(used.indexWhere(_.exprId == field.exprId), field.dataType, nullable = true)
    def bind(expression: Expression) = expression.transformUp { case field: Attribute => reference(field) }
    val keys = atoms.map(keysOf)
    val described = atoms.map { atom =>
      val shipped = source(atom).columnsOf(atom).map(Int.box)
      val listed = output.exists(field => atomOf(field.exprId) == atom)
      new Atom(names(atom), sourceOf(atom), copied(keys(atom)), copied(shipped), listed)
    }
    new MultiJoin(
      new JoinQuery(copied(described), copied(variables.map(name)), copied(conditions.map(schedule)), copied(bounds)),
      sources.map(_.result(atoms.size)),
      TupleExpressions(fields, conditions.map(bind), output.map(reference)),
      1 + joins.inputs.map(FlattenedJoins.rounds).max
    )(joins, output)
  }

  /** Each atom's own filters, and last that its keys and measures are not null. */
  private def filter(): Unit = {
    val present = equations.filter(_.rejectsNulls).flatMap(_.operands.map(_.value)) ++
      sides.map(valueOf)
    val conditions = (local ++ present.map(IsNotNull)).groupBy(atomsOf(_).headOption.getOrElse(0))
    for (atom <- atoms) {
      source(atom).filter(atom, inputs(atom).filters ++ conditions.getOrElse(atom, Nil).map(inputs(atom).overBase))
    }
  }

  /** Carries each atom's limits over to the others: `t8 >= 0.95^7 * t1` and `t1 >= 10000` filter `t8`. */
  private def derive(bounds: Seq[InequalityBound]): Unit = {
    val certain = bounds.filterNot(bound => bound.low.mayBeOutOfRange || bound.high.mayBeOutOfRange).asJava
    val stated = ImpliedBounds.measures(certain).asScala.map(m => m -> source(m.atom).limits(m.atom, m.column)).toMap
    val carried = ImpliedBounds.closure(certain).asScala.toSeq.flatMap { bound =>
      Seq(bound.low, bound.high).zip(ValueBounds.carriedBy(bound, stated(bound.low), stated(bound.high)))
    }
    for ((measure, limits) <- carried.groupMapReduce(_._1)(_._2)(_.and(_))
      if stated(measure).and(limits) != stated(measure)) {
      source(measure.atom).derive(measure.atom, measure.column, limits)
    }
  }

  private def keysOf(atom: Int): Seq[Atom.Key] = for {
    (variable, index) <- variables.zipWithIndex if variable.atoms.contains(atom)
  } yield {
    val key = source(atom).key(atom, inputs(atom).overBase(variable.key(atom)))
    if (!variable.isExact) {
      source(atom).show(
        key,
        variable
          .values(atom)
          .map(_.transformUp { case part: Attribute =>
            BoundReference(column(atom, part), part.dataType, nullable = true)
          }))
    }
    new Atom.Key(index, key)
  }

  /** Hashes and a comparison's bounds leave little for their own conditions to reject, so those wait for a finished tuple. */
  private def schedule(condition: Expression): JoinQuery.Condition = JoinQuery.Condition.on(
    copied(condition.references.toSeq.map(atomColumn)),
    boundsOf.get(condition).forall(_.nonEmpty && !condition.isInstanceOf[Or]))

  /** Those whose sides a scan can compute and ship as columns, whatever the conditions that guard them. */
  private def boundsIn(condition: Expression): Seq[ValueBound] =
    ValueBounds.stated(condition, field => atomOf(field.exprId)).filter { bound =>
      atomsOf(bound.low) != atomsOf(bound.high) &&
      Seq(bound.low, bound.high)
        .map(valueOf)
        .forall(value => WordTypes.hold(value.dataType) && FlattenedJoins.cannotFail(value))
    }

  private def valueOf(side: Expression): Expression = side match {
    case Divisor(term) => term
    case _ => side
  }

  private def measure(side: Expression): Measure = {
    val (atom, field) = (atomsOf(side).head, valueOf(side))
    val value = inputs(atom).overBase(field)
    val divisor = sides.exists {
      case Divisor(other) => atomsOf(other)(atom) && PlanEquivalence.holds(inputs(atom).overBase(other), value)
      case _ => false
    }
    new Measure(
      s"${names(atom)}.${toPrettySQL(value)}",
      atom,
      column(atom, field),
      WordTypes.areFloating(field.dataType),
      divisor)
  }

  private def source(atom: Int): SourceBuilder = sources(sourceOf(atom))

  private def column(atom: Int, value: Expression): Int = source(atom).column(atom, inputs(atom).overBase(value))

  private def atomColumn(field: Attribute) = new AtomColumn(atomOf(field.exprId), column(atomOf(field.exprId), field))

  private def atomsOf(expression: Expression): Set[Int] = expression.references.map(field => atomOf(field.exprId)).toSet

  /** The aliases that the query gives, where its conditions still show them. */
  private def atomNames: Seq[String] = {
    val qualified = (spanning ++ output).flatMap(_.references).filter(_.qualifier.nonEmpty)
    val aliases = atoms.map { atom =>
      qualified.find(field => atomOf(field.exprId) == atom).fold(written(atom).tableName)(_.qualifier.last)
    }
    atoms.map(atom => if (aliases.count(_ == aliases(atom)) == 1) aliases(atom) else s"${aliases(atom)}#${atom + 1}")
  }

  private def name(variable: Variable): String = variable.atoms
    .map(atom => s"${names(atom)}.${variable.values(atom).map(toPrettySQL(_)).mkString("+")}")
    .mkString("=")

  private def copied[T](items: Seq[T]): java.util.List[T] = java.util.List.copyOf(items.asJava)
}

object MultiJoinBuilder {

  /**
   * @param output columns of the inputs
   * @param apart whether each atom must have a source of its own
   */
  def read(joins: FlattenedJoins, output: Seq[Attribute], apart: Boolean = false): MultiJoin =
    new MultiJoinBuilder(joins, output, apart).read()
}
