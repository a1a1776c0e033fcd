"""A request for a schema or a plan carries nothing out, and no planning goes on for ever."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from pyspark.sql.connect import plan
from pyspark.sql.connect.dataframe import DataFrame

SAVE = "CALL save('{file}', '')"
WRITE = "INSERT OVERWRITE DIRECTORY '{file}' USING parquet SELECT 1 AS a"


def unsent(spark, sql):
    """The client's sql() would run a command at once."""
    return DataFrame(plan.SQL(sql), spark)


@pytest.mark.parametrize("sql", [SAVE, WRITE, f'EXECUTE IMMEDIATE "{SAVE}"', f"BEGIN {SAVE}; END"])
def test_a_command_is_not_analysed(admin, tmp_path, sql):
    command = unsent(admin, sql.format(file=tmp_path / "written"))
    for ask in (lambda: command.schema, command.explain, lambda: command.fillna(0).schema):
        with pytest.raises(Exception, match="BAD_SQL"):
            ask()
    assert not (tmp_path / "written").exists()


def test_a_change_to_the_catalog_is_not_analysed(ann):
    ann.range(1).createOrReplaceTempView("kept")
    with pytest.raises(Exception, match="BAD_SQL"):
        DataFrame(plan.DropTempView("kept"), ann).schema
    assert ann.catalog.dropTempView("kept")


def test_queries_and_the_answers_of_commands_have_schemas(admin):
    assert admin.sql("EXECUTE IMMEDIATE 'SELECT src FROM edges'").columns == ["src"]
    assert "version" in admin.sql("CALL versions()").columns
    assert "name" in DataFrame(plan.ListTables(), admin).columns


@pytest.mark.timeout(120)
@pytest.mark.parametrize("way", ["plain", "procedure"])
def test_a_query_that_plans_for_ever_can_be_cancelled(admin, ann, way):
    endless = f"SELECT '{way}', '{'a' * 60}!' RLIKE '^(.*a){{30}}$'"
    run = unsent(ann, endless).collect if way == "plain" else lambda: ann.sql("CALL show(:sql)", {"sql": endless})

    def planning():
        return [query.id for query in admin.sql("CALL queries()").collect() if endless in query.text and query.phase != "queued"]

    threads = ThreadPoolExecutor()
    answer = threads.submit(run)
    while not (ids := planning()):
        assert not answer.done(), answer.result()
    admin.sql("CALL cancel(:id, 'ann')", {"id": ids[0]})
    assert answer.exception(timeout=60)
    while planning():
        pass
