package hypercube.spark.limits

import hypercube.spark.logical.PlanOptimizerBarriers
import scala.collection.mutable

import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Keeps a query's values within the [[ValueBudget]], for a driver that many people share.
 *
 * Spark evaluates expressions on the driver in dozens of places, from analysis on. So the bound is in the expressions
 * themselves, and is put there as each call is resolved. That changes the built-in functions of the whole process.
 *
 * For that reason it is off on a user's own Spark until it is named. Name it on a driver that people share, so that one
 * constant cannot crash it. See journal/bugs/constant-crashes-gateway.md for what it costs.
 */
class ValueLimitsExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    ValueLimitsExtension.boundFunctions
    extensions.injectPostHocResolutionRule(session => new LimitPlanSize(() => session.sessionState.conf))
    extensions.injectPlanNormalizationRule(_ => MeasureLocalValues)
    extensions.injectPlanNormalizationRule(_ => LeaveLargeConstantsToTasks)
    extensions.injectPlanNormalizationRule(_ => KeepFilterAboveDoubling)
    extensions.injectPlannerStrategy(_ => LimitFileScans)
    extensions.injectPlannerStrategy(_ => PlanOptimizerBarriers)
    extensions.injectColumnar(_ => InterruptFileWrites)
    extensions.injectColumnar(_ => SpillLargeTops)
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
      if (readsNoTable(definition, known)) known else known + definition.id
    }
    plan.transformUpWithSubqueries {
      case operator @ (_: Project | _: Filter) if readsNoTable(operator, readingTables) =>
        operator.mapExpressions(measured)
      case declaration: CreateVariable => declaration.mapExpressions(_.mapChildren(MeasuredValue(_, isKept = true)))
    }
  }

  private def readsNoTable(plan: LogicalPlan, readingTables: Set[Long]): Boolean = plan match {
    case _: LocalRelation | _: OneRowRelation => true
    case reference: CTERelationRef => !reference.recursive && !readingTables(reference.cteId)
    case _: LeafNode => false
    case _ => plan.children.forall(readsNoTable(_, readingTables))
  }

  private def measured(expression: Expression): Expression = expression match {
    case _: LeafExpression | _: PlanExpression[_] | _: LambdaFunction | _: With => expression
    case _ if expression.references.isEmpty => expression
    case bounded: BoundedValue => bounded.mapChildren(_.mapChildren(measured))
    case _: NamedExpression | _: ExtractValue | _: Unevaluable => expression.mapChildren(measured)
    case _ if ValueSizes.mayGrow(expression) => MeasuredValue(expression.mapChildren(measured), isKept = true)
    case _ => expression.mapChildren(measured)
  }
}

/**
 * Keeps the optimiser from folding a large constant, whether it is written out or put together from aliases. Any other
 * column may become a constant too, as in `s = 'x' AND ...`, so a long chain of growing calls is bounded whatever it reads.
 */
private object LeaveLargeConstantsToTasks extends Rule[LogicalPlan] {

  /** A step makes a value about four times as large at most. A call with a forecast, as `repeat(s, 60)`, is three. */
  private val MostUnboundedSteps = 8

  /** The steps are fewer where they could make a larger value than this of one of the plan's constants. */
  private val MostUnboundedBytes: Double = 32 << 20

  override def apply(plan: LogicalPlan): LogicalPlan = {
    val constants = mutable.Set.empty[ExprId]
    val outputs = mutable.Map.empty[Long, Seq[Attribute]]
    val stepsByAlias = mutable.Map.empty[ExprId, Int].withDefaultValue(0)
    lazy val unboundedSteps =
      (math.log(MostUnboundedBytes / largestConstant(plan)) / math.log(4)).toInt.min(MostUnboundedSteps)

    /** The optimiser puts a constant in the place of its alias. */
    def becomesFoldable(expression: Expression): Boolean =
      expression.references.forall(column => constants(column.exprId)) && isFoldableButForColumns(expression)

    def steps(expression: Expression): Int = expression match {
      case column: Attribute => stepsByAlias(column.exprId)
      case _ => ownSteps(expression) + expression.children.map(steps).maxOption.getOrElse(0)
    }

    def endsLongChain(expression: Expression): Boolean =
      ownSteps(expression) > 0 && steps(expression) > unboundedSteps && isFoldableButForColumns(expression)

    def bounded(expression: Expression): Expression = expression match {
      case BoundedCall(call, _) => BoundedCall(call.mapChildren(bounded), foldsLarge = false)
      case step: MeasuredValue => step.mapChildren(_.mapChildren(bounded))
      // Spark counts on folding these, and cannot send one to a task.
      case variable: VariableReference if variable.foldable => variable.varDef.currentValue
      case _: LeafExpression => expression
      case _ if expression.references.nonEmpty && becomesFoldable(expression) && ValueSizes.mayGrow(expression) =>
        BoundedCall(expression.mapChildren(bounded), foldsLarge = false)
      case _ if endsLongChain(expression) => BoundedCall(expression.mapChildren(bounded), foldsLarge = false)
      case _ => expression.mapChildren(bounded)
    }

    plan.transformUpWithSubqueries {
      // Spark plans these only with a literal for their count.
      case operator @ (_: GlobalLimit | _: LocalLimit | _: Offset) => operator
      case definition: CTERelationDef =>
        outputs(definition.id) = definition.output
        definition
      case reference: CTERelationRef =>
        for ((own, defined) <- reference.output.zip(outputs.getOrElse(reference.cteId, Nil))) {
          if (constants(defined.exprId)) constants += own.exprId
          stepsByAlias(own.exprId) = stepsByAlias(defined.exprId)
        }
        reference
      // The optimiser copies the steps above a union into each branch.
      case union: Union if union.resolved =>
        for ((own, ofBranches) <- union.output.zip(union.children.map(_.output).transpose)) {
          if (ofBranches.exists(column => constants(column.exprId))) constants += own.exprId
          stepsByAlias(own.exprId) = ofBranches.map(column => stepsByAlias(column.exprId)).max
        }
        union
      case operator =>
        val changed = operator.mapExpressions(bounded)
        constants ++= operator.expressions.collect { case alias: Alias if becomesFoldable(alias.child) => alias.exprId }
        stepsByAlias ++= operator.expressions.collect { case alias: Alias => alias.exprId -> steps(alias.child) }
        // Some functions demand an argument that is foldable.
        if (changed.resolved) changed else operator
    }
  }

  /** A ceiling on the bytes of any constant that the optimiser may fold. */
  private def largestConstant(plan: LogicalPlan): Double = {
    def bytesOf(expression: Expression): Double = expression match {
      case Literal(value, dataType) => ValueSizes.of(value, dataType)
      case variable: VariableReference => bytesOf(variable.varDef.currentValue)
      case _ =>
        val isFolded = expression.references.isEmpty && expression.foldable && ValueSizes.varies(expression.dataType)
        val own =
          if (!isFolded) 0
          else if (expression.isInstanceOf[BoundedCall]) BoundedCall.FoldedBytes
          else BoundedCall.SmallBytes
        expression.children.foldLeft(own.toDouble)(_ max bytesOf(_))
    }
    plan.collectWithSubqueries { case operator => operator.expressions.map(bytesOf) }.flatten.foldLeft(1.0)(_ max _)
  }

  private def isFoldableButForColumns(expression: Expression): Boolean =
    expression.transform { case column: Attribute => Literal(null, column.dataType) }.foldable

  private def ownSteps(expression: Expression): Int = expression match {
    case _: Unevaluable | _: NamedExpression | _: BoundedValue => 0
    case _ if !expression.resolved || expression.references.isEmpty || !ValueSizes.mayGrow(expression) => 0
    case _ => if (ValueSizes.forecast(expression).isDefined) 3 else 1
  }
}
