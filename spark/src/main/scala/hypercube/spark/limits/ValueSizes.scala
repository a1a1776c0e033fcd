package hypercube.spark.limits

import java.nio.charset.StandardCharsets.ISO_8859_1

import org.apache.commons.lang3.StringUtils
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.util.{ArrayData, CollationFactory, MapData}
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.{CalendarInterval, UTF8String, VariantVal}

/** Measures values, and forecasts those of the functions whose results can be far larger than their arguments. */
private[spark] object ValueSizes {
  private val WordBytes = 8.0
  private val ShortestMonthMicros = 28.0 * MICROS_PER_DAY
  private val FormatSpecifier = """%(?:\d+\$)?[-#+ 0,(<]*+(\d*+)(?:\.(\d+))?""".r

  /**
   * @param bytes of the result, from the values of the arguments. It fails on an argument that has yet to be cast
   * @param isUpperBound whether the result may be far smaller
   */
  final case class Forecast(isUpperBound: Boolean)(val bytes: (Int => Any) => Double)

  def varies(dataType: DataType): Boolean = dataType match {
    case _: StringType | BinaryType | _: ArrayType | _: MapType | _: StructType | _: VariantType => true
    case _ => false
  }

  /** Whether its result may be larger than each of its arguments. */
  def mayGrow(expression: Expression): Boolean = expression match {
    case _: Concat | _: Flatten | _: CreateArray | _: ArrayRepeat => true
    case _ => expression.dataType.isInstanceOf[StringType] || expression.dataType == BinaryType
  }

  def of(value: Any, dataType: DataType): Double = (value, dataType) match {
    case (text: UTF8String, _) => text.numBytes.toDouble
    case (bytes: Array[Byte], _) => bytes.length.toDouble
    case (variant: VariantVal, _) => variant.getValue.length.toDouble + variant.getMetadata.length
    case (array: UnsafeArrayData, _) => array.getSizeInBytes.toDouble
    case (array: ArrayData, ArrayType(element, _)) =>
      val contents = if (varies(element)) array.numElements() else 0
      WordBytes * array.numElements() + Iterator.range(0, contents).map(ofField(array, _, element)).sum
    case (map: MapData, MapType(keys, values, _)) =>
      of(map.keyArray(), ArrayType(keys)) + of(map.valueArray(), ArrayType(values))
    case (row: InternalRow, StructType(fields)) =>
      fields.indices.map(field => WordBytes + ofField(row, field, fields(field).dataType)).sum
    case _ => 0
  }

  def forecast(call: Expression): Option[Forecast] = {
    def size(argument: Int => Any, index: Int) = of(argument(index), call.children(index).dataType)
    def count(argument: Int => Any, index: Int) = number(argument(index))
    def about(bytes: (Int => Any) => Double) = Some(Forecast(isUpperBound = false)(bytes))
    def atMost(bytes: (Int => Any) => Double) = Some(Forecast(isUpperBound = true)(bytes))
    def rest(argument: Int => Any) = call.children.indices.drop(1).map(size(argument, _))
    def padded(argument: Int => Any) = argument(2) match {
      case _: UTF8String | _: Array[Byte] if size(argument, 2) == 0 => count(argument, 1).min(size(argument, 0))
      case _ => count(argument, 1)
    }
    call match {
      case _: StringRepeat => about(argument => size(argument, 0) * count(argument, 1))
      case _: ArrayRepeat => about(argument => (WordBytes + size(argument, 0)) * count(argument, 1))
      case _: StringSpace => about(count(_, 0))
      case _: StringLPad | _: StringRPad | _: BinaryPad => about(padded)
      case pad: StaticInvoke if pad.functionName == "lpad" || pad.functionName == "rpad" => about(padded)
      case _: ArrayInsert => about(argument => WordBytes * count(argument, 1).abs)
      case sequence: Sequence => about(argument => WordBytes * length(sequence, argument))
      case _: RandStr => atMost(count(_, 0))
      case _: FormatNumber => atMost(argument => if (argument(1).isInstanceOf[UTF8String]) 0 else count(argument, 1))
      case _: FormatString =>
        atMost { argument =>
          val longest = rest(argument).maxOption.getOrElse(0.0)
          val specifiers = FormatSpecifier.findAllMatchIn(String.valueOf(argument(0)))
          specifiers.map(_.subgroups.flatMap(Option(_)).flatMap(_.toDoubleOption).sum + longest).sum
        }
      case _: StringReplace => atMost(argument => size(argument, 0) / size(argument, 1).max(1) * size(argument, 2))
      case _: RegExpReplace => atMost(argument => size(argument, 0) * size(argument, 2))
      case _: ArrayJoin => atMost(argument => size(argument, 0) / WordBytes * rest(argument).sum)
      case _: ConcatWs =>
        atMost { argument =>
          val arrays = call.children.indices.filter(call.children(_).dataType.isInstanceOf[ArrayType])
          size(argument, 0) * (call.children.size + arrays.map(size(argument, _)).sum / WordBytes)
        }
      case _ => None
    }
  }

  /** A closer bound for a replacement, at the price of searching its text. */
  def byMatches(call: Expression, values: Array[Any]): Option[Double] = (call, values) match {
    case (replace: StringReplace, Array(text: UTF8String, sought: UTF8String, replacement: UTF8String))
        if CollationFactory.fetchCollation(replace.collationId).isUtf8BinaryType =>
      def bytewise(string: UTF8String) = new String(string.getBytes, ISO_8859_1)
      Some(text.numBytes + StringUtils.countMatches(bytewise(text), bytewise(sought)).toDouble * replacement.numBytes)
    case (replace: RegExpReplace, Array(text: UTF8String, sought, replacement: UTF8String, position: Int)) =>
      val (source, references) = (text.toString, replacement.toString.count(_ == '$'))
      val matcher = RegExpUtils.getPatternAndLastRegex(sought, call.prettyName, replace.collationId)._1.matcher(source)
      matcher.region((position - 1).min(source.length), source.length)
      var characters = source.length.toDouble
      while (matcher.find()) {
        val longestGroup = (0 to matcher.groupCount).map(group => matcher.end(group) - matcher.start(group)).max
        characters += replacement.numBytes + references.toDouble * longestGroup
      }
      Some(characters * text.numBytes / source.length)
    case _ => None
  }

  private def ofField(holder: SpecializedGetters, index: Int, dataType: DataType): Double =
    if (!varies(dataType) || holder.isNullAt(index)) 0 else of(holder.get(index, dataType), dataType)

  private def number(value: Any): Double = if (value == null) 0 else value.asInstanceOf[Number].doubleValue

  /** Times are reckoned in microseconds. A step that leads nowhere is Spark's to refuse. */
  def length(sequence: Sequence, argument: Int => Any): Double = {
    def exactly(index: Int): BigDecimal = (argument(index), sequence.children(index).dataType) match {
      case (step: CalendarInterval, _) =>
        BigDecimal(step.months * ShortestMonthMicros + step.days.toDouble * MICROS_PER_DAY) + step.microseconds
      case (months: Int, _: YearMonthIntervalType) => BigDecimal(months * ShortestMonthMicros)
      case (days: Int, DateType) => BigDecimal(days) * MICROS_PER_DAY
      case (value, _) => BigDecimal(value.asInstanceOf[Number].longValue)
    }
    if (sequence.children.indices.exists(argument(_) == null)) 0
    else {
      val span = (exactly(1) - exactly(0)).toDouble
      val unit = if (sequence.start.dataType.isInstanceOf[NumericType]) 1 else MICROS_PER_DAY
      val step = if (sequence.stepOpt.isDefined) exactly(2).toDouble else span.sign * unit
      if (step == 0) 0 else span / step
    }
  }
}
