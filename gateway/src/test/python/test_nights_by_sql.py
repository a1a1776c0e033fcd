"""Nights through SQL alone, on a secure gateway."""

import json
import time

import pytest

from conftest import ACCOUNTS

RINGS = """SELECT count(*) AS rings FROM edges x JOIN edges y ON x.dst = y.src
           JOIN edges z ON y.dst = z.src AND z.dst = x.src"""
ENDLESS = "SELECT sum(hash(id)) FROM range(1000000000000000)"


def night(session, queries, out, more=""):
    return session.sql(f"CALL night(:queries, :out{more})", {"queries": json.dumps(queries), "out": out}).first()


def outcomes(log):
    return {query["name"]: query.get("error", {}).get("code", query["status"]) for query in json.loads(log)["queries"]}


def results(gateway, path):
    return gateway.folder / "store/results" / path


def log_in(folder):
    return json.loads((folder / "night.json").read_text())


def eventually(condition, seconds=300):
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
    found, out = outcomes(answer.night), f"file:{results(gateway, 'ann/rights')}"
    assert [name for name in found if found[name] == "complete"] == ["a/rings", "b/rings"]
    assert (found["command"], found["../bob/x"], found["a*"]) == ("FORBIDDEN", "BAD_OPTION", "FORBIDDEN")
    assert ann.read.parquet(f"{out}/b/rings").first().rings == 3 * ACCOUNTS
    ran = [line for line in gateway.audit() if line.get("out") == f"{out}/a/rings"]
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
    log = night(admin, queries, tmp_path.as_uri(), """, options => '{"parallel": 1, "patience_seconds": 1}'""").night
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


def test_an_analysts_night_runs_no_more_queries_than_the_analyst_may(gateway, add_user):
    single = gateway.connect(add_user("single", ", queries => 1"))
    night(single, {"a/one": ENDLESS, "b/two": f"{ENDLESS} WHERE id > 0"}, "single", ", detach => true")
    try:
        eventually(lambda: [row for row in single.sql("CALL queries()").collect() if row.phase != "queued"])
        # The first query may begin before the night has handed in the second.
        eventually(lambda: "hypercube_night_queries_waiting 0" not in gateway.page("metrics").splitlines())
        metrics = gateway.page("metrics").splitlines()
        assert {"hypercube_night_queries_running 1", "hypercube_night_queries_waiting 1"} <= set(metrics)
    finally:
        single.sql("CALL cancel_night('single')")


def test_a_night_whose_claimant_has_died_is_taken_over_with_its_submitters_rights(gateway, add_user):
    user = gateway.connect(add_user("heir"))
    night(user, {"endless": ENDLESS}, "left", ", detach => true")
    folder = results(gateway, "heir/left")
    try:
        # As a deposed gateway does that claims the night and then dies.
        next((folder / ".owner").iterdir()).rename(folder / ".owner" / "epoch-7-lost")
        eventually(lambda: log_in(folder)["takeovers"])
        eventually(lambda: user.sql("CALL queries()").collect())
        assert [(row.owner, row.analyst) for row in user.sql("CALL queries()").collect()] == [("heir", "heir")]
    finally:
        user.sql("CALL cancel_night('left')")


def test_only_its_submitter_and_operators_can_follow_or_cancel_a_night(gateway, admin, ann, add_user):
    night(ann, {"endless": ENDLESS}, "endless", ", detach => true")
    out = f"file:{results(gateway, 'ann/endless')}"
    nosy = gateway.connect(add_user("nosy"))
    assert nosy.sql("CALL nights()").collect() == []
    for call in ("nights(:out)", "cancel_night(:out)", "recall(:out || '/night.json')", "night('{\"a\": \"\"}', :out)"):
        with pytest.raises(Exception, match="FORBIDDEN"):
            nosy.sql(f"CALL {call}", {"out": out}).collect()

    assert [(row.out, row.owner, row.detached) for row in admin.sql("CALL nights()").collect()] == [(out, "ann", True)]
    assert ann.sql("CALL nights('endless')").first().activity.startswith("0 of 1 complete")
    with pytest.raises(Exception, match="Another night is running"):
        night(ann, {"other": "SELECT 1"}, "endless")

    ann.sql("CALL cancel_night('endless')")
    assert json.loads(ann.sql("CALL recall('endless/night.json')").first().text)["error"]["code"] == "CANCELLED"
    assert admin.sql("CALL nights()").collect() == []


@pytest.mark.parametrize("name", ["leaver", "orphan"])
def test_a_revoked_users_night_stops(gateway, admin, add_user, name):
    night(gateway.connect(add_user(name)), {"endless": ENDLESS}, "left", ", detach => true")
    folder = results(gateway, f"{name}/left")
    if name == "orphan":
        next((folder / ".owner").iterdir()).rename(folder / ".owner" / "epoch-7-lost")
        eventually(lambda: log_in(folder)["takeovers"] or not admin.sql("CALL nights()").collect())
    admin.sql("CALL revoke_user(:name)", {"name": name})
    eventually(lambda: "error" in log_in(folder))
    assert log_in(folder)["error"]["code"] == "BAD_CREDENTIALS"


def test_a_result_of_another_catalogs_replaced_view_is_not_kept(admin):
    view = "spark_catalog.default.fees"
    admin.sql(f"CREATE VIEW {view} AS SELECT 1 AS n")
    assert outcomes(night(admin, {"q": f"FROM {view}"}, "fees").night) == {"q": "complete"}
    admin.sql(f"CREATE OR REPLACE VIEW {view} AS SELECT 2 AS n")
    assert admin.table(view).first().n == 2
    again = outcomes(night(admin, {"q": f"FROM {view}"}, "fees").night)
    assert again == {"q": "OUTPUT_EXISTS"}, f"the old result is {again['q']}"
