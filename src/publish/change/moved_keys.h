// The keys by which upserts moved rows. They tell which of those rows another file has, and where.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/tree/tree_edit.h"
#include "publish/change/sift.h"
#include "publish/deletion/row_choice.h"
#include "publish/moved/listed_rows.h"

namespace lacuna::publish {

// Notes the keys of each file that an upsert brings, or that replaces such a one, merged or not.
Status NoteKeys(Table& table, const format::Tree& before, const format::Root& draft,
                const Change& change, const Arrivals& arrivals, format::TreeEdit& edit);
// Those notes, each of which may be empty.
Result<std::vector<std::string>> KeysOfFiles(Table& table, const format::Tree& tree,
                                             std::span<const rules::Published> files);
// The same, by the name of each file that the change takes out.
Result<std::map<std::string, std::string>> KeysOfLeavers(Table& table, const format::Tree& tree,
                                                         const Change& change);
// Empty if the version lacks one of them.
std::vector<format::Column> ColumnsIn(std::string_view note, const format::Root& root);

// A live table lists no moves for corrections of its last rows, with which their file begins. The
// first of these notes how many there may be. The second gives their moves back to the files that a
// change takes out.
void NoteIdleRows(const Change& upsert, const Arrivals& arrivals, uint64_t rows_replaced,
                  format::TreeEdit& edit);
Result<format::Moves> WithIdleMoves(Table& table, const format::Tree& tree, format::Moves moves,
                                    const Change& change, const Workspace& workspace);

// Whether the error says only that some keys can't be read or compared.
bool KeysCannotTell(const Error& error);

// Rows are given by their indexes, here and below.
struct KeyedRows {
  std::vector<format::Column> columns;  // in `draft`, and none if they are not known
  format::Marks rows;
};
Result<std::vector<KeyedRows>> GroupByKeys(Table& table, const format::Tree& tree,
                                           const ListedRows& listed, const format::Marks& rows,
                                           const format::Root& draft, const Workspace& workspace);

// The keys of some of a version's rows. What it is given must outlive it.
class RowKeys {
 public:
  RowKeys(Table& table, const ListedRows& listed, const std::vector<format::Column>& columns,
          const Workspace& workspace);

  // The number of each row's key, unless that is null.
  Result<std::vector<std::optional<uint32_t>>> Add(const format::Marks& rows);
  const format::KeySet& keys() const { return *keys_; }
  // Rows are counted among the file's live ones.
  Result<std::vector<format::KeySet::Hit>> FindIn(const format::FileEntry& file) const;
  // For each key, how many of those rows of a version have it.
  Result<std::vector<int64_t>> CountAmong(const ListedRows& listed,
                                          const format::Marks& rows) const;

 private:
  Table& table_;
  const ListedRows& listed_;
  const std::vector<format::Column>& columns_;
  const Workspace& workspace_;
  const std::shared_ptr<format::KeySet> keys_;
};

format::Marks Common(const format::Marks& a, const format::Marks& b);
format::Marks MovedRows(const format::Moves& moves);
// Of those that the version has, merged or not.
Result<format::Marks> RowsOfFiles(Table& table, const format::Tree& tree, const ListedRows& listed,
                                  std::span<const std::string> names, const Workspace& workspace);

// The places in `listed` of the files that have some of those rows, ascending.
std::vector<size_t> FilesWith(const ListedRows& listed, const format::Marks& rows);

}  // namespace lacuna::publish
