// Rewriting a call may paste its argument several times, and random() must still be drawn once.
#pragma once

#include "query/postgres/syntax.h"

namespace lacuna::query::postgres {

// Call before rewriting. It marks each draw, so that its copies will give a row one value.
void MarkDraws(duck::QueryNode& query);
// Call afterwards. A draw that was not copied loses its mark, so that GROUP BY can match it.
void UnmarkLoneDraws(duck::QueryNode& query);

}  // namespace lacuna::query::postgres
