"""What a gateway tells its supervisor once the store's newest manifest is lost."""

import urllib.error

import pytest

pytestmark = pytest.mark.timeout(600)


def test_a_gateway_that_can_run_nothing_says_so(open_gateway):
    open_gateway.connect().sql("CREATE TABLE t AS SELECT 1 AS n")
    open_gateway.kill()
    (open_gateway.folder / "store/versions/1").unlink()
    open_gateway.start()
    with pytest.raises(Exception, match="CORRUPT_STORE"):
        open_gateway.connect().sql("SELECT * FROM t").collect()
    try:
        said = open_gateway.page("ready")
    except urllib.error.HTTPError as refusal:
        said = refusal.read().decode()
    assert "CORRUPT_STORE" in said, "it says that it is ready"
