package hypercube.spark.layout

import scala.collection.mutable

import hypercube.spark.runtime.scope.QueryScope

/**
 * For each running query, where the first of its reductions whose survivors are read by their key has left them in one layout. Its
 * later ones go there too, so that their rows meet without an exchange.
 */
private[spark] final class QueryPlacements {
  private val first = mutable.WeakHashMap.empty[QueryScope, FixedPlacement]

  private[layout] def of(query: QueryScope): Option[FixedPlacement] = synchronized(first.get(query.root))

  private[layout] def offer(query: QueryScope, placement: FixedPlacement): Unit =
    synchronized(first.getOrElseUpdate(query.root, placement))
}
