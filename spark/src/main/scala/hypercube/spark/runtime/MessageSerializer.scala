package hypercube.spark.runtime

import java.io._
import java.util.concurrent.ConcurrentHashMap

import scala.util.Using

/**
 * Java serialisation between the processes of one Spark application. It finds the classes of this jar, and those of the task's.
 *
 * Most of a small message would be descriptions of its classes' fields, and most of its reading would go into checking them.
 * Both ends have the same jars, so those classes are only named. Nothing that outlives the application may be written so.
 */
object MessageSerializer {
  private val OwnLoader: ClassLoader = getClass.getClassLoader
  private val ownLoaders: Set[ClassLoader] = Iterator.iterate(OwnLoader)(_.getParent).takeWhile(_ != null).toSet
  private val described: ConcurrentHashMap[String, ObjectStreamClass] = new ConcurrentHashMap

  def write(value: Any): Array[Byte] = writeChecking(value)(_ => ())

  /** @param check is shown each class that the value has, and may throw */
  def writeChecking(value: Any)(check: Class[_] => Unit): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    Using.resource(new Writer(bytes, check))(_.writeObject(value))
    bytes.toByteArray
  }

  def read[T](bytes: Array[Byte]): T = new Reader(bytes).readObject().asInstanceOf[T]

  /** Whether the class can be found without a session's jars. */
  def isOwn(found: Class[_]): Boolean = Option(found.getClassLoader).forall(ownLoaders)

  private final class Writer(out: OutputStream, check: Class[_] => Unit) extends ObjectOutputStream(out) {

    /** Java's own classes are described in full, since the two ends may run different releases. */
    override def writeClassDescriptor(description: ObjectStreamClass): Unit = {
      val found: Class[_] = description.forClass
      val isNamed = isOwn(found) && (found.getClassLoader != null || found.isArray)
      writeBoolean(isNamed)
      if (isNamed) {
        writeUTF(description.getName)
        writeLong(description.getSerialVersionUID)
      } else super.writeClassDescriptor(description)
    }

    override def annotateClass(found: Class[_]): Unit = check(found)
  }

  private final class Reader(bytes: Array[Byte]) extends ObjectInputStream(new ByteArrayInputStream(bytes)) {
    override def readClassDescriptor(): ObjectStreamClass =
      if (!readBoolean()) super.readClassDescriptor()
      else {
        val (name, version) = (readUTF(), readLong())
        val own = Option(described.get(name)).getOrElse(ObjectStreamClass.lookupAny(find(name)))
        if (own.getSerialVersionUID != version)
          throw new InvalidClassException(name, "The driver and its executors have different builds of it")
        if (isOwn(own.forClass)) described.putIfAbsent(name, own)
        own
      }

    override def resolveClass(description: ObjectStreamClass): Class[_] =
      if (description.forClass != null) description.forClass
      else
        try super.resolveClass(description)
        catch { case _: ClassNotFoundException => find(description.getName) }

    private def find(name: String): Class[_] =
      try Class.forName(name, false, OwnLoader)
      catch { case _: ClassNotFoundException => Class.forName(name, false, Thread.currentThread.getContextClassLoader) }
  }
}
