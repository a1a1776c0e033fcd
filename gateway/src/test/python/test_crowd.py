"""400 analysts at once, each with a token and a connection of their own, beside one who asks for too much."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ACCOUNTS

ANALYSTS = 400
GREEDY_QUERIES = 60
# Of short tasks, since Spark takes no core from a task that has begun.
ENDLESS = "SELECT sum(hash(id)) FROM range(0, 200000000000, 1, 20000)"
RINGS_FROM = """SELECT count(*) + {n} AS answer FROM edges a
JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src WHERE a.src < {below}"""


@pytest.mark.timeout(600)
def test_all_get_exact_answers_beside_a_greedy_user(gateway, admin, add_user):
    sessions = [gateway.connect(add_user(f"analyst-{n}")) for n in range(ANALYSTS)]
    greedy = gateway.connect(add_user("greedy"))
    together = threading.Barrier(ANALYSTS)

    def ask(n):
        below = 1 + n % ACCOUNTS
        together.wait()
        start = time.monotonic()
        assert sessions[n].sql(RINGS_FROM.format(n=n, below=below)).collect()[0].answer == 3 * below + n
        return time.monotonic() - start

    with ThreadPoolExecutor(ANALYSTS + GREEDY_QUERIES) as threads:
        hogs = [threads.submit(greedy.sql, "CALL run(:sql)", {"sql": ENDLESS}) for _ in range(GREEDY_QUERIES)]
        try:
            while sum(hog.done() for hog in hogs) < GREEDY_QUERIES - 4 - 32:
                time.sleep(0.1)
            seconds = list(threads.map(ask, range(ANALYSTS)))
            refused = [str(hog.exception()) for hog in hogs if hog.done()]
            running = admin.sql("CALL queries()").where("owner = 'greedy' AND phase <> 'queued'").collect()
        finally:
            admin.sql("CALL revoke_user('greedy')")

    assert len(running) == 4
    assert len(refused) == GREEDY_QUERIES - 4 - 32 and all("[LIMIT_REACHED]" in why for why in refused)
    print(f"{ANALYSTS} answers: median {statistics.median(seconds):.1f} s, slowest {max(seconds):.1f} s")
