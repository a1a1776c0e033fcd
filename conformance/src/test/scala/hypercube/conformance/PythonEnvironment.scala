package hypercube.conformance

import java.nio.file.{Files, Path}

import scala.sys.process._

/** A virtual environment under `target`, with packages from PyPI. */
private final class PythonEnvironment(name: String, packages: String*) {
  private val folder = Path.of("target", name).toAbsolutePath
  private val python = folder.resolve("bin/python")

  if (!Files.exists(python)) Seq("python3", "-m", "venv", folder.toString).!!
  run(Seq("-m", "pip", "install", "--quiet", "--disable-pip-version-check") ++ packages: _*)

  /** Throws if Python fails. */
  def run(arguments: String*): Unit = (python.toString +: arguments).!!
}
