import pathlib
import subprocess
import sys

import pytest


@pytest.mark.timeout(240)
def test_a_client_without_pings_learns_that_its_gateway_lost_power(tmp_path):
    if subprocess.run("unshare --net ip link add near type veth peer far", shell=True, capture_output=True).returncode:
        pytest.skip("needs root, network namespaces and iproute2")
    script = pathlib.Path(__file__).with_name("strays.py")
    losses = ["power_loss", "power_loss_and_new_disk"]
    subprocess.run(["unshare", "--net", sys.executable, script, tmp_path, *losses], check=True)
