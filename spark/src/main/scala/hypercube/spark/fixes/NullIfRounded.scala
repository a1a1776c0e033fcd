package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Cast, Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.types.DataType

/** Has its child's value, or is NULL if the cast above it would lose a part of that. */
private final case class NullIfRounded(child: Expression, loss: CastLoss) extends UnaryExpression {
  def isRounded(value: Any): Boolean = loss.in(value).isDefined

  override def dataType: DataType = child.dataType
  override def nullable: Boolean = true
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql
  override def toString: String = s"nullifrounded($child)"
  override def nullSafeEval(value: Any): Any = if (isRounded(value)) null else value

  override def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("nullIfRounded", this)
    nullSafeCodeGen(context, result, value => s"${result.value} = $value; ${result.isNull} = $self.isRounded($value);")
  }

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object NullIfRounded {

  /** The cast with this test below it, if it can lose anything in silence. */
  def below(cast: Cast): Expression = {
    val loss = CastLoss.of(cast)
    val failsInstead = cast.ansiEnabled && CastLoss.isWhole(loss.from) && CastLoss.isWhole(loss.to)
    if (cast.child.isInstanceOf[NullIfRounded] || !loss.isPossible || failsInstead) cast
    else cast.withNewChildren(Seq(NullIfRounded(cast.child, loss)))
  }
}
