package hypercube.spark.logical

import hypercube.core.query.JoinQuery
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.{ExistenceJoin, InnerLike}
import org.apache.spark.sql.catalyst.plans.logical.{HintInfo, Join, JoinHint, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.hypercube.PlanInternals

/** Decides which joins are left to Spark, and says why. */
object FallbackPolicy {
  private val TooMany = s"one round joins at most ${JoinQuery.MAX_ATOMS} tables"
  private val Dependent = "an input depends on the rest of the query, as in a correlated subquery or a recursion"

  /** A hint that asks for nothing. Spark's optimiser keeps a hint on its join, so it serves as a mark. */
  private val FailedEarly = JoinHint(Some(HintInfo()), None)

  /** Another such mark. */
  private val BelowARepeatedChoice = JoinHint(None, Some(HintInfo()))

  private val NamesItsFile = TreeNodeTag[Unit]("hypercube.namesItsFile")

  private val StopsEarly = TreeNodeTag[Unit]("hypercube.stopsEarly")
  private val Cheaper = TreeNodeTag[String]("hypercube.cheaperInSpark")

  /** The same joins, of which Spark is to do the last. Each of that one's sides is a block of its own. */
  def leavingLastJoin(plan: LogicalPlan): LogicalPlan = plan match {
    case join: Join => join.copy(hint = FailedEarly)
    case _ => plan.mapChildren(leavingLastJoin)
  }

  /** The same joins, of which Spark is to do all, and those in their inputs too. */
  def leavingEveryJoin(plan: LogicalPlan): LogicalPlan =
    plan.transformUp { case join: Join if ofJoin(join).isEmpty => join.copy(hint = FailedEarly) }

  /** Leaves the joins to Spark, whose rows come in a steadier order than a block's. */
  def keepingOrderOfRows(plan: LogicalPlan): LogicalPlan =
    plan.transformUp { case join: Join if ofJoin(join).isEmpty => join.copy(hint = BelowARepeatedChoice) }

  /** Leaves to Spark the joins below `input_file_name()` and its like, which ask the task what it is scanning. */
  def tagJoinsBelowFileReaders(plan: LogicalPlan): Unit = for {
    reader <- plan.collect { case node => node } if reader.expressions.exists(_.exists(asksForItsFile))
    join <- reader.collect { case join: Join if ofJoin(join).isEmpty => join }
  } join.setTagValue(NamesItsFile, ())

  private[spark] def leaveAsCheaper(join: Join, why: String): Unit = join.setTagValue(Cheaper, why)

  private[logical] def leaveUnderALimit(join: LogicalPlan): Unit = join.setTagValue(StopsEarly, ())

  /** Why a join that Spark is about to plan is not in a round. The joins below it may have become blocks. */
  def reason(join: Join): String = ofJoin(join).getOrElse {
    val joins = FlattenedJoins.of(join)
    val atoms = joins.inputs.size + join.collect { case cube: CubeJoin => cube.block.query.size }.sum
    if (atoms > JoinQuery.MAX_ATOMS) TooMany
    else ofBlock(join, joins).getOrElse(s"$Dependent, or another extension must see the scans of a subquery")
  }

  def describe(join: Join): String = {
    val kind = if (join.joinType.isInstanceOf[ExistenceJoin]) "EXISTENCE" else join.joinType.sql
    s"$kind JOIN${join.condition.fold("")(on => s" ON ${on.sql}")}"
  }

  /** What keeps this join out of any block. */
  private[logical] def ofJoin(join: Join): Option[String] = PartialFunction.condOpt(join.hint) {
    case _ if !join.joinType.isInstanceOf[InnerLike] => "only inner joins run in the cube"
    case FailedEarly => "a key or a filter raised an error on a row that an earlier join may remove"
    case BelowARepeatedChoice =>
      "a step above it is read twice and goes by the order of the rows, and computing that once might raise an error"
    case _ if join.getTagValue(NamesItsFile).nonEmpty =>
      "the query asks which file a row came from, and a cell does not know"
    case _ if join.getTagValue(StopsEarly).nonEmpty =>
      "a LIMIT may need only its first rows, and a round would wait for all those of the joins before it"
    case _ if join.getTagValue(Cheaper).nonEmpty => join.getTagValue(Cheaper).get
    case JoinHint(left, right) if (left ++ right).exists(_.strategy.nonEmpty) => "a hint asks for one of Spark's joins"
    case _ if join.isStreaming => "it joins a stream"
  }

  /** What keeps these joins from being one block. */
  private[logical] def ofBlock(root: LogicalPlan, joins: FlattenedJoins): Option[String] =
    PartialFunction.condOpt(joins.inputs) {
      case inputs if inputs.size > JoinQuery.MAX_ATOMS => TooMany
      case inputs if inputs.exists(PlanInternals.isObserved) => "an input is observed, and its metrics would be lost"
      case inputs if PlanInternals.readsOuterRows(root) || !inputs.forall(PlanInternals.isSelfContained) => Dependent
      case inputs if inputs.map(_.outputSet.size).sum > AttributeSet(inputs.flatMap(_.output)).size =>
        "Spark has given two inputs the same columns"
    }

  private[spark] def asksForItsFile(expression: Expression): Boolean = expression match {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  }
}
