"""SeaweedFS on a loopback address of its own: S3, and an Iceberg REST catalog."""

import json
import os
import random
import shutil
import socket
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[4]
WEED = shutil.which("weed", path=os.pathsep.join([str(ROOT / "target/seaweedfs/bin"), os.environ["PATH"]]))
KEY, SECRET, REGION = "test-key", "test-secret", "us-east-1"
# No client may look for credentials or a region anywhere else.
AWS_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET,
    "AWS_REGION": REGION,
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
}


class S3Server:
    def __init__(self, folder):
        chance = random.SystemRandom()
        self.host = "127." + ".".join(str(chance.randint(2, 254)) for _ in range(3))
        # With their gRPC ports, 10,000 higher, these stay below the ports that the system hands out.
        first = chance.randrange(16000, 22000, 10)
        names = ("master.port", "volume.port", "filer.port", "s3.port", "s3.port.iceberg")
        self.ports = {name: first + offset for offset, name in enumerate(names)}
        self.folder = folder

    def __enter__(self):
        user = {"name": "admin", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        (self.folder / "users.json").write_text(json.dumps({"identities": [user]}))
        flags = self.ports | {
            "ip": self.host,
            "ip.bind": self.host,
            "dir": self.folder,
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 256,
            "volume.max": 100,
            "volume.minFreeSpace": "0",
            "s3": "true",
            "s3.config": self.folder / "users.json",
        }
        with open(self.folder / "log", "w") as log:
            command = [WEED, "server", *(f"-{name}={value}" for name, value in flags.items())]
            self.process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)
        try:
            self._await_ports()
            self._shell("s3.bucket.create -name results\ns3tables.bucket -create -name lake -account admin\n")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *failure):
        self.process.kill()
        self.process.wait()

    def spark_settings(self):
        s3, rest = (f"http://{self.host}:{self.ports[name]}" for name in ("s3.port", "s3.port.iceberg"))
        catalog = {
            "type": "rest",
            "uri": rest,
            "prefix": "lake",
            "warehouse": "s3://lake/",
            "cache-enabled": "false",
            "rest-metrics-reporting-enabled": "false",
            "rest.auth.type": "sigv4",
            "rest.auth.sigv4.delegate-auth-type": "none",
            "rest.signing-name": "s3",
            "rest.signing-region": REGION,
            "rest.access-key-id": KEY,
            "rest.secret-access-key": SECRET,
            "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
            "client.region": REGION,
            "s3.endpoint": s3,
            "s3.path-style-access": "true",
            "s3.access-key-id": KEY,
            "s3.secret-access-key": SECRET,
        }
        s3a = {
            "endpoint": s3,
            "endpoint.region": REGION,
            "path.style.access": "true",
            "aws.credentials.provider": "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
            "access.key": KEY,
            "secret.key": SECRET,
        }
        return {
            "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            **{f"spark.sql.catalog.lake.{name}": value for name, value in catalog.items()},
            **{f"spark.hadoop.fs.s3a.{name}": value for name, value in s3a.items()},
        }

    def _await_ports(self):
        for port in self.ports.values():
            while not is_listening(self.host, port):
                assert self.process.poll() is None, (self.folder / "log").read_text()
                time.sleep(0.1)

    def _shell(self, commands):
        addresses = (f"-{role}={self.host}:{self.ports[role + '.port']}" for role in ("master", "filer"))
        subprocess.run([WEED, "shell", *addresses], input=commands, text=True, check=True, cwd=self.folder)


def is_listening(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0
