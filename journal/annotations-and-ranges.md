# Annotations that the engine misses, and values outside their types

## The problem

[Mending](mending.md) started from a list of writers' habits, and took the engine's reading of everything else. Files made
after other people's bug reports showed six silent misreadings and two needless refusals in 0.5.0:

| The file | 0.5.0 gave | Because |
|---|---|---|
| A `LogicalType` and no `ConvertedType` | 10125 for the price 101.25, a BLOB for text, a struct for a list | For these types the engine reads only the legacy annotation |
| 1234567890.12 in a 64-bit `DECIMAL(9,2)` | -10972625.72 | The engine picks its integer by the declared digits. 300 in an `INT_8` was 44 likewise. |
| `TIMESTAMP_MILLIS` alone | A local time | The specification calls it an instant |
| INT96 with Hive's `writer.time.zone` | UTC's clock, without a zone | The key was not read |
| A row group that counts 1,000 of its 2,000 rows | 1,000 rows | The engine stops at the count |
| A `TIME` of -90 s | `00:0/:0` | Nothing checked it |
| A decimal without a scale; bare LZ4 blocks from a Java writer | A refusal | |

## The rule

Arrow's reading of the schema is the meaning, with the footer's keys on top. Two checks follow from it:

- **The schema.** Each element's legacy annotation, scale and precision are compared with those that Arrow would write for
  it. If the engine would see a difference, the footer is written again and the chunks are copied. This one comparison
  covers a missing annotation, a contradicting one and a missing scale, at any depth.
- **The values.** Decimals, integers of 8 and 16 bits, and times of day hold less than the integers that store them. Their
  chunks are read once more, for the least and the greatest value.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where to mend the schema | Patch the engine, or write the file again | A patch would change the rows of stored files, and hosts of two releases would disagree |
| How to find a wrapped value | The writer's statistics; the engine's decoding; a second reading with Arrow | Statistics may be absent or wrong. The engine has wrapped the value before we see it. So Arrow reads these leaves, on all of the file's threads. `check` does believe statistics, or it would fetch every decimal of a table. The extra time has not been measured. |
| A decimal past its digits | Refuse; the least precision that holds it; 18 or 38 | Every reader agrees on the number, so it is converted. Two widths keep an hourly job's files alike. |
| An integer past its bits | Widen, cut or refuse | Refused. pyarrow cuts it, and -1 in a `UINT_8` may mean 255 or -1. |
| Hive's times | Hive's clock, or an instant | The clock needs a database of zones in `mend`, which must agree with Java's. The instant is what the file stores. Files written in UTC stay local, since they were right. |
| Too few rows counted | Correct the count, or refuse | Refused: the footer contradicts itself. A count of values that is too high is not enough, and the rows are counted first. |
| LZ4's framing | By the writer's name, or by trying | Tried for each chunk, as Arrow does. It costs one more decompression of a legacy codec. |

## Files that are stored

They give the rows that they gave, and `check` lists them, since it runs the same planner. A job that publishes its whole
folder each hour must still find its old files in the table, although they now have other ids or are refused. The planner
could already read a file as 0.2.0 did. Each later rule now names the last release without it, so it can also read as 0.5.0 did.

Such a job's next file has instants, where the table has local times. That would have been a `type_mismatch`. Stored legacy
timestamps therefore get the second reading that INT96 has: the column becomes zoned, and the old values become right.

## Lists that are longer than their row group

At first only flat columns were counted, since counting a list's rows decodes it a second time. So a list with more rows than
the flat columns beside it lost its extra rows silently. Now each chunk with more values than its group has rows is counted, on
all of the file's threads. The extra time has not been measured. `check` still counts only flat columns, or it would fetch every
list of a table, so it does not find such a file if release 0.5.0 stored it.
