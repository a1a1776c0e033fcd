package org.apache.spark.sql.hypercube

import java.io.{IOException, InputStream, OutputStream, PushbackInputStream}
import java.nio.ByteBuffer

import net.jpountz.lz4.{LZ4BlockInputStream, LZ4BlockOutputStream, LZ4Compressor, LZ4Factory}
import net.jpountz.xxhash.XXHashFactory
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{SparkConf, TaskContext}
import org.apache.spark.io.LZ4CompressionCodec

/** Bytes are not those that were written. It is no `EOFException`, which Spark's readers take for the end of the rows. */
final class DamagedBytesException(cause: IOException)
    extends IOException(s"A scratch file is damaged or cut short: ${cause.getMessage}", cause)

object DamagedBytesException {
  def caused(failure: Throwable): Boolean = ExceptionUtils.indexOfType(failure, classOf[DamagedBytesException]) >= 0
}

/** Spark's LZ4, whose blocks have checksums, with a reader that also insists on the mark at the end of each stream. */
final class CheckedLz4Codec(conf: SparkConf) extends LZ4CompressionCodec(conf) {
  override def compressedInputStream(compressed: InputStream): InputStream = new WholeLz4Streams(compressed)

  override def compressedOutputStream(file: OutputStream): OutputStream =
    if (CheckedLz4Codec.isCompressing.get) super.compressedOutputStream(file) else WholeLz4Streams.uncompressed(file)
}

private object CheckedLz4Codec {
  private val isCompressing = ThreadLocal.withInitial[Boolean](() => true)

  /** What the task's own thread writes from now on keeps its format and its checksums. Only that thread may call this. */
  def stopCompressingFor(task: TaskContext): Unit = {
    isCompressing.set(false)
    task.addTaskCompletionListener[Unit](_ => isCompressing.remove())
  }
}

/** Reads one or more streams that follow each other, as a shuffle's partitions do. */
private final class WholeLz4Streams(compressed: InputStream) extends InputStream {
  import WholeLz4Streams._

  private val source = new PushbackInputStream(compressed)
  private val checksum = hashes.newStreamingHash32(Seed).asChecksum
  private var stream = nextStream()

  override def read(): Int = fromAnyStream(stream.read())

  override def read(into: Array[Byte], offset: Int, length: Int): Int = fromAnyStream(stream.read(into, offset, length))

  override def available(): Int = stream.available()

  override def close(): Unit = source.close()

  @inline private def fromAnyStream(read: => Int): Int = try {
    var result = read
    while (result < 0 && hasMore) {
      stream = nextStream()
      result = read
    }
    result
  } catch { case damage: IOException => throw new DamagedBytesException(damage) }

  private def hasMore: Boolean = {
    val byte = source.read()
    if (byte >= 0) source.unread(byte)
    byte >= 0
  }

  private def nextStream() = new LZ4BlockInputStream(source, decompressor, checksum, true)
}

private object WholeLz4Streams {

  /** That of Spark's writer. */
  private val Seed = 0x9747b28c
  private val hashes = XXHashFactory.fastestInstance()
  private val decompressor = LZ4Factory.fastestInstance().fastDecompressor()
  private val BlockBytes = 32 << 10

  def uncompressed(file: OutputStream): OutputStream =
    new LZ4BlockOutputStream(file, BlockBytes, NoGain, hashes.newStreamingHash32(Seed).asChecksum, false)

  /** The stream stores a block as it is if its compressor reports no gain. */
  private object NoGain extends LZ4Compressor {
    override def compress(from: Array[Byte], start: Int, length: Int, to: Array[Byte], at: Int, room: Int): Int = length
    override def compress(from: ByteBuffer, start: Int, length: Int, to: ByteBuffer, at: Int, room: Int): Int = length
  }
}
