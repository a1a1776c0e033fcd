package hypercube.spark.runtime

import java.util.concurrent.locks.ReentrantLock

import com.google.common.cache.CacheBuilder

/**
 * Keeps values that are costly to make. Those who want one wait for the first of them, and can be interrupted meanwhile. If
 * that one fails or is stopped, the next tries for itself.
 *
 * @param keeping says how keys are compared and how many are kept
 */
private[spark] final class Memo[K <: AnyRef, V](keeping: CacheBuilder[AnyRef, AnyRef] = CacheBuilder.newBuilder) {
  private final class Slot {
    val lock = new ReentrantLock
    var value: Option[V] = None
  }

  private val slots = keeping.build[K, Slot]().asMap

  def apply(key: K)(make: => V): V = {
    val slot = slots.computeIfAbsent(key, _ => new Slot)
    slot.lock.lockInterruptibly()
    try {
      if (slot.value.isEmpty) slot.value = Some(make)
      slot.value.get
    } finally slot.lock.unlock()
  }
}
