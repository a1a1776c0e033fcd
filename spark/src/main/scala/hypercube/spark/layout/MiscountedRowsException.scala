package hypercube.spark.layout

import hypercube.spark.logical.TableSnapshot

/** A scan gave other rows than its table has, so no query may go on with that scan. */
private[spark] final class MiscountedRowsException(table: TableSnapshot, found: Long)
    extends IllegalStateException(s"A scan of ${table.name} gave $found of ${table.rows} rows")
