package hypercube.spark.functions

import java.util.Optional

import scala.collection.mutable
import scala.jdk.OptionConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.{SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.analysis._
import org.apache.spark.sql.catalyst.expressions.{Expression, Literal, Unevaluable}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, SupportsSubquery}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern._
import org.apache.spark.sql.types.DataType

/** The analyser's rules for calls of a [[SqlFunction]]. A built-in or temporary function of the same name comes first. */
object FunctionRules {

  /** Finds a function in the version that this thread reads. Empty if there is none, or the reader may not know of it. */
  trait Lookup {
    def find(session: SparkSession, name: Seq[String]): Optional[SqlFunction]
  }

  /** The rule that binds a query to its version must have been installed before. */
  def install(extensions: SparkSessionExtensions, functions: Lookup): Unit = {
    extensions.injectHintResolutionRule(new FindCalls(_, functions))
    extensions.injectResolutionRule(_ => ExpandCalls)
    extensions.injectPostHocResolutionRule(_ => ExpandCalls)
    extensions.injectPostHocResolutionRule(_ => RememberLostCalls)
    extensions.injectPlanNormalizationRule(new RequireSameDefinitions(_, functions))
  }

  private final case class PendingCall(function: SqlFunction, children: Seq[Expression]) extends Unevaluable {
    override lazy val resolved: Boolean = false
    override val nodePatterns: Seq[TreePattern] = Seq(UNRESOLVED_FUNCTION)
    override def prettyName: String = function.fullName.last
    override def dataType: DataType = throw new UnresolvedException("dataType")
    override def nullable: Boolean = throw new UnresolvedException("nullable")
    override protected def flatArguments: Iterator[Any] = children.iterator
    override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(children = others)
  }

  /** Spark resolves the subqueries among its arguments only because it says that it supports them. */
  private final case class PendingTable(function: SqlFunction, arguments: Seq[Expression])
      extends UnresolvedLeafNode
      with SupportsSubquery {
    override val nodePatterns: Seq[TreePattern] = Seq(UNRESOLVED_FUNCTION)
  }

  /** Runs before Spark refuses the names that it does not know. */
  private final class FindCalls(session: SparkSession, functions: Lookup) extends Rule[LogicalPlan] {
    private def catalog = session.sessionState.catalog

    override def apply(plan: LogicalPlan): LogicalPlan = plan
      .resolveOperatorsWithPruning(_.containsPattern(UNRESOLVED_TABLE_VALUED_FUNCTION)) {
        case call: UnresolvedTableValuedFunction =>
          find(call.name, isSparksTableFunction).fold[LogicalPlan](leftToSpark(call)) { function =>
            if (!function.givesTable) function.refuse("it gives a value, so it cannot stand after FROM")
            PendingTable(function, call.functionArgs)
          }
      }
      .resolveOperatorsUpWithPruning(_.containsPattern(UNRESOLVED_FUNCTION)) { case step =>
        step.transformExpressionsDownWithPruning(_.containsPattern(UNRESOLVED_FUNCTION)) {
          case call: UnresolvedFunction if !call.isInternal =>
            find(call.nameParts, catalog.lookupBuiltinOrTempFunction(_).nonEmpty).fold[Expression](call) { function =>
              if (function.givesTable) function.refuse("it gives a table, so write it after FROM")
              if (call.isDistinct || call.ignoreNulls || call.children.size > call.arguments.size)
                function.refuse("it is no aggregate")
              PendingCall(function, call.arguments)
            }
        }
      }

    private def isSparksTableFunction(name: String): Boolean = catalog.lookupBuiltinOrTempTableFunction(name).nonEmpty

    /** Outside its own catalog, Spark would say that there are no table functions at all, and would not name this one. */
    private def leftToSpark(call: UnresolvedTableValuedFunction): LogicalPlan = {
      def scope = AnalysisContext.get.catalogAndNamespace.headOption.getOrElse(session.catalog.currentCatalog())
      if (call.name.size > 1 || isSparksTableFunction(call.name.head) || scope == "spark_catalog") call
      else call.failAnalysis("UNRESOLVABLE_TABLE_VALUED_FUNCTION", Map("name" -> call.name.head))
    }

    private def find(name: Seq[String], isSparks: String => Boolean): Option[SqlFunction] =
      if (name.size == 1 && isSparks(name.head)) None else functions.find(session, name).toScala
  }

  private object ExpandCalls extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = {
      val values = mutable.Buffer.empty[Expression]
      val expanded = plan.resolveOperatorsUpWithPruning(_.containsPattern(UNRESOLVED_FUNCTION)) { case step =>
        step.transformExpressionsUpWithPruning(_.containsPattern(UNRESOLVED_FUNCTION)) {
          case call: PendingCall if call.childrenResolved => values.addOne(call.function.valueOf(call.children)).last
          case call: WaitingCall if call.childrenResolved && !WaitingCall.mustWait(call.children) =>
            values.addOne(call.function.valueOf(call.children)).last
        } match {
          case PendingTable(function, arguments) if arguments.forall(_.resolved) => function.tableOf(arguments)
          case other => other
        }
      }
      RememberLostCalls.noting(expanded, values.toSeq)
    }
  }

  /** A DataFrame remembers the bodies that it was built on, and its query must read one version. */
  private final class RequireSameDefinitions(session: SparkSession, functions: Lookup) extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = if (!plan.containsPattern(SQL_SCALAR_FUNCTION)) plan
    else
      plan.transformUpWithSubqueries { case step =>
        step.transformExpressionsUpWithPruning(_.containsPattern(SQL_SCALAR_FUNCTION)) { case call: ExpandedCall =>
          if (functions.find(session, call.function).toScala.exists(_.definition == call.definition)) call.child
          else
            throw new CodedException(
              ErrorCode.TABLE_CHANGED,
              s"The function ${call.function.last} is not as it was when this query was built on it; build it again.")
        } match {
          case Filter(Literal.TrueLiteral, rows) => rows
          case other => other
        }
      }
  }
}
