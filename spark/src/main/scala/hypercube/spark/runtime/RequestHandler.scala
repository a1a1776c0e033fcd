package hypercube.spark.runtime

/**
 * Answers what executors ask about one round, reduction or layout. It must not wait, since few threads serve them all,
 * but it may return a Scala `Future` of the answer.
 */
private[spark] trait RequestHandler {
  def answer(request: DriverRequest): Any
}
