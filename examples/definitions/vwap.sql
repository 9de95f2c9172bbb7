-- The mean price by volume, as an aggregate. A trade without a price does not count.
--   SELECT symbol, vwap(price, size) FROM ticks GROUP BY symbol
CREATE MACRO vwap(price, size) AS
    sum(price * size) / nullif(sum(CASE WHEN price IS NOT NULL THEN size END), 0);
