"""The `hypercube` command of the wheel: the checkout's launcher, over PySpark's jars."""

import os
import sys

from hypercube.installation import ENGINE, require_supported_spark, spark_home

BAD_INPUT = 2


def main() -> None:
    try:
        require_supported_spark()
        if sys.argv[1:2] in (["cluster"], ["node"]):
            raise RuntimeError("The wheel has no HDFS, so run a cluster from the archive that packages/archive makes.")
    except RuntimeError as refusal:
        print(refusal, file=sys.stderr)
        sys.exit(BAD_INPUT)
    jars = filter(None, [str(spark_home() / "jars" / "*"), os.environ.get("HYPERCUBE_CLASS_PATH")])
    environment = os.environ | {"HYPERCUBE_CLASS_PATH": os.pathsep.join(jars)}
    os.execvpe("bash", ["bash", str(ENGINE / "hypercube"), *sys.argv[1:]], environment)
