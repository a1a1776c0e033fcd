"""Who may read a named night's results, on a secure gateway."""

import json

import pytest


def night(session, name, queries):
    arguments = {"queries": json.dumps(queries), "name": name}
    log = json.loads(session.sql("CALL night(:queries, name => :name)", arguments).first().night)
    return {query["name"]: query.get("error", {}).get("code", query["status"]) for query in log["queries"]}


def rows(session, sql):
    return sorted(tuple(row) for row in session.sql(sql).collect())


def refusal(session, sql):
    with pytest.raises(Exception) as raised:
        session.sql(sql).collect()
    return str(raised.value).splitlines()[0]


@pytest.fixture(scope="module")
def ida(gateway, admin, add_user):
    for name, first in (("monday", 0), ("tuesday", 1)):
        ids = f"SELECT DISTINCT src FROM edges WHERE src BETWEEN {first} AND {first + 1}"
        assert set(night(admin, name, {"ida/ids": ids, "joe/ids": ids, "loose": ids}).values()) == {"complete"}
    return gateway.connect(add_user("ida"))


@pytest.fixture(scope="module")
def joe(gateway, ida, add_user):
    return gateway.connect(add_user("joe"))


def test_an_analyst_reads_their_results_of_an_operators_night(ida):
    assert rows(ida, "FROM results('ida/ids', night => 'monday')") == [(0,), (1,)]
    changes = ida.sql("FROM result_changes(:query, key => array(:key))", {"query": "ida/ids", "key": "src"})
    assert sorted(changes.collect()) == [(0, "gone"), (1, "continuing"), (2, "new")]
    assert {row.query for row in ida.sql("CALL list_results('monday')").collect()} == {"ida/ids"}


def test_an_analyst_learns_nothing_of_anothers(gateway, ida):
    existing = refusal(ida, "FROM results('joe/ids')")
    assert "FORBIDDEN" in existing
    assert refusal(ida, "FROM results('joe/xyz')").replace("xyz", "ids") == existing
    assert refusal(ida, "FROM result_changes('joe/ids', night => 'never')") == existing
    for name in ("ida/../joe/ids", "ida/./../joe/ids", "loose", "ida/%2E%2E/joe/ids", "ida/{..}/joe/ids"):
        assert "RESULT_NOT_FOUND" in refusal(ida, f"FROM results('{name}')")
    assert any(line["user"] == "ida" and "joe/ids is neither" in json.dumps(line) for line in gateway.audit())

    (folder,) = gateway.folder.glob("store/named-nights/admin/monday@*")
    for query in ("joe/ids", "ida/ids"):
        with pytest.raises(Exception, match="FORBIDDEN"):
            ida.read.parquet(f"file:{folder}/{query}").collect()
    assert "FORBIDDEN" in refusal(ida, f"CALL run('SELECT 1', 'file:{folder}/ida/forged')")
    assert "FORBIDDEN" in refusal(ida, f"SET spark.hypercube.gateway.night = file:{folder}")
    assert "no night which you may drop" in refusal(ida, "CALL drop_night('monday')")
    assert rows(ida, "CALL expire_nights(keep => 1, grace_hours => 0)") == []


def test_a_nights_file_has_its_authors_rights(admin, ida):
    queries = {
        "ida/first": "SELECT 1 AS n",
        "ida/second": "FROM results('ida/first')",
        "joe/peek": "FROM results('ida/first')",
        "admin/peek": "FROM results('ida/ids')",
        "peek": "FROM results('ida/ids')",
    }
    outcomes = night(admin, "chained", queries)
    assert outcomes == {name: "FORBIDDEN" if "peek" in name else "complete" for name in queries}
    assert rows(ida, "FROM results('ida/second')") == [(1,)]


def test_an_analysts_night_is_their_own(gateway, admin, ida, joe):
    own = "SELECT 99 AS src"
    queries = {"ida/ids": own, "copy": own, "next": "FROM results('copy')", "../x": own}
    assert night(joe, "monday", queries) == dict.fromkeys(queries, "complete") | {"../x": "BAD_OPTION"}
    assert rows(joe, "FROM results('next')") == rows(joe, "FROM results('ida/ids')") == [(99,)]
    assert rows(ida, "FROM results('ida/ids')") == rows(admin, "FROM results('ida/ids')") == [(1,), (2,)]
    assert {row.owner for row in ida.sql("CALL list_results()").collect()} == {"admin"}

    assert rows(joe, "CALL drop_night('monday')") == [("monday", "joe")]
    assert any(line["action"] == "drop_night" and "joe/monday" in json.dumps(line) for line in gateway.audit())
    assert rows(joe, "FROM results('joe/ids', night => 'monday')") == [(0,), (1,)]


def test_a_view_gives_nobody_its_owners_results(ida, joe):
    ida.sql("CREATE VIEW alerts AS FROM results('ida/ids')")
    ida.sql("CALL share('alerts')")
    assert rows(ida, "FROM alerts") == [(1,), (2,)]
    assert "may read only" in refusal(joe, "FROM ida.alerts")


def test_a_shared_definition_means_its_owners_results(admin, ida, joe):
    night(admin, "shared", {"found": "SELECT 0 AS n"})
    for session, number in ((ida, 1), (joe, 2)):
        night(session, "shared", {"found": f"SELECT {number} AS n"})
    ida.sql("CREATE VIEW found AS FROM results('found', night => 'shared')")
    ida.sql("CREATE FUNCTION last_found() RETURNS TABLE RETURN FROM results('found')")
    for name in ("found", "last_found"):
        ida.sql(f"CALL share('{name}')")
    admin.sql("CREATE VIEW all_found AS FROM results('found')")
    for name in ("ida.found", "ida.last_found()"):
        assert rows(ida, f"FROM {name}") == rows(admin, f"FROM {name}") == [(1,)]
        assert "may read only" in refusal(joe, f"FROM {name}")
    assert "may read only" in refusal(joe, "FROM all_found")
    assert rows(admin, "FROM ida.last_found() UNION ALL FROM results('found')") == [(0,), (1,)]


def test_an_analysts_trial_hides_no_operators_night(admin, ida):
    night(admin, "week", {"ida/weekly": "SELECT 1 AS n"})
    night(ida, "week", {"ida/weekly": "SELECT 2 AS n", "ida/trial": "SELECT 3 AS n"})
    night(admin, "day", {"ida/daily": "FROM results('ida/weekly')"})
    for call in ("'ida/weekly'", "'ida/weekly', night => 'week'", "'ida/daily'"):
        assert rows(admin, f"FROM results({call})") == [(1,)]
    assert rows(admin, "FROM results('ida/trial')") == [(3,)]
    assert rows(ida, "FROM results('ida/weekly', night => 'week')") == [(2,)]
