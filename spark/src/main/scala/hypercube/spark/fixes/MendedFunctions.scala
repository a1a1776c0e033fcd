package hypercube.spark.fixes

import org.apache.spark.unsafe.types.UTF8String

import scala.util.matching.Regex

/** What generated code calls in place of, or before, the functions that `MendScalarFunctions` mends. */
object MendedFunctions {
  private val FarthestPosition: Int = Int.MaxValue / 2

  /** From here on, adding 1 to a number's square does not change it. */
  private val Large: Double = 1e9

  private val UnicodeEscape: UTF8String = UTF8String.fromString("\\u")

  /** One escape in JSON: a surrogate pair, or half of one, which is the group, or any other. */
  private val JsonEscape: Regex = "(?i)\\\\(?:ud[89ab]..\\\\ud[c-f]..|(ud[89a-f]..)|.)".r

  /** A position or length, cut short so that the sum of two cannot overflow. */
  def bounded(position: Int): Int = position.max(-FarthestPosition).min(FarthestPosition)

  /** A position that can be negated and incremented. One that had to be changed is still too far for any array. */
  def negatable(position: Int): Int = position.max(Int.MinValue + 2)

  /** Fails as whole seconds do, where Spark would give the nearest timestamp. NaN and infinities go on to give NULL. */
  def withinTimestamps(seconds: Double): Double =
    if (seconds.isFinite && (seconds * 1e6).abs > Long.MaxValue.toDouble)
      throw new ArithmeticException(s"No timestamp lies $seconds seconds from 1970.")
    else seconds

  /** JSON that has half of a surrogate pair becomes malformed, with the cause at its start. Spark would read a `?`. */
  def spoiledIfHalfACharacter(json: UTF8String): UTF8String =
    if (json.contains(UnicodeEscape) && JsonEscape.findAllMatchIn(json.toString).exists(_.group(1) != null))
      UTF8String.fromString(s"Half of a surrogate pair in $json")
    else json

  def reversed(bytes: Array[Byte]): Array[Byte] = bytes.reverse

  /** Loses no digits for negative numbers, or near zero. */
  def asinh(number: Double): Double = {
    val size = number.abs
    val result =
      if (size > Large) StrictMath.log(size) + StrictMath.log(2)
      else StrictMath.log1p(size + size * size / (1 + StrictMath.hypot(1, size)))
    Math.copySign(result, number)
  }

  /** Masks whole characters, even those beyond the basic plane. A null mask leaves its characters as they are. */
  def mask(text: UTF8String, upper: UTF8String, lower: UTF8String, digit: UTF8String, other: UTF8String): UTF8String = {
    def maskOf(character: Int): UTF8String = Character.getType(character) match {
      case Character.UPPERCASE_LETTER => upper
      case Character.LOWERCASE_LETTER => lower
      case Character.DECIMAL_DIGIT_NUMBER => digit
      case _ => other
    }
    if (text == null) null
    else {
      val masked = text.toString.codePoints().map(plain => Option(maskOf(plain)).fold(plain)(_.getChar(0))).toArray
      UTF8String.fromString(new String(masked, 0, masked.length))
    }
  }
}
