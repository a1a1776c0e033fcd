package hypercube.spark.planner.bounds

import scala.annotation.tailrec
import scala.collection.mutable

import hypercube.core.layout.{Fanout, KeyDegrees}
import hypercube.spark.logical.FlattenedJoins
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, EqualTo, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * Bounds the tuples of some inner joins. From any one input, the others are hung in a tree, each from one whose columns it equals.
 * The leaves' degrees give their parents' rows a fanout, and so on up to the root. Every root gives a bound, and all of them hold.
 *
 * @param degreesOf of a key in an input, or of all its rows if the key is empty
 * @param mostPartners in an input, for a row with these columns, by more than the equalities. It may be infinite
 */
private[bounds] final class JoinBound(
    inputs: Seq[LogicalPlan],
    conditions: Seq[Expression],
    degreesOf: (Int, Seq[Expression]) => KeyDegrees,
    mostPartners: (Int, AttributeSet) => Double) {
  import JoinBound._

  private val equalities: Map[Int, Seq[Equality]] = conditions
    .flatMap(FlattenedJoins.conjuncts)
    .collect { case equality @ EqualTo(x, y) if FlattenedJoins.isPlain(equality) => Seq(x -> y, y -> x) }
    .flatten
    .filter { case (key, _) => inputsOf(key).size == 1 }
    .groupMap { case (key, _) => inputsOf(key).head } { case (key, value) => Equality(key, value, inputsOf(value)) }
    .withDefaultValue(Nil)

  private val known = mutable.Map.empty[(Int, Seq[Expression]), KeyDegrees]
  private val fromRoot = mutable.Map.empty[Int, Seq[Fanout]]

  /** Of a key in the tuples, or of all of them if it is empty. */
  def degrees(key: Seq[Expression]): KeyDegrees = {
    val holders = inputs.indices.filter(input => key.exists(inputsOf(_) == Set(input)))
    (if (holders.isEmpty) inputs.indices else holders)
      .map { root =>
        val own = key.filter(inputsOf(_) == Set(root))
        val tuples = fanouts(root).map(of(root, own).times(_)).reduce(_.and(_))
        if (own.size == key.size) tuples else tuples.withoutBuckets
      }
      .reduce(_.and(_))
  }

  /** The tuples that each row of this input is in. */
  def fanout(root: Int): Fanout = fanouts(root).head

  /**
   * A small table may multiply the tuples less as a product than a hub does by its key. That pays if it completes a later key, and
   * is a waste if it could have been looked up after the hub. So where the best tree has a product, one without is tried too.
   */
  private def fanouts(root: Int): Seq[Fanout] = fromRoot.getOrElseUpdate(
    root, {
      val greedy = tree(root, Set(root), Vector.empty, avoidsProducts = false)
      val byKeys = Option.when(greedy.exists(_.isAProduct))(tree(root, Set(root), Vector.empty, avoidsProducts = true))
      (byKeys.toSeq :+ greedy).distinctBy(_.map(_.input)).map(below(root, _))
    }
  )

  /** The input that multiplies the tuples least comes next. */
  @tailrec private def tree(root: Int, joined: Set[Int], edges: Vector[Edge], avoidsProducts: Boolean): Vector[Edge] =
    if (joined.size == inputs.size) edges
    else {
      val next = inputs.indices
        .filterNot(joined)
        .map(edgeTo(_, root, joined))
        .minBy(edge => (avoidsProducts && edge.isAProduct, edge.most))
      tree(root, joined + next.input, edges :+ next, avoidsProducts)
    }

  private def edgeTo(input: Int, root: Int, joined: Set[Int]): Edge = {
    val decided = equalities(input).filter(_.deciding.subsetOf(joined))
    val parent = decided.map(_.deciding).find(_.size == 1).fold(root)(_.head)
    val fixed = joined.map(inputs(_).outputSet).reduce(_ ++ _)
    val most = of(input, decided.map(_.key)).largest
    Edge(input, parent, decided, if (most <= 1) most else most.min(mostPartners(input, fixed)))
  }

  private def below(node: Int, edges: Seq[Edge]): Fanout =
    edges.filter(_.parent == node).foldLeft(Fanout.constant(1)) { (all, edge) =>
      val onwards = below(edge.input, edges)
      val most = onwards.tuplesOf(edge.most)
      val shared = edge.decided.filter(_.deciding == Set(node))
      lazy val partners = of(edge.input, shared.map(_.key)).times(onwards)
      all.times(
        if (shared.isEmpty || most <= 1 || partners.buckets == 1) Fanout.constant(most)
        else Fanout.of(of(node, shared.map(_.value)), partners).atMost(most))
    }

  private def of(input: Int, key: Seq[Expression]): KeyDegrees =
    known.getOrElseUpdate(input -> key, degreesOf(input, key))

  private def inputsOf(value: Expression): Set[Int] =
    inputs.indices.filter(input => value.references.exists(inputs(input).outputSet.contains)).toSet
}

private[bounds] object JoinBound {

  /** @param deciding the inputs that the value is computed from */
  private final case class Equality(key: Expression, value: Expression, deciding: Set[Int])

  /**
   * @param decided the input's equalities with all those before it, of which the parent is one
   * @param most the partners that any tuple of those has in the input
   */
  private final case class Edge(input: Int, parent: Int, decided: Seq[Equality], most: Double) {
    def isAProduct: Boolean = decided.isEmpty && most > 1
  }
}
