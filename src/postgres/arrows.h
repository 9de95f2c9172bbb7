// The engine's parser takes `->` for a lambda's arrow, which binds more loosely than OR, and reads
// `ok AND j ->> 'a'` as `(ok AND j) ->> 'a'`. So JSON's arrows are spelled `*>` and `*>>`, which
// bind as they do in PostgreSQL. query/postgres/rewrite.cc knows those names.
#pragma once

#include <string>

namespace lacuna::postgres {

// Every word keeps its place.
std::string RespellArrows(std::string sql);

}  // namespace lacuna::postgres
