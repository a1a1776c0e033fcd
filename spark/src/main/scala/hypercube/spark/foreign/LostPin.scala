package hypercube.spark.foreign

import hypercube.core.error.{CodedException, ErrorCode}

/** The failure of a query whose table can no longer be read as it was when the batch pinned it. Queries of other tables go on. */
private object LostPin {
  def apply(what: String): CodedException =
    new CodedException(ErrorCode.FILE_NOT_FOUND, s"$what Run the night again with another --out.")
}
