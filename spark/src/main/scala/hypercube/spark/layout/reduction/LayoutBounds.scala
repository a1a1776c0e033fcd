package hypercube.spark.layout.reduction

import scala.jdk.CollectionConverters._

import hypercube.core.layout.LocalLayout
import hypercube.core.query.{Formula, InequalityBound, Measure}
import hypercube.spark.logical.{Divisor, LinearForm, LinearTerm, Selection, ValueBound, WeightedSum}
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._

/** Puts bounds in a layout's terms, as formulas that the core can compute. */
private[spark] object LayoutBounds {
  private val Rounding = 1e-15

  /**
   * None if the core cannot compute a side, or if its table has values for which the bound need not hold.
   *
   * @param low the bound's low side, in which each column has been replaced by an expression of the same type over
   *   `BoundReference`s to the table's columns in the layout. So is `high`
   */
  def of(
      bound: ValueBound,
      lowAtom: Int,
      low: Expression,
      lowTable: LocalLayout.TableSummary,
      highAtom: Int,
      high: Expression,
      highTable: LocalLayout.TableSummary): Option[InequalityBound] = for {
    under <- new Estimator(lowTable).estimate(low, -1, keepsNulls = false)
    over <- new Estimator(highTable).estimate(high, 1, keepsNulls = false)
    stated = bound.between(
      new Measure("", lowAtom, under.formula, false),
      new Measure("", highAtom, over.formula, false))
    widened = (allowance(stated.low, under.error) ++ Seq(stated) ++ allowance(stated.high, over.error))
      .reduce(_.through(_))
    if widened.isSound
  } yield widened

  private def allowance(measure: Measure, error: Double): Seq[InequalityBound] =
    Option.when(error != 0)(new InequalityBound(measure, measure, 1, error, 0)).toSeq

  /** Has a value wherever the expression has one. */
  private final case class Estimate(formula: Formula, error: Double)

  private final class Estimator(table: LocalLayout.TableSummary) {

    /**
     * @param side 1 if the formula must not fall short of the expression's word by more than the error, and -1 if it
     *   must not exceed it by more
     * @param keepsNulls whether the formula must be null wherever the expression is
     */
    def estimate(value: Expression, side: Double, keepsNulls: Boolean): Option[Estimate] = {
      val found = value match {
        case BoundReference(column, dataType, _) =>
          Option.when(WordTypes.hold(dataType))(Estimate(new Formula.Read(column, WordTypes.areFloating(dataType)), 0))
        case Divisor(term) =>
          estimate(term, side, keepsNulls).filter(own => table.extent(own.formula).least > own.error)
        case WeightedSum(terms, weights, constant, error) => sum(terms.zip(weights), constant, error, side, keepsNulls)
        case cast: Cast if LinearForm.keepsWords(cast) => estimate(cast.child, side, keepsNulls)
        case Selection(options) => choice(value, options, side, keepsNulls)
        case _ =>
          LinearForm.of(value).map(_.inWords(value.dataType)).flatMap { form =>
            if (keepsNulls && makesNulls(value, form)) None
            else sum(form.terms.toSeq, form.constant, form.error, side, keepsNulls)
          }
      }
      // Spark does no arithmetic on what we have made up ourselves, and exact types have no values that break a bound.
      val isTame = !WordTypes.areFloating(value.dataType) || value.exists(_.isInstanceOf[WeightedSum])
      found.filter(own => isTame || table.extent(own.formula).magnitude + own.error < Measure.TAME)
    }

    private def sum(
        terms: Seq[(Expression, LinearTerm)],
        constant: Double,
        error: Double,
        side: Double,
        keepsNulls: Boolean): Option[Estimate] =
      all(terms.map { case (term, weight) => estimate(term, side * weight.coefficient.sign, keepsNulls) }).map { own =>
        val weighted = own.zip(terms.map(_._2))
        val errors = weighted.map { case (Estimate(formula, error), LinearTerm(coefficient, blur)) =>
          val size = table.extent(formula).magnitude + error
          coefficient.abs * error + blur * size + Rounding * (terms.size * coefficient.abs * size + constant.abs)
        }
        val multiples = weighted.map { case (term, weight) => new Formula.Multiple(weight.coefficient, term.formula) }
        Estimate(new Formula.Sum(copied(multiples.sortBy(_.toString)), constant), error + errors.sum)
      }

    /**
     * The core does not evaluate the conditions of a CASE, and takes its loosest option. An option that has a value
     * where Spark's is null does no harm only if the loosest is taken, or if no other comes after it.
     */
    private def choice(value: Expression, options: Seq[Expression], side: Double, keepsNulls: Boolean) = {
      val loosest = if (side > 0) Formula.Pick.GREATEST else Formula.Pick.LEAST
      val pick = value match {
        case _: Coalesce => Some(Formula.Pick.FIRST)
        case _: Least => Some(Formula.Pick.LEAST)
        case _: Greatest => Some(Formula.Pick.GREATEST)
        case _ => Option.unless(keepsNulls)(loosest)
      }
      for {
        rule <- pick if options.nonEmpty
        own <- all(options.zipWithIndex.map { case (option, index) =>
          val isHarmless = rule == loosest || rule == Formula.Pick.FIRST && index == options.size - 1
          estimate(option, side, keepsNulls || !isHarmless)
        })
      } yield Estimate(new Formula.Choice(rule, copied(own.map(_.formula))), own.map(_.error).max)
    }

    /** Whether it can be null though none of its terms is, as after an overflow. */
    private def makesNulls(value: Expression, form: LinearForm): Boolean = value.transformDown {
      case term if form.terms.contains(term) => BoundReference(-1, term.dataType, nullable = false)
    }.nullable
  }

  private def all[T](each: Seq[Option[T]]): Option[Seq[T]] = Option.when(each.forall(_.isDefined))(each.flatten)

  private def copied[T](items: Seq[T]): java.util.List[T] = java.util.List.copyOf(items.asJava)
}
