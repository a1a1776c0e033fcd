package org.apache.spark.sql.hypercube

import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.QueryExecution

object Plans {

  /** Hands a part of an analysed query back to Spark, to be optimised and planned by itself. */
  def resume(session: SparkSession, part: LogicalPlan): QueryExecution = {
    part.setAnalyzed()
    new QueryExecution(session, part, refreshPhaseEnabled = false)
  }

  /** Whether the part can be resumed: it refers to no outer row, WITH or recursion that lies outside it. */
  def isSelfContained(part: LogicalPlan): Boolean = !part.containsPattern(TreePattern.OUTER_REFERENCE) && {
    val nodes = part.collectWithSubqueries { case node => node }
    val defined = nodes.collect {
      case loop: UnionLoop => loop.id
      case definition: CTERelationDef => definition.id
    }
    nodes.forall {
      case reference: CTERelationRef => defined.contains(reference.cteId)
      case step: UnionLoopRef => defined.contains(step.loopId)
      case node => !node.isInstanceOf[DomainJoin]
    }
  }
}
