package org.apache.spark.sql.hypercube

import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.errors.QueryCompilationErrors
import org.apache.spark.sql.execution.command.SaveAsV1TableCommand

/** The command of a DataFrame's `saveAsTable` in Spark's own catalog. */
object SaveAsTable {
  def unapply(plan: LogicalPlan): Option[(CatalogTable, SaveMode, LogicalPlan)] =
    Some(plan).collect { case save: SaveAsV1TableCommand => (save.tableDesc, save.mode, save.query) }

  def overwritesItsSource(table: TableIdentifier): Throwable =
    QueryCompilationErrors.cannotOverwriteTableThatIsBeingReadFromError(table)
}
