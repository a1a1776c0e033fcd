package hypercube.spark.runtime.codegen

import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.internal.SQLConf

/**
 * A session's SQL settings, which some expressions read as they run. Spark hands them to the tasks of a SQL execution,
 * and neither to other threads nor to the tasks of a job over a query's RDD.
 */
final case class SessionSettings(values: Map[String, String]) {
  @transient private lazy val conf = {
    val conf = new SQLConf
    values.foreach { case (name, value) => conf.setConfString(name, value) }
    conf
  }

  def applyTo[T](work: => T): T = SQLConf.withExistingConf(conf)(work)
}

object SessionSettings {
  def of(session: SparkSession): SessionSettings =
    SessionSettings(session.sessionState.conf.getAllConfs.filter { case (name, _) => session.conf.isModifiable(name) })
}
