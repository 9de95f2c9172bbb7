#include "publish/index.h"

#include <map>
#include <vector>

#include "base/mutex.h"
#include "base/parallel.h"
#include "format/outline.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "publish/deletion/partial_copy.h"
#include "publish/input/filter_upload.h"
#include "publish/loss/damage.h"

namespace lacuna::publish {
namespace {

using Outlines = std::map<Digest, Digest>;  // by file

Result<Outlines> ReadOutlines(Table& table, std::span<const format::FileEntry* const> files,
                              const Workspace& workspace) {
  uint64_t total_bytes = 0;
  for (const format::FileEntry* file : files) total_bytes += file->footer_size;
  Mutex mutex;
  Outlines outlines;
  uint64_t done_bytes = 0;
  LACUNA_TRY(ParallelFor(files.size(), workspace.jobs, [&](size_t i) -> Status {
    LACUNA_ASSIGN(const auto footers, table.Footers({files[i], 1}));
    const Digest outline = format::FooterParts(*footers.front()).outline();
    const MutexLock lock(mutex);
    outlines[files[i]->id] = outline;
    workspace.progress(done_bytes += files[i]->footer_size, total_bytes);
    return {};
  }));
  return outlines;
}

using Filters = std::map<Digest, format::FilterFile>;  // by file

Result<Filters> MakeFilters(Table& table, std::span<const format::FileEntry> files,
                            const Workspace& workspace) {
  std::set<std::string> silent;
  LACUNA_ASSIGN(const std::set<std::string> lost, ListLostFilters(table, files, silent));
  const auto lacks = [&](const format::FileEntry& file) {
    return !file.filters || lost.contains(file.name);
  };
  uint64_t total_bytes = 0;
  for (const format::FileEntry& file : files) total_bytes += lacks(file) ? file.size : 0;
  Filters made;
  uint64_t done_bytes = 0;
  for (const format::FileEntry& file : files) {
    if (!lacks(file)) continue;
    LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, file, workspace.temp_dir));
    LACUNA_TRY(copy.FetchAll());
    LACUNA_ASSIGN(const auto filters,
                  UploadFilters(table, copy.sealed(), workspace.jobs, workspace));
    if (filters) made[file.id] = *filters;
    workspace.progress(done_bytes += file.size, total_bytes);
  }
  return made;
}

// Returns whether it gained anything.
bool Complete(format::FileEntry& entry, const Outlines& outlines, const Filters& filters) {
  const bool outlined = !entry.outline && outlines.contains(entry.id);
  if (outlined) entry.outline = outlines.at(entry.id);
  // Even lost filters that come out the same need the commit, which ends their upload's lease.
  const bool filtered = filters.contains(entry.id);
  if (filtered) entry.filters = filters.at(entry.id);
  return outlined || filtered;
}

}  // namespace

Result<Indexed> Index(Table& table, const Snapshot& snapshot,
                      std::span<const format::FileEntry> files, const Workspace& workspace,
                      bool filters) {
  LACUNA_ASSIGN(const Filters made, filters ? MakeFilters(table, files, workspace) : Filters());
  std::vector<const format::FileEntry*> lacking;
  std::vector<std::string> names;
  for (const format::FileEntry& file : files) {
    const bool lacks = !file.outline && file.footer_size >= format::kOutlinedFooterBytesMin;
    if (lacks) lacking.push_back(&file);
    if (lacks || made.contains(file.id)) names.push_back(file.name);
  }
  Indexed done{.outcome = {Outcome::Kind::kUnchanged, snapshot.version}};
  if (names.empty()) return done;
  LACUNA_ASSIGN(const Outlines outlines, ReadOutlines(table, lacking, workspace));
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head) {
      return Fail(Code::kConflict, Reason::kTableChanged, "{} was dropped meanwhile", table.name());
    }
    Draft draft = DraftAfter(table, head);
    LACUNA_ASSIGN(auto found, format::FindFiles(draft.root.tree, table, names));
    format::TreeEdit edit;
    for (std::optional<format::NamedFile>& file : found) {
      if (!file || file->absorbed || !Complete(file->entry, outlines, made)) continue;
      edit.update.push_back(std::move(file->entry));
    }
    done.files = edit.update.size();
    if (edit.update.empty()) return std::optional<Draft>();
    LACUNA_ASSIGN(auto edited, format::EditTree(draft.root.tree, draft.root.columns, edit, table));
    draft.root.operation = "index";
    draft.root.tree = std::move(edited.tree);
    draft.pages = std::move(edited.pages);
    return draft;
  };
  LACUNA_ASSIGN(done.outcome, Commit(table, NewCommitId(), drafter));
  return done;
}

}  // namespace lacuna::publish
