package hypercube.spark.limits

import java.lang.management.ManagementFactory
import java.util.{Collections, IdentityHashMap}
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._

import com.sun.management.ThreadMXBean
import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.{GenericInternalRow, UnsafeArrayData, UnsafeRow}
import org.apache.spark.sql.catalyst.util.{GenericArrayData, MapData}
import org.apache.spark.unsafe.types.UTF8String

/**
 * Measures the groups that one aggregate function of one task is gathering, and fails the task before they fill the heap.
 * They may take a quarter of it. If all of an executor's take over half, those fail that have more than the average.
 *
 * Groups grow by no more than their thread allocates. So they are measured only when it has allocated a quarter of their
 * last size, which makes the cost a constant for each row.
 */
private final class GroupMeter(function: String) {
  import GroupMeter._

  private val open = Collections.newSetFromMap(new IdentityHashMap[Iterable[Any], java.lang.Boolean])
  private var latest: Iterable[Any] = null
  private var rowsUntilLook: Int = 1
  private var allocatedAtLook: Long = threads.getCurrentThreadAllocatedBytes
  private var measuringDue: Long = allocatedAtLook + LeastStepBytes
  private var isCharged: Boolean = false

  Option(TaskContext.get()).foreach(_.addTaskCompletionListener[Unit](_ => discharge()))

  def grown(group: Iterable[Any]): Iterable[Any] = {
    if (group ne latest) {
      latest = group
      open.add(group)
    }
    rowsUntilLook -= 1
    if (rowsUntilLook == 0) look()
    group
  }

  def ended(group: Iterable[Any]): Iterable[Any] = {
    latest = null
    open.remove(group)
    if (isCharged && open.isEmpty) discharge()
    group
  }

  private def look(): Unit = {
    val allocated = threads.getCurrentThreadAllocatedBytes
    rowsUntilLook = if (allocated - allocatedAtLook < LeastStepBytes / SmallRowsPerLook) SmallRowsPerLook else 1
    allocatedAtLook = allocated
    if (allocated >= measuringDue) {
      val bytes = open.iterator.asScala.map(bytesOfGroup).sum
      measuringDue = threads.getCurrentThreadAllocatedBytes + LeastStepBytes.max(bytes / 4)
      if (bytes < LeastStepBytes) discharge() else charge(bytes)
    }
  }

  private def charge(bytes: Long): Unit = {
    isCharged = true
    charges.put(this, bytes)
    val all = charges.values.asScala.toSeq
    if (bytes > HeapBytes / 4 || all.sum > HeapBytes / 2 && bytes * all.size >= all.sum) {
      discharge()
      throw new CodedException(
        ErrorCode.OUT_OF_MEMORY,
        f"$function has gathered $bytes%,d bytes in one task, which is too much for a heap of $HeapBytes%,d. " +
          "Group by more columns, or filter the rows first."
      )
    }
  }

  private def discharge(): Unit = {
    charges.remove(this)
    isCharged = false
  }
}

private object GroupMeter {
  private val HeapBytes: Long = Runtime.getRuntime.maxMemory
  private val LeastStepBytes: Long = HeapBytes / 512
  private val SmallRowsPerLook: Int = 32

  /** An object's header, its small fields, and the reference to it. */
  private val ObjectBytes: Long = 28

  private val threads: ThreadMXBean = ManagementFactory.getThreadMXBean.asInstanceOf[ThreadMXBean]
  private val charges = new ConcurrentHashMap[GroupMeter, Long]

  private def bytesOfGroup(group: Iterable[Any]): Long = group match {
    case set: collection.Set[_] => bytesOfAll(set.iterator) + ObjectBytes * set.size
    case _ => bytesOfAll(group.iterator)
  }

  private def bytesOfAll(values: Iterator[Any]): Long = values.foldLeft(0L)(_ + bytesOf(_))

  /** Merged values point into shared arrays, which Spark's `SizeEstimator` would count once for each value that it samples. */
  private def bytesOf(value: Any): Long = ObjectBytes + (value match {
    case text: UTF8String => ObjectBytes + text.numBytes
    case bytes: Array[Byte] => bytes.length.toLong
    case row: UnsafeRow => ObjectBytes + row.getSizeInBytes
    case row: GenericInternalRow => bytesOfAll(row.values.iterator)
    case array: UnsafeArrayData => ObjectBytes + array.getSizeInBytes
    case array: GenericArrayData => bytesOfAll(array.array.iterator)
    case map: MapData => bytesOf(map.keyArray()) + bytesOf(map.valueArray())
    case (counted, _) => bytesOf(counted)
    case _ => 0L
  })
}
