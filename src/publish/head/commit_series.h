// The ids of commits that the user has not named. They let any machine recognise a retry.
//
// The nth commit of one and the same change has the id series-CHANGE-n. Once its token has been
// printed, the publisher marks it as seen in the catalog. The same command is a new request if the
// last commit of its series has been seen, and is otherwise a retry of that commit.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "publish/head/table.h"

namespace lacuna::publish {

struct SeriesId {
  std::string id;
  // What it has made, if it is the id of a run whose outcome may never have reached its user.
  std::vector<format::Token> unseen;
};

// The id under which to commit `change` to these tables.
Result<SeriesId> NextInSeries(std::span<Table* const> tables, const Digest& change);

}  // namespace lacuna::publish
