"""An error reaches a stock client whatever it quotes."""

import pytest
from pyspark.errors import NumberFormatException


@pytest.mark.parametrize("text", ["payment ", "перевод ", "转账", "😀", "%"])
def test_a_failed_cast_of_a_long_text_is_told_as_one(open_gateway, text):
    query = "SELECT CAST(concat(repeat(:text, 3000), id) AS INT) FROM range(1)"
    with pytest.raises(NumberFormatException, match="CAST_INVALID_INPUT"):
        open_gateway.connect().sql(query, {"text": text}).collect()
