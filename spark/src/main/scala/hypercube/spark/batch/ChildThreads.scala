package hypercube.spark.batch

import java.util.concurrent.{ExecutionException, FutureTask}

/** Runs work on new threads. They inherit the session and Spark's local properties, so their jobs count as the caller's. */
private object ChildThreads {
  def start[T](work: => T): FutureTask[T] = {
    val task = new FutureTask[T](() => work)
    val thread = new Thread(task, "hypercube-sampling")
    thread.setDaemon(true)
    thread.start()
    task
  }

  /** A thread for each item. If one fails or the caller is interrupted, the others are interrupted too. */
  def map[A, B](items: Seq[A])(work: A => B): Seq[B] = {
    val tasks = items.map(item => start(work(item)))
    try tasks.map(_.get())
    catch { case failed: ExecutionException => throw failed.getCause }
    finally tasks.foreach(_.cancel(true))
  }
}
