// Parses a request's SQL, and accepts only one statement that reads.
#pragma once

#include <string>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

struct Statement {
  // For a PIVOT that does not list its values: steps that find them, to be run first. They create
  // types that only this connection sees.
  std::vector<duck::unique_ptr<duck::SQLStatement>> preparations;
  duck::unique_ptr<duck::SQLStatement> query;
};

// Also pins the tables that the statement names, and answers SHOW TABLES.
Statement ParseStatement(duck::ClientContext& context, const std::string& sql);

// The engine gives a preparation no parameters, so their values go into it as constants.
void PutInParameters(duck::SQLStatement& preparation,
                     const duck::case_insensitive_map_t<duck::BoundParameterData>& parameters);

}  // namespace lacuna::query
