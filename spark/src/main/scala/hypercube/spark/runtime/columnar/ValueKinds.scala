package hypercube.spark.runtime.columnar

import scala.jdk.CollectionConverters._

import hypercube.core.vector.ValueKind
import hypercube.spark.runtime.codegen.{ColumnPacker, WordTypes}
import org.apache.spark.sql.catalyst.util.CollationFactory
import org.apache.spark.sql.types._

/** How a batch holds each of Spark's types. A float is held as the double with its value. */
object ValueKinds {

  /** A string with a collation is opaque, since its bytes do not decide its equality or its order. */
  def of(dataType: DataType): ValueKind = ColumnPacker.stored(dataType) match {
    case exact if WordTypes.areExact(exact) || exact == NullType => ValueKind.EXACT
    case floating if WordTypes.areFloating(floating) => ValueKind.FLOATING
    case _: DecimalType => ValueKind.WIDE_DECIMAL
    case text: StringType if text.collationId == CollationFactory.UTF8_BINARY_COLLATION_ID => ValueKind.BYTES
    case BinaryType => ValueKind.BYTES
    case _ => ValueKind.OPAQUE
  }

  def ofAll(types: Seq[DataType]): java.util.List[ValueKind] = java.util.List.copyOf(types.map(of).asJava)
}
