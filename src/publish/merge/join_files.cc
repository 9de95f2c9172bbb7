#include "publish/merge/join_files.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/temporary.h"
#include "format/writers.h"
#include "mend/metadata.h"
#include "mend/unshared_entries.h"
#include "mend/without_columns.h"
#include "publish/merge/file_spool.h"
#include "publish/merge/merge_files.h"
#include "publish/merge/unread_columns.h"
#include "publish/rows/join_rows.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::Footer;
using format::FooterPtr;
using format::SealedFile;

std::span<const format::FileColumn> OwnColumns(const Footer& footer) {
  return std::span(footer.columns()).first(footer.columns().size() - (IsMixed(footer) ? 1 : 0));
}

struct Parts {
  std::vector<Part> list;
  std::vector<PartRun> runs;
};

// Each entry's id is the one that it was published under.
Result<Parts> NumberParts(std::span<const FileEntry> files, std::span<const SealedFile> copies) {
  Parts all;
  uint32_t first = 0;
  for (size_t i = 0; i < files.size(); ++i) {
    const Footer& footer = *copies[i].footer;
    const std::vector<Part> inner = PartsOf(footer);
    std::vector<PartRun> runs;
    if (IsMixed(footer)) {
      LACUNA_ASSIGN(runs, ReadPartRuns(copies[i]));
    } else {
      for (uint32_t group = 0; group < footer.row_group_count(); ++group)
        runs.push_back({inner.empty() ? 0 : group, footer.rows(group)});
    }
    uint32_t count = footer.rows() == 0 ? 0 : 1;
    for (const Part& part : inner) count = std::max(count, part.first_row_group + part.row_groups);
    all.list.push_back({files[i].name, files[i].id, first, count});
    for (const Part& part : inner) {
      all.list.push_back({part.name, part.id, first + part.first_row_group,
                          HasNoRows(footer, part) ? 0 : part.row_groups});
    }
    for (const PartRun& run : runs) all.runs.push_back({first + run.value, run.rows});
    first += count;
  }
  return all;
}

// The version's columns as a file that was written in version `written_at` would store them.
std::vector<format::ExportColumn> ColumnsAsOf(uint64_t written_at, const format::Root& root,
                                              const FileEntry& file, const Footer& footer) {
  std::vector<format::ExportColumn> all = format::ColumnsOfFile(root.columns, file, &footer);
  std::vector<format::ExportColumn> stored;
  for (size_t i = 0; i < all.size(); ++i) {
    const format::Column& column = root.columns[i];
    if (column.added_at > written_at || file.PartitionValueOf(column) != nullptr) continue;
    for (const format::StoredColumnName& name : column.stored_names) {
      if (column.IsStoredAs(name.name, written_at)) all[i].name = name.name;
    }
    stored.push_back(std::move(all[i]));
  }
  return stored;
}

Error Mismatch() {
  return Fail(Code::kCorrupt, Reason::kRewriteMismatch,
              "the file that was made of them does not read as the same rows, so it was not used");
}

// Whether `copy`, as a part of a file like `newest`, gives the table all that `file` did.
bool SuppliesTheSame(const format::Root& root, const FileEntry& file, const Footer& footer,
                     const FileEntry& newest, const Footer& copy) {
  return copy.rows() == footer.rows() &&
         std::ranges::all_of(root.columns, [&](const format::Column& column) {
           const bool in_folder = file.PartitionValueOf(column) != nullptr;
           if (in_folder != (newest.PartitionValueOf(column) != nullptr)) return false;
           if (in_folder || !format::SupplyingColumn(file, footer, column)) return true;
           const std::optional<uint32_t> place = format::SupplyingColumn(newest, copy, column);
           return place && (&copy == &footer || copy.columns()[*place].type == column.type);
         });
}

// Replaces each copy with one that has the version's columns, unless they are all alike.
Status MakeAlike(const format::Root& root, std::span<const FileEntry> files,
                 std::span<SealedFile> copies, const Rewriter& rewrite, FileSpool& spool,
                 const Workspace& workspace) {
  const FileEntry& newest = *std::ranges::max_element(files, {}, &FileEntry::written_at);
  std::set<Digest> kinds;
  bool suit_newest = true;
  for (size_t i = 0; i < files.size(); ++i) {
    const Footer& footer = *copies[i].footer;
    kinds.insert(KindOf(files[i], footer, root));
    suit_newest = suit_newest && SuppliesTheSame(root, files[i], footer, newest, footer);
  }
  if (kinds.size() == 1 && suit_newest) return {};

  LACUNA_CHECK(rewrite != nullptr);
  ExportMetadata metadata(workspace);
  std::vector<std::vector<format::ExportColumn>> columns;
  for (size_t i = 0; i < files.size(); ++i) {
    columns.push_back(ColumnsAsOf(newest.written_at, root, files[i], *copies[i].footer));
    metadata.Survey(*copies[i].footer, columns.back());
  }
  return ParallelFor(files.size(), workspace.jobs, [&](size_t i) -> Status {
    LACUNA_ASSIGN(SealedFile copy,
                  spool.Rewrite(copies[i], columns[i], rewrite, metadata, workspace));
    if (!SuppliesTheSame(root, files[i], *copies[i].footer, newest, *copy.footer))
      return Mismatch();
    copies[i] = std::move(copy);
    return {};
  });
}

// For FileBuilder::Finish, which starts from the first file's. What only some of the files say is
// not true of the whole, and nor is what Lacuna has recorded of any one.
std::map<std::string, std::string> JoinedEntries(std::span<const SealedFile> copies,
                                                 std::span<const Part> parts) {
  std::vector<FooterPtr> footers;
  std::vector<const Footer*> pointers;
  for (const SealedFile& copy : copies) pointers.push_back(footers.emplace_back(copy.footer).get());
  std::map<std::string, std::string> entries = mend::MergedEntries(footers);
  for (const Footer::KeyValue& pair : footers.front()->key_values()) {
    const auto differs = [&](const FooterPtr& footer) {
      return FindKeyValue(*footer, pair.key) != format::ValueOf(pair);
    };
    if (pair.key.starts_with("lacuna.")) entries[std::string(pair.key)] = "";
    if (std::ranges::any_of(footers, differs)) entries.try_emplace(std::string(pair.key));
  }
  for (auto& [key, value] : mend::FindOrderedCategories(*footers.front()).without_order) {
    if (!entries.contains(key) || !entries[key].empty()) entries[key] = std::move(value);
  }
  for (const std::string_view key : {format::kLowestTimeKey, format::kNotATimeKey})
    entries[std::string(key)] = "";
  for (auto& [key, value] : format::LowestTimeEntries(pointers)) entries[key] = std::move(value);
  entries[kPartsKey] = EncodeParts(parts, PartLayout::kMixed);
  return entries;
}

std::string UnsharedEntriesOf(std::span<const FileEntry> files, std::span<const SealedFile> copies,
                              const Workspace& workspace) {
  constexpr size_t kBytesMax = size_t{4} << 20;
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), &FileEntry::name);
  std::vector<FooterPtr> footers(copies.size());
  std::ranges::transform(copies, footers.begin(), &SealedFile::footer);
  std::string unshared = mend::UnsharedEntries(names, footers);
  if (unshared.size() <= kBytesMax) return unshared;
  workspace.note(
      "a merged file lacks the metadata in which its inputs differ, which takes over 4 MiB");
  return "";
}

// A fingerprint is a sum over rows.
Status CheckSameRows(std::span<const SealedFile> inputs, const SealedFile& output,
                     const Workspace& workspace) {
  const std::span<const format::FileColumn> columns = OwnColumns(*inputs.front().footer);
  std::atomic<uint64_t> expected = 0;
  LACUNA_TRY(ParallelFor(inputs.size(), workspace.jobs, [&](size_t i) -> Status {
    LACUNA_ASSIGN(const uint64_t one,
                  workspace.evaluator->Fingerprint(inputs[i].bytes, columns, {}, 1));
    expected += one;
    return {};
  }));
  LACUNA_ASSIGN(const uint64_t found,
                workspace.evaluator->Fingerprint(output.bytes, columns, {}, workspace.jobs));
  const auto same_column = [](const format::FileColumn& a, const format::FileColumn& b) {
    return a.name == b.name && a.type == b.type;
  };
  const bool same = found == expected && !PartsOf(*output.footer).empty() &&
                    std::ranges::equal(columns, OwnColumns(*output.footer), same_column);
  return same ? Status() : Mismatch();
}

}  // namespace

Digest KindOf(const FileEntry& file, const Footer& footer, const format::Root& root) {
  ByteWriter out;
  for (uint32_t place = 0; place < OwnColumns(footer).size(); ++place) {
    out.String(footer.columns()[place].name);
    out.String(footer.columns()[place].type);
    for (const std::string_view element : footer.column_schema_thrift(place)) out.String(element);
  }
  out.String(FindKeyValue(footer, "geo"));
  for (const format::Column& column : root.columns)
    out.Varint(format::SupplyingColumn(file, footer, column).value_or(UINT32_MAX));
  return Sha256(out.view());
}

std::vector<FileRun> RunsThatKeepChunks(const format::Root& root, std::span<const FileEntry> files,
                                        std::span<const FooterPtr> footers) {
  std::vector<Digest> kinds;
  kinds.reserve(files.size());
  for (size_t i = 0; i < files.size(); ++i) kinds.push_back(KindOf(files[i], *footers[i], root));
  std::vector<FileRun> runs;
  bool last_is_small = false;
  for (size_t first = 0, end = 0; first < files.size(); first = end) {
    bool is_small = true;
    for (; end < files.size() && kinds[end] == kinds[first]; ++end)
      is_small = is_small && !HasLargeRowGroup(footers[end]);
    if (!std::exchange(last_is_small, is_small) || !is_small) runs.push_back({first});
    runs.back().count = end - runs.back().first;
  }
  return runs;
}

Result<EditedFile> JoinFiles(Table& table, const format::Root& root,
                             std::span<const FileEntry> files, std::span<const FooterPtr> footers,
                             const Rewriter& rewrite, const Workspace& workspace) {
  LACUNA_ASSIGN(const auto spool, OpenTemporary(workspace.temp_dir));
  LACUNA_TRY(FetchCopies(table, footers, *spool));
  return JoinCopies(root, files, CopiesIn(*spool, footers), rewrite, workspace);
}

Status FetchCopies(Table& table, std::span<const FooterPtr> footers, File& spool, uint64_t start) {
  std::vector<uint64_t> starts;
  for (const FooterPtr& footer : footers) {
    LACUNA_TRY(spool.Write(start, format::kParquetMagic));
    LACUNA_TRY(spool.Write(start + footer->footer_offset(), footer->bytes()));
    starts.push_back(std::exchange(start, start + footer->file_size()));
  }
  return table.ReadChunks(footers, [&](size_t i, const format::VerifiedChunk& chunk) {
    return spool.Write(starts[i] + chunk.chunk().offset, chunk.bytes());
  });
}

std::vector<SealedFile> CopiesIn(const File& spool, std::span<const FooterPtr> footers) {
  std::vector<SealedFile> copies;
  for (uint64_t start = 0; const FooterPtr& footer : footers) {
    copies.push_back({PartOf(spool, start, footer->file_size()), footer});
    start += footer->file_size();
  }
  return copies;
}

Result<EditedFile> JoinCopies(const format::Root& root, std::span<const FileEntry> files,
                              std::vector<SealedFile> copies, const Rewriter& rewrite,
                              const Workspace& workspace) {
  if (format::FindColumn(root.columns, kPartColumn) != nullptr) {
    return Fail(Code::kInvalid, Reason::kReservedColumn, "a merge needs the name '{}' for itself",
                kPartColumn);
  }
  LACUNA_ASSIGN(const auto spool, FileSpool::Open(workspace.temp_dir));
  LACUNA_ASSIGN(const Parts parts, NumberParts(files, copies));
  std::string unshared = UnsharedEntriesOf(files, copies, workspace);
  std::vector<FooterPtr> footers(copies.size());
  std::ranges::transform(copies, footers.begin(), &SealedFile::footer);
  LACUNA_TRY(MakeAlike(root, files, copies, rewrite, *spool, workspace));

  auto entries = JoinedEntries(copies, parts.list);
  entries[std::string(mend::kUnsharedKey)] = std::move(unshared);
  entries[mend::kLeftOutKey] = mend::LeftOutEntry(footers);
  EditedFile joined;
  LACUNA_ASSIGN(joined.file, OpenTemporary(workspace.temp_dir));
  LACUNA_TRY(WriteJoined(copies, parts.runs, {std::move(entries), workspace.jobs}, *joined.file));
  auto& [bytes, footer] = joined.sealed;
  LACUNA_ASSIGN(bytes, format::ByteSource::Of(*joined.file));
  LACUNA_ASSIGN(joined.facts,
                workspace.inspect(bytes, workspace.jobs, OwnColumns(*copies.front().footer)));
  LACUNA_ASSIGN(footer, format::Seal(bytes, joined.facts, workspace.jobs));
  LACUNA_TRY(CheckSameRows(copies, joined.sealed, workspace));
  LACUNA_TRY(LeaveOutUnreadColumns(root, files, joined));
  return joined;
}

}  // namespace lacuna::publish
