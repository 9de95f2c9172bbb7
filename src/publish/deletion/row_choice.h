// Which rows a deletion takes: those for which a condition holds, or those that have some keys.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "format/rows/key_set.h"
#include "publish/deletion/partial_copy.h"
#include "publish/workspace.h"

namespace lacuna::publish {

struct Chosen {
  format::Marks rows;          // whether or not they are marked already
  std::vector<uint32_t> keys;  // of those that are not, if keys chose them
};

struct RowChoice {
  // Two choices of one version's rows are the same if these three are.
  std::string condition;
  std::shared_ptr<const format::KeySet> keys;
  std::vector<format::Column> columns;

  format::NodeFilter may_match;
  // Thread-safe. It fetches what it reads into the copy.
  std::function<Result<Chosen>(const format::FileEntry&, PartialCopy&, size_t threads_max)> find;
};

// `workspace` must outlive it. Fails with kInvalid (bad_sql).
Result<RowChoice> RowsWhere(const std::string& condition,
                            const std::vector<format::Column>& columns, const Workspace& workspace);
// `columns` are those of the keys.
RowChoice RowsWithKeys(const std::shared_ptr<const format::KeySet>& keys,
                       const std::vector<format::Column>& columns);

// For a choice by keys: one that several rows of the tree have, as text, or nothing.
Result<std::string> FindKeyTwice(Table& table, const format::Tree& tree, const RowChoice& choice,
                                 const Workspace& workspace);

}  // namespace lacuna::publish
