package hypercube.spark.runtime.scope

import scala.collection.concurrent.TrieMap

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.ColumnarRule

/**
 * A variable of which each session has its own, as each thread has its own `ThreadLocal`. The session holds the value, so
 * the value may refer to the session, as plans do. A weak map by session would never free such a value.
 *
 * A new or cloned session starts without a value, and a session without the extension keeps none.
 */
private[spark] final class SessionLocal[T] {
  import SessionLocal.valuesOf

  def get(session: SparkSession): Option[T] = valuesOf(session).get(this).map(_.asInstanceOf[T])

  def getOrElseUpdate(session: SparkSession, initial: => T): T =
    valuesOf(session).getOrElseUpdate(this, initial).asInstanceOf[T]

  def set(session: SparkSession, value: T): Unit = valuesOf(session).update(this, value)

}

private[spark] object SessionLocal {

  /** For a session that has done its work. A thread that was started for it may keep it for as long as the thread lives. */
  def clear(session: SparkSession): Unit = valuesOf(session).clear()

  private def valuesOf(session: SparkSession): TrieMap[SessionLocal[_], Any] =
    session.sessionState.columnarRules.collectFirst { case own: Values => own.byVariable }.getOrElse(TrieMap.empty)

  /** Spark has no place for an extension's state. But it makes a session's rules once, so this is a rule that does nothing. */
  final class Values extends ColumnarRule {
    private[SessionLocal] val byVariable: TrieMap[SessionLocal[_], Any] = TrieMap.empty
  }
}
