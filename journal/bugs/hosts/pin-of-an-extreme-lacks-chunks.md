# A new pin of a filter by a subquery's `max` lacked chunks

**Found.** An independent tester (a model), in the 43rd round of a random history of upserts, deletions and compactions. A pin of
`WHERE c0 = (SELECT max(c0) FROM a)` was complete, and its query was refused offline once other chunks were evicted. 0.4.0 does the same.

**Cause.** Not traced. With `reuse = false` it passed 189 rounds, so the fetch and the query seem to read other row groups, by the partials that are held.

**Open.** No fix was tried, and we have no short case for a test. The query is refused, and gives no other answer.
