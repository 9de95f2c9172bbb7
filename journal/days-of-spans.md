# The days of a computed span on the PostgreSQL port

## The problem

A `DURATION` is one count of nanoseconds, and its cast to `INTERVAL` makes a day of each 24 hours. PostgreSQL does that only when it
subtracts two times. So on the port, twice 18 hours had the day 1 where PostgreSQL has 0, and adding it to a time could end an hour off.

## Options

| Way | Verdict |
|---|---|
| Guess from flags of the whole query, as 0.5.0 did | It missed text, series, percentiles and recursion, and refused what it need not |
| Compute with intervals wherever days are read | Each span would lose its nanoseconds, and a sum of a million would be half a second off |
| Carry each span's days through the plan as a second column | Right in all cases, but every operator and aggregate would have to learn it |
| Refuse every computed span | `avg(b - a)::interval` of latencies is common, and 0.5.0 answered it |
| **Trace each computation to where its days show, and check there that its operands have none** | Chosen. What is computed from spans without days has none, so the answer is PostgreSQL's. Otherwise it is refused. |

A comparison and the epoch see no days, so they are never refused. `tests/e2e/postgres/test_span_days.py` compares each form with a
real PostgreSQL, and runs the way on that the refusal names.
