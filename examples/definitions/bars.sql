-- Bars of a table with the columns ts, symbol, price and size:
--   FROM bars('ticks', INTERVAL 5 MINUTE, '2026-01-05', '2026-01-06') WHERE symbol = 'AAPL'
-- It takes the trades from `since` up to, but not including, `until`. Trades with the same time
-- count in the table's order.
CREATE MACRO bars(source, width, since, until) AS TABLE
SELECT
    symbol,
    time_bucket(width, ts) AS start,
    first(price ORDER BY ts, place) AS open,
    max(price) AS high,
    min(price) AS low,
    last(price ORDER BY ts, place) AS close,
    sum(size) AS volume,
    count(*) AS trades
FROM (
    SELECT ts, symbol, price, size, row_number() OVER () AS place
    FROM query_table(source)
    WHERE ts >= since AND ts < until
)
GROUP BY ALL;
