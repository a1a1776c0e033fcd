package hypercube.spark.runtime.scope

import scala.jdk.CollectionConverters._

import com.sun.jna.ptr.{IntByReference, PointerByReference}
import com.sun.jna.{Function => NativeFunction, Library, Native, NativeLibrary, Pointer}
import org.slf4j.LoggerFactory

/**
 * Raises a `ThreadDeath` in a thread that never looks at an interrupt.
 *
 * Java 20 took that out of `Thread`. The JVM's interface for debuggers, JVMTI, has it in every version, and needs no
 * option at the start. See journal/bugs/no-thread-stop-after-java-19.md.
 */
private[spark] object ThreadStopper {
  private val MostPauses = 100

  // From jni.h and jvmti.h. A function is known by its place in its interface's table.
  private val JvmtiVersion = 0x30010200
  private val GetEnv = 6
  private val SuspendThread = 4
  private val ResumeThread = 5
  private val StopThread = 6
  private val AddCapabilities = 141
  private val CanSignalThread = 1 << 10
  private val CanSuspend = 1 << 20
  private val Success = 0

  private val PassingObjects = Map[String, Any](Library.OPTION_ALLOW_OBJECTS -> true).asJava

  /** A debugger, for one, leaves nobody else the right to suspend threads. */
  private lazy val jvmti: Option[Pointer] =
    try Some(connect())
    catch {
      case failure @ (_: RuntimeException | _: LinkageError) =>
        LoggerFactory.getLogger(getClass).warn("This JVM cannot stop a thread, so endless work keeps its core", failure)
        None
    }

  /**
   * Holds the thread still meanwhile, so that it is stopped where it was seen. Tells whether it was, and has left that place.
   *
   * @param isInSafeCode reads the thread's stack, and needs no lock that the thread could hold
   */
  def stopIf(thread: Thread)(isInSafeCode: => Boolean): Boolean = {
    val isSent = isInSafeCode && jvmti.exists(sendIf(_, thread)(isInSafeCode))
    // Java 17 often puts off the stop of compiled code until the thread's next pause, which reading its stack causes.
    // See journal/bugs/stop-arrives-late.md.
    if (isSent) Iterator.range(0, MostPauses).takeWhile(_ => isInSafeCode).foreach(_ => Thread.sleep(1))
    isSent && !isInSafeCode
  }

  private def sendIf(jvmti: Pointer, thread: Thread)(isInSafeCode: => Boolean): Boolean = {
    val death = new ThreadDeath
    succeeds(jvmti, SuspendThread, thread) && {
      try isInSafeCode && succeeds(jvmti, StopThread, thread, death)
      finally succeeds(jvmti, ResumeThread, thread)
    }
  }

  private def connect(): Pointer = {
    val (jvm, jvmti) = (new PointerByReference, new PointerByReference)
    val find = NativeLibrary.getProcess.getFunction("JNI_GetCreatedJavaVMs")
    require(find.invokeInt(Array(jvm, Int.box(1), new IntByReference)) == Success, "The JVM was not found")
    require(succeeds(jvm.getValue, GetEnv, jvmti, Int.box(JvmtiVersion)), "The JVM has no JVMTI")
    val capabilities = Array(CanSignalThread | CanSuspend, 0, 0, 0)
    require(succeeds(jvmti.getValue, AddCapabilities, capabilities), "The JVM lets us neither suspend nor stop threads")
    jvmti.getValue
  }

  private def succeeds(interface: Pointer, function: Int, arguments: AnyRef*): Boolean = {
    val address = interface.getPointer(0).getPointer(function.toLong * Native.POINTER_SIZE)
    NativeFunction.getFunction(address).invoke(classOf[Integer], (interface +: arguments).toArray, PassingObjects) ==
      Int.box(Success)
  }
}
