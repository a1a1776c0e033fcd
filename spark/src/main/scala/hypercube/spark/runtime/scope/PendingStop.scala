package hypercube.spark.runtime.scope

/**
 * Java 17 often puts off the stop of a thread in compiled code until that thread's next pause. That may come seconds
 * later, when it has gone on to code that must not be stopped. See journal/bugs/stop-arrives-late.md.
 */
private[spark] object PendingStop {
  private val MostPauses = 100

  /** @param isStillThere reads the stack of the thread that has just been stopped, which pauses it */
  def deliver(isStillThere: => Boolean): Unit =
    Iterator.range(0, MostPauses).takeWhile(_ => isStillThere).foreach(_ => Thread.sleep(1))
}
