package hypercube.spark;

import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext;
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback;
import org.apache.spark.sql.catalyst.expressions.codegen.ExprCode;
import org.apache.spark.sql.types.DataType;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Runs a {@link Tripwire} for each value. It is not a user's function, since a reduction evaluates none of those. */
public final class TripwireExpression extends Expression implements CodegenFallback, Serializable {
    private static final long serialVersionUID = 1;

    private final Expression child;
    private final Tripwire tripwire;

    public TripwireExpression(Expression child, Runnable tripwire) {
        this.child = child;
        this.tripwire = (Tripwire) tripwire;
    }

    @Override
    public Seq<Expression> children() {
        return CollectionConverters.asScala(List.of(child)).toSeq();
    }

    @Override
    public DataType dataType() {
        return child.dataType();
    }

    @Override
    public boolean nullable() {
        return child.nullable();
    }

    @Override
    public Object eval(InternalRow row) {
        tripwire.run();
        return child.eval(row);
    }

    @Override
    public ExprCode doGenCode(CodegenContext context, ExprCode result) {
        return CodegenFallback.super.doGenCode(context, result);
    }

    @Override
    public Expression withNewChildrenInternal(IndexedSeq<Expression> children) {
        return new TripwireExpression(children.head(), tripwire);
    }

    @Override
    public int productArity() {
        return 2;
    }

    @Override
    public Object productElement(int index) {
        return index == 0 ? child : tripwire;
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof TripwireExpression;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TripwireExpression same && child.equals(same.child) && tripwire.equals(same.tripwire);
    }

    @Override
    public int hashCode() {
        return Objects.hash(child, tripwire);
    }
}
