"""Where the engine's files are, and how a Spark that is about to start gets them."""

import os
import re
from pathlib import Path

import javaproperties
import pyspark
from pyspark.sql import SparkSession

ENGINE = Path(__file__).with_name("engine")
JAR = ENGINE / "hypercube-spark-runtime.jar"
EXTENSION = "hypercube.runtime.RuntimeExtension"


def configure(builder: SparkSession.Builder) -> SparkSession.Builder:
    """Returns the builder with the extension installed.

    Call it after setting `spark.jars` and `spark.sql.extensions`, which it adds to, and before Spark starts.
    """
    require_supported_spark()
    if pyspark.SparkContext._gateway is not None and not _is_loaded():
        raise RuntimeError("Spark has already started without hypercube, so call configure in a new Python process.")
    settings = _site_defaults() | builder._options
    for name, ours in {"spark.jars": JAR.as_uri(), "spark.sql.extensions": EXTENSION}.items():
        others = [value for value in str(settings.get(name, "")).split(",") if value.strip() not in ("", ours)]
        builder = builder.config(name, ",".join([*others, ours]))
    return builder


def require_supported_spark() -> None:
    """The jar refuses too, but only once a JVM has started, and inside a stack trace."""
    if not (4, 1, 3) <= tuple(map(int, re.findall(r"\d+", pyspark.__version__)[:3])) < (4, 2):
        raise RuntimeError(f"hypercube needs Spark 4.1.3 or a later 4.1, and this is Spark {pyspark.__version__}.")


def spark_home() -> Path:
    from pyspark.find_spark_home import _find_spark_home  # A client of Spark Connect has none.

    return Path(_find_spark_home())


def _is_loaded() -> bool:
    return EXTENSION in pyspark.SparkConf().get("spark.sql.extensions", "")


def _site_defaults() -> dict[str, str]:
    """A builder's setting replaces that of spark-defaults.conf, where a site may name its table format's jars."""
    file = Path(os.environ.get("SPARK_CONF_DIR", spark_home() / "conf"), "spark-defaults.conf")
    return javaproperties.loads(file.read_text(encoding="utf-8")) if file.exists() else {}
