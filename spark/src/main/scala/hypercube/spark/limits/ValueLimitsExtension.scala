package hypercube.spark.limits

import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.types.{BinaryType, StringType}

/**
 * Keeps a query's values within the [[ValueBudget]], for a driver that many people share.
 *
 * Spark evaluates expressions on the driver in dozens of places, from analysis on. So the bound is in the expressions
 * themselves, and is put there as each call is resolved. That changes the built-in functions of the whole process.
 *
 * For that reason it is off on a user's own Spark until it is named. Name it on a driver that people share, so that one
 * constant cannot crash it. See journal/bug-constant-crashes-gateway.md for what it costs.
 */
class ValueLimitsExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    ValueLimitsExtension.boundFunctions
    extensions.injectPlanNormalizationRule(_ => MeasureLocalValues)
  }
}

private object ValueLimitsExtension {
  private val Groups =
    "array collection csv json lambda map math string url variant xml".split(' ').map(_ + "_funcs").toSet

  private lazy val boundFunctions: Unit = {
    val registry = FunctionRegistry.builtin
    for (name <- registry.listFunction(); info <- registry.lookupFunction(name)) {
      val changes = Seq(passingRefusals _).filter(_ => name.funcName.startsWith("try_")) ++
        Seq(bounded _).filter(_ => Groups(info.getGroup))
      val build = registry.lookupFunctionBuilder(name).get
      if (changes.nonEmpty) registry.registerFunction(name, info, build.andThen(Function.chain(changes)))
    }
  }

  private def passingRefusals(call: Expression): Expression =
    call.transform { case TryEval(attempt) => TryUnlessRefused(attempt) }

  private def bounded(call: Expression): Expression = call match {
    case _: HigherOrderFunction =>
      call.mapChildren {
        case lambda: LambdaFunction if lambda.function.children.nonEmpty =>
          lambda.copy(function = MeasuredValue(lambda.function, isKept = !call.isInstanceOf[ArrayAggregate]))
        case other => other
      }
    case _: Generator | _: AggregateFunction | _: Unevaluable => call
    case _ => BoundedCall.around(call)
  }
}

/**
 * Spark computes on the driver what reads no table. There a column can be doubled by one projection after another, none
 * of which looks large, so each step is measured.
 */
private object MeasureLocalValues extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    val definitions = plan.collectWithSubqueries { case definition: CTERelationDef => definition }
    val readingTables = definitions.foldLeft(Set.empty[Long]) { (known, definition) =>
      if (isLocal(definition, known)) known else known + definition.id
    }
    plan.transformUpWithSubqueries {
      case operator @ (_: Project | _: Filter) if isLocal(operator, readingTables) => operator.mapExpressions(measured)
    }
  }

  private def isLocal(plan: LogicalPlan, readingTables: Set[Long]): Boolean = plan match {
    case _: LocalRelation | _: OneRowRelation => true
    case reference: CTERelationRef => !reference.recursive && !readingTables(reference.cteId)
    case _: LeafNode => false
    case _ => plan.children.forall(isLocal(_, readingTables))
  }

  private def measured(expression: Expression): Expression = expression match {
    case _: LeafExpression | _: PlanExpression[_] | _: LambdaFunction | _: With => expression
    case _ if expression.references.isEmpty => expression
    case bounded: BoundedValue => bounded.mapChildren(_.mapChildren(measured))
    case _: NamedExpression | _: ExtractValue | _: Unevaluable => expression.mapChildren(measured)
    case _ if mayGrow(expression) => MeasuredValue(expression.mapChildren(measured), isKept = true)
    case _ => expression.mapChildren(measured)
  }

  private def mayGrow(expression: Expression): Boolean = expression match {
    case _: Concat | _: Flatten | _: CreateArray | _: ArrayRepeat => true
    case _ => expression.dataType.isInstanceOf[StringType] || expression.dataType == BinaryType
  }
}
