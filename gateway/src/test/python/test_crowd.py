"""400 analysts at once, each with a token and a connection of their own, beside one who asks for too much."""

import json
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from conftest import ACCOUNTS, ADMIN_TOKEN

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


@pytest.mark.timeout(120)
def test_an_analysts_endless_tasks_leave_the_night_its_cores(own_gateway):
    admin = own_gateway.connect(ADMIN_TOKEN)
    greedy = own_gateway.connect(admin.sql("CALL add_user('greedy')").first().token)
    threads = ThreadPoolExecutor()
    hog = threads.submit(greedy.sql, "CALL run('SELECT sum(hash(id)) FROM range(0, 1e15, 1, 4)')")
    while not any(query.phase.startswith("step") for query in admin.sql("CALL queries()").collect()):
        assert not hog.done(), hog.result()
        time.sleep(0.1)

    night = threads.submit(admin.sql, "CALL run('SELECT sum(id) FROM range(9)', analyst => 'bo')")
    assert wait([night], timeout=60).done, "The night is starved"
    assert json.loads(night.result().first().report)["result_rows"] == 1
    assert not hog.done(), "The analyst's query is stopped, although it only had to lend its slots"
    admin.sql("CALL revoke_user('greedy')")


@pytest.mark.timeout(300)
def test_an_analysts_batches_leave_the_night_a_layout(own_gateway):
    gateway, admin = own_gateway, own_gateway.connect(ADMIN_TOKEN)
    file = gateway.folder / "keys.csv"
    file.write_text("x,y,z\n" + "".join(f"{n},{n},{n}\n" for n in range(100)))
    admin.sql("CALL load(map('keys', array(:file)))", {"file": str(file)})
    pairs = "SELECT {0} FROM keys a JOIN keys b ON a.{1} = b.{1} WHERE a.x = 7"
    token = admin.sql("CALL add_user('hoarder')").first().token

    def run_in_a_batch(session, sql):
        session.sql("CALL check(:sql, expect => true)", {"sql": sql})
        return session.sql("CALL explain_analyze(:sql)", {"sql": sql}).first().report

    with ThreadPoolExecutor() as threads:
        try:
            for running, key in enumerate("xy", 1):
                # It makes 10^15 rows of its one pair, in one task.
                endless = f"""SELECT max(hash(i, j, k)) FROM ({pairs.format("a.y + b.z AS v", key)})
                    LATERAL VIEW explode(sequence(v, 100000)) AS i LATERAL VIEW explode(sequence(i, 100000 + i)) AS j
                    LATERAL VIEW explode(sequence(j, 100000 + j)) AS k"""
                batch = threads.submit(run_in_a_batch, gateway.connect(token), endless)
                while admin.sql("CALL queries()").where("owner = 'hoarder' AND phase = 'joining'").count() < running:
                    assert not batch.done(), batch.result()
                    time.sleep(0.1)
            report = run_in_a_batch(admin, pairs.format("count(*)", "z"))
        finally:
            admin.sql("CALL revoke_user('hoarder')")

    assert "other batches are using" not in report, "The night runs unreduced"
