"""The day's load and then the night, as an Airflow 3 DAG.

Airflow's workers need the command line on their PATH, and an operator's token in HYPERCUBE_TOKEN. Set the variables
`hypercube_gateways`, `hypercube_inbox`, `hypercube_queries` and `hypercube_results`.
Every step is safe to repeat: the load has a key, and a night does only what is missing.
"""

import json
import subprocess
from datetime import datetime, timedelta

from airflow.sdk import Variable, dag, task
from airflow.sdk.exceptions import AirflowFailException

BAD_INPUT = 2


def hypercube(command, *arguments):
    """Progress goes to the task's log. Airflow retries any failure but bad input, which would fail again."""
    gateways = Variable.get("hypercube_gateways")
    done = subprocess.run(["hypercube", command, *arguments, "--connect", gateways, "--json"], stdout=subprocess.PIPE)
    if done.returncode == BAD_INPUT:
        raise AirflowFailException(json.loads(done.stdout)["error"]["message"])
    done.check_returncode()
    return json.loads(done.stdout)


@dag(
    schedule="0 0 * * *",
    start_date=datetime(2027, 1, 1),
    max_active_runs=1,
    default_args={"retries": 5, "retry_delay": timedelta(minutes=2)},
)
def hypercube_night():
    @task
    def load(ds=None):
        transfers = f"{Variable.get('hypercube_inbox')}/{ds}/transfers"
        return hypercube("load", "--append", "--key", f"day-{ds}", f"transfers={transfers}")["version"]

    @task
    def night(version, ds=None):
        queries, out = Variable.get("hypercube_queries"), f"{Variable.get('hypercube_results')}/{ds}"
        return hypercube("night", queries, "--out", out, "--version", str(version), "--deadline", "06:00")["seconds"]

    night(load())


hypercube_night()
