-- For each trade, how far the midpoint has moved from its price after `horizon`, in basis points:
--   FROM markouts('ticks', 'ticks', INTERVAL 1 MINUTE, '2026-01-05 00:00', '2026-01-05 01:00')
-- Trades have the columns ts, symbol, price and size, and quotes have ts, symbol, bid and ask. The
-- midpoint is that of the last quote by then. A rise is positive, so negate it for a sale.
CREATE MACRO midpoint(bid, ask) AS (bid + ask) / 2;

CREATE MACRO markouts(trades, quotes, horizon, since, until) AS TABLE
SELECT
    t.ts,
    t.symbol,
    t.price,
    t.size,
    midpoint(q.bid, q.ask) AS later_mid,
    10000 * (midpoint(q.bid, q.ask) / t.price - 1) AS markout_bps
FROM (
    SELECT ts, symbol, price, size, ts + horizon AS due
    FROM query_table(trades)
    WHERE ts >= since AND ts < until
) t
ASOF LEFT JOIN query_table(quotes) q ON t.symbol = q.symbol AND t.due >= q.ts;
