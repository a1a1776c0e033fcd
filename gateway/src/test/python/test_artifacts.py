"""What a session adds with addArtifact is its own, and harms no other session."""

import pathlib


def add_a_file(gateway, folder, text):
    folder.mkdir()
    (folder / "watchlist.txt").write_text(text)
    session = gateway.connect()
    session.addArtifact(str(folder / "watchlist.txt"), file=True)
    return session


def total(session):
    return session.sql("SELECT sum(id) FROM range(0, 10, 1, 2)").first()[0]


def fetched(session):
    """Each watchlist that tasks have fetched, and whether it lies in the folder that all sessions share."""
    root = pathlib.Path(session.sql("SELECT reflect('org.apache.spark.SparkFiles', 'getRootDirectory')").first()[0])
    return {(file.read_text(), file.parent == root) for file in root.rglob("watchlist.txt")}


def test_a_file_that_has_gone_with_its_session_is_not_fetched(open_gateway, tmp_path):
    add_a_file(open_gateway, tmp_path / "owner", "17").stop()
    assert total(open_gateway.connect()) == 45


def test_two_sessions_add_files_of_one_name(open_gateway, tmp_path):
    first = add_a_file(open_gateway, tmp_path / "first", "17")
    assert total(first) == 45
    second = add_a_file(open_gateway, tmp_path / "second", "18")
    assert [total(second), total(first), total(open_gateway.connect())] == [45, 45, 45]
    assert fetched(first) == {("17", False), ("18", False)}
