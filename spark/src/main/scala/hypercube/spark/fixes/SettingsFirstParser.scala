package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.parser.{ParameterContext, ParserInterface}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.{FunctionIdentifier, TableIdentifier}
import org.apache.spark.sql.types.{DataType, StructType}

/** Gives a session the [[SafeSettings]] before it parses a query, since one of them is the parser's. */
private final class SettingsFirstParser(addSettings: () => Unit, delegate: ParserInterface) extends ParserInterface {
  private def withSettings: ParserInterface = {
    addSettings()
    delegate
  }

  override def parsePlan(sql: String): LogicalPlan = withSettings.parsePlan(sql)

  override def parsePlanWithParameters(sql: String, parameters: ParameterContext): LogicalPlan =
    withSettings.parsePlanWithParameters(sql, parameters)

  override def parseQuery(sql: String): LogicalPlan = withSettings.parseQuery(sql)

  override def parseExpression(sql: String): Expression = withSettings.parseExpression(sql)

  override def parseTableIdentifier(sql: String): TableIdentifier = delegate.parseTableIdentifier(sql)

  override def parseFunctionIdentifier(sql: String): FunctionIdentifier = delegate.parseFunctionIdentifier(sql)

  override def parseMultipartIdentifier(sql: String): Seq[String] = delegate.parseMultipartIdentifier(sql)

  override def parseRoutineParam(sql: String): StructType = delegate.parseRoutineParam(sql)

  override def parseTableSchema(sql: String): StructType = delegate.parseTableSchema(sql)

  override def parseDataType(sql: String): DataType = delegate.parseDataType(sql)
}
