package hypercube.spark.logical.scans

import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.types.{ArrayType, DoubleType, FloatType, MapType, StructType}

/**
 * Matches a column whose equal values have one spelling, which is the only kind that rows are thinned by through a
 * grouping. In any other the rows of one group may differ, as 'a' and 'A' do under a collation, or 0.0 and -0.0.
 */
private object UniformKey {
  def unapply(key: Expression): Option[Attribute] = Some(key).collect {
    case column: Attribute if hasOneSpelling(column) => column
  }

  private def hasOneSpelling(column: Attribute): Boolean = column.dataType match {
    case FloatType | DoubleType | _: StructType | _: ArrayType | _: MapType => false
    case other => UnsafeRowUtils.isBinaryStable(other)
  }
}
