package hypercube.spark.logical

import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.plans.logical.{
  BROADCAST,
  HintInfo,
  Join,
  JoinHint,
  NO_BROADCAST_AND_REPLICATION,
  SHUFFLE_HASH
}

/**
 * How the two sides of a join over survivors meet. It is kept in the join's hint, which lasts through Spark's optimiser
 * and its adaptive planning. No user can write such a hint, and Spark's own joins can follow it too.
 *
 * @param build the side that is put in a table
 * @param isCopied whether each executor gets all of that side. Otherwise a side moves only if it does not lie by the key
 */
final case class JoinMethod(build: BuildSide, isCopied: Boolean) {
  def applyTo(join: Join): Join = {
    val built = Some(HintInfo(Some(if (isCopied) BROADCAST else SHUFFLE_HASH)))
    join.copy(hint = if (build == BuildLeft) JoinHint(built, JoinMethod.Probed) else JoinHint(JoinMethod.Probed, built))
  }
}

object JoinMethod {
  private val Probed = Some(HintInfo(Some(NO_BROADCAST_AND_REPLICATION)))

  def of(join: Join): Option[JoinMethod] = PartialFunction.condOpt(join.hint) {
    case JoinHint(Probed, Some(HintInfo(Some(how @ (BROADCAST | SHUFFLE_HASH))))) =>
      JoinMethod(BuildRight, how == BROADCAST)
    case JoinHint(Some(HintInfo(Some(how @ (BROADCAST | SHUFFLE_HASH)))), Probed) =>
      JoinMethod(BuildLeft, how == BROADCAST)
  }
}
