package hypercube.conformance

/** @param text the rows, one to a line, or the class of the error and its parameters */
private final case class StatementOutput(schema: String, text: String) {
  def lines: Seq[String] = text.split("\n", -1).toSeq
}

/** What a statement of Spark's SQL tests gave, beside its golden result. Statements are numbered from 0 in each file. */
private final case class StatementResult(number: Int, sql: String, golden: StatementOutput, actual: StatementOutput) {

  /** Whether the two are the same, up to the order of rows and the text of plans. */
  def agrees: Boolean = actual.schema == golden.schema && (showsPlan || actual.lines.sorted == golden.lines.sorted)

  override def toString: String = {
    def few(lines: Seq[String]) = lines.take(12).map("\n    " + _.take(400)).mkString
    s"""Statement $number: $sql
       |  golden: ${golden.schema}, ${golden.lines.size} lines, of which these are missing:""".stripMargin +
      few(golden.lines.diff(actual.lines)) +
      s"\n  actual: ${actual.schema}, ${actual.lines.size} lines, of which these are extra:" +
      few(actual.lines.diff(golden.lines))
  }

  /** EXPLAIN reports a failure to plan as text, which must not pass for a plan. */
  private def showsPlan =
    golden.schema == "struct<plan:string>" && Seq(golden, actual).forall(_.text.contains("== Physical Plan =="))
}
