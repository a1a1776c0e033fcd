"""Nights through SQL alone, on a secure gateway."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ACCOUNTS

RINGS = """SELECT count(*) AS rings FROM edges x JOIN edges y ON x.dst = y.src
           JOIN edges z ON y.dst = z.src AND z.dst = x.src"""
ENDLESS = "SELECT sum(hash(id)) FROM range(1000000000000000)"


def night(session, queries, out, more=""):
    return session.sql(f"CALL night(:queries, :out{more})", {"queries": json.dumps(queries), "out": out}).first()


def outcomes(log):
    return {query["name"]: query.get("error", {}).get("code", query["status"]) for query in json.loads(log)["queries"]}


def eventually(condition, seconds=20):
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.1)


def test_a_night_has_its_submitters_rights(gateway, ann):
    queries = {
        "a/rings": RINGS,
        "b/rings": RINGS,
        "command": "SET spark.hypercube.enabled = false",
        "file": f"SELECT * FROM text.`{gateway.folder}/admin`",
        "../bob/x": "SELECT 1",
        "a*": "SELECT 2",
    }
    answer = night(ann, queries, "rights")
    found = outcomes(answer.night)
    assert [name for name in found if found[name] == "complete"] == ["a/rings", "b/rings"]
    assert (found["command"], found["../bob/x"], found["a*"]) == ("FORBIDDEN", "BAD_OPTION", "FORBIDDEN")
    assert ann.read.parquet(f"{answer.out}/b/rings").first().rings == 3 * ACCOUNTS
    ran = [line for line in gateway.audit() if line.get("out") == f"{answer.out}/a/rings"]
    assert {(line["user"], line["analyst"]) for line in ran} == {("ann", "ann")}


@pytest.mark.parametrize(
    "mistake",
    [
        "SELECT `[BAD_CREDENTIALS] x` FROM edges",
        "SELECT raise_error('[GATEWAY_UNAVAILABLE] x') FROM edges",
        "SELECT int('[TOO_FEW_WORKERS] ' || src) FROM edges",
    ],
)
def test_one_querys_error_does_not_stop_a_night(gateway, admin, mistake, tmp_path):
    queries = {"a/mistake": mistake, "b/rings": RINGS}
    log = night(admin, queries, tmp_path.as_uri(), ", parallel => 1, patience_seconds => 1").night
    assert [query["status"] for query in json.loads(log)["queries"]] == ["failed", "complete"]


def test_a_night_has_its_submitters_limits(gateway, add_user):
    frugal = gateway.connect(add_user("frugal", ", estimated_rows => 10"))
    assert outcomes(night(frugal, {"rings": RINGS}, "limits").night) == {"rings": "FORBIDDEN"}


def test_a_result_of_other_settings_does_not_complete_a_night(gateway, add_user):
    traveller = gateway.connect(add_user("traveller"))
    queries = {"hour": "SELECT hour(timestamp_seconds(0)) AS hour"}
    for zone, outcome in (("Asia/Tokyo", "complete"), ("Europe/Paris", "OUTPUT_EXISTS"), ("Asia/Tokyo", "complete")):
        traveller.conf.set("spark.sql.session.timeZone", zone)
        assert outcomes(night(traveller, queries, "zones").night) == {"hour": outcome}


def test_an_analyst_cannot_keep_anothers_night_from_being_taken_over(gateway, admin, add_user):
    folder = gateway.folder / "coveted"
    out = night(admin, {"endless": ENDLESS}, folder.as_uri(), ", detach => true").out
    squatter = gateway.connect(add_user("squatter"))
    threads = ThreadPoolExecutor(1)
    threads.submit(night, squatter, {"any": "SELECT 1"}, out, ", on_client => true")
    try:
        eventually(lambda: squatter.sql("CALL nights()").collect())
        # As a deposed gateway does that claims the night and then dies.
        next((folder / ".owner").iterdir()).rename(folder / ".owner" / "epoch-7-lost")
        eventually(lambda: json.loads((folder / "night.json").read_text())["takeovers"])
    finally:
        squatter.interruptAll()
        admin.sql("CALL cancel_night(:out)", {"out": out}).collect()
        threads.shutdown()


def test_only_its_submitter_and_operators_can_follow_or_cancel_a_night(gateway, admin, ann, add_user):
    out = night(ann, {"endless": ENDLESS}, "endless", ", detach => true").out
    nosy = gateway.connect(add_user("nosy"))
    assert nosy.sql("CALL nights()").collect() == []
    for call in ("follow_night(:out)", "cancel_night(:out)", "recall(:out || '/night.json')", "night('{\"a\": \"\"}', :out)"):
        with pytest.raises(Exception, match="FORBIDDEN"):
            nosy.sql(f"CALL {call}", {"out": out}).collect()

    assert [(row.out, row.owner, row.detached) for row in admin.sql("CALL nights()").collect()] == [(out, "ann", True)]
    assert ann.sql("CALL follow_night('endless')").first().queries == 1
    with pytest.raises(Exception, match="Another night is running"):
        night(ann, {"other": "SELECT 1"}, "endless")

    assert ann.sql("CALL cancel_night('endless')").first().cancelled
    assert json.loads(ann.sql("CALL recall('endless/night.json')").first().text)["error"]["code"] == "CANCELLED"
    assert admin.sql("CALL nights()").collect() == []


def test_a_revoked_users_night_stops(gateway, admin, add_user):
    out = night(gateway.connect(add_user("leaver")), {"endless": ENDLESS}, "left", ", detach => true").out
    admin.sql("CALL revoke_user('leaver')")
    admin.sql("CALL follow_night(:out, 30000)", {"out": out}).collect()
    log = json.loads(admin.sql("CALL recall(:url)", {"url": f"{out}/night.json"}).first().text)
    assert log["error"]["code"] == "BAD_CREDENTIALS"


def test_a_restarted_gateway_finishes_a_detached_night_unasked(open_gateway):
    (open_gateway.folder / "one.csv").write_text("n\n1\n")
    session = open_gateway.connect()
    session.sql("CALL load(map('one', array(:path)))", {"path": str(open_gateway.folder / "one.csv")})
    session.sql("SET spark.sql.session.timeZone = Asia/Tokyo")
    slow = "SELECT current_timezone() AS zone FROM one WHERE reflect('java.lang.Thread', 'sleep', n * 3000L) <> ''"
    out = open_gateway.folder / "restarted"
    night(session, {"slow": slow}, out.as_uri(), ", detach => true")
    open_gateway.kill()
    assert not (out / "slow").exists()

    open_gateway.start()
    for _ in range(600):
        if json.loads((out / "night.json").read_text())["status"] != "running":
            break
        time.sleep(0.2)
    assert open_gateway.connect().read.parquet(str(out / "slow")).first().zone == "Asia/Tokyo"
