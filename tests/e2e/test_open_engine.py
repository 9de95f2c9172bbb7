"""Known bugs of the SQL engine. Each test asks for what should happen."""

import pytest


@pytest.mark.xfail(strict=True, reason="each quantile has 16 places, so their product overflows")
def test_two_quantiles_of_fine_decimals_can_be_multiplied(shared_cluster):
    product = "(quantile_cont(px, 0.9) * quantile_cont(px, 0.1))::BIGINT"
    sql = f"SELECT {product} FROM (SELECT 8000::DECIMAL(18, 10) AS px)"
    assert shared_cluster.host.query(sql).get("rows") == [[64_000_000]]
