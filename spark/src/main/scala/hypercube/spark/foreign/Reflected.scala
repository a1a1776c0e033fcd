package hypercube.spark.foreign

import java.lang.reflect.{InvocationHandler, InvocationTargetException, Proxy}

import org.apache.commons.lang3.reflect.{ConstructorUtils, FieldUtils, MethodUtils}

/** Calls the methods of a table format's library. The site chooses its version and its class loader, or has none. */
private final case class Reflected(value: AnyRef) {
  def apply(method: String, arguments: AnyRef*): Reflected =
    result(MethodUtils.invokeMethod(value, method, arguments: _*))

  def field(name: String): Reflected = Reflected(FieldUtils.readField(value, name, true))

  /** The object as one of its interfaces, with fixed answers in the place of some of its methods. */
  def answering(interface: String, answers: Map[String, AnyRef]): Reflected = {
    val handler: InvocationHandler = (_, method, arguments) =>
      answers.getOrElse(method.getName, result(method.invoke(value, Option(arguments).toSeq.flatten: _*)).value)
    Reflected(Proxy.newProxyInstance(value.getClass.getClassLoader, Array[Class[_]](sibling(interface)), handler))
  }

  def is(className: String): Boolean = value.getClass.getName == className

  def isA(className: String): Boolean = sibling(className).isInstance(value)

  def as[T]: T = value.asInstanceOf[T]

  def toOption: Option[Reflected] = Option.when(value != null)(this)

  /** Makes an object of another class of the same library. */
  def construct(className: String, arguments: AnyRef*): Reflected =
    result(ConstructorUtils.invokeConstructor(sibling(className), arguments: _*))

  def callStatic(className: String, method: String, arguments: AnyRef*): Reflected =
    result(MethodUtils.invokeStaticMethod(sibling(className), method, arguments: _*))

  override def toString: String = String.valueOf(value)

  private def sibling(className: String) =
    value.getClass.getClassLoader.loadClass(className).asSubclass(classOf[AnyRef])

  private def result(call: => AnyRef): Reflected =
    try Reflected(call)
    catch { case failed: InvocationTargetException => throw failed.getCause }
}
