# What the fixes to the engine's answers cost

These are milliseconds of processor time for a warm query on 8 million rows, with four threads and `reuse = false`. Each
cell has three runs, which alternated between the two programs. The machine was heavily loaded, so only large differences
count.

| Query | 0.2.0 | Now | Fix |
|---|---|---|---|
| A plain `GROUP BY`, to show the noise | 103, 96, 70 | 103, 76, 80 | |
| An aggregate joined to 3 of 100 venues | 170, 113, 113 | 180, 166, 143 | [Partials](bugs/hosts/partials-lose-groups.md) |
| `ORDER BY price` | 1,270, 946, 1,013 | 1,633, 1,300, 1,206 | [The sign of zero](bugs/sql/equal-is-not-same.md) |
| `kurtosis` | 370, 303, 280 | 183, 176, 180 | [Moments](bugs/sql/moments-of-prices.md) |
| A materialized CTE | 140, 120, 130 | 160, 163, 140 | [Its order](bugs/sql/cte-row-order.md) |
| An ASOF join | 696, 633, 536 | 673, 566, 580 | The same |
| The example `bars` | 870, 870, 730 | 813, 593, 613 | [Ties](bugs/sql/bars-close-on-a-tie.md) |

`bars` now runs on one thread, so it takes longer on an idle host although its processor time is no more. We did not
measure that. [The main benchmarks](runs/against-4b03eac.md) show what all the fixes cost together.
