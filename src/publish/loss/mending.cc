#include "publish/loss/mending.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/text.h"
#include "format/tree/page_rewrite.h"
#include "publish/command/publication.h"
#include "publish/loss/damage.h"

namespace lacuna::publish {
namespace {

using format::Page;

constexpr const char* kMendOperation = "mend";

Error CannotMend(const Table& table, std::string_view cause) {
  return Fail(
      Code::kMissing, Reason::kNotHere,
      "table {0} has lost pages, and {1}. Nothing was committed. Publish the originals of "
      "all that `lacuna lost {0}` lists, give those files up with --remove-list, or publish "
      "the whole table with --replace-all",
      table.name(), cause);
}

// The head without its files. If its root is lost, the last one that is left gives the rest.
Result<Snapshot> Emptied(Table& table, const net::Version& head, const Damage& damage) {
  constexpr uint64_t kRootsTriedMax = 16;
  std::optional<format::Root> root = damage.root;
  if (!root) {
    LACUNA_ASSIGN(const auto versions,
                  table.tier().History(table.name(), {head.token.number, kRootsTriedMax}));
    for (auto version = versions.begin(); !root && version != versions.end(); ++version) {
      if (version->expired) continue;
      LACUNA_ASSIGN(root, RootIfLeft(table, *version));
    }
  }
  Snapshot emptied{head, root.value_or(format::Root{.table = table.name(), .uuid = head.uuid})};
  emptied.root.number = head.token.number;
  emptied.root.tree = {};
  return emptied;
}

// What a tree would say of the request's files if it had no others.
struct Originals {
  std::map<std::string, format::FileEntry> entries;
  std::map<std::string, Page::Name> records;  // With the notes.
};

// Uploads those that are `wanted`.
Result<Originals> ReadOriginals(Table& table, PublishRequest request, const Snapshot& emptied,
                                const std::set<std::string>& wanted, const Workspace& workspace) {
  if (request.paths.empty() && request.inputs.empty()) return Originals();
  Publication publication(table,
                          {.paths = std::move(request.paths),
                           .inputs = std::move(request.inputs),
                           .start = emptied,
                           .base = std::move(request.base),
                           .keep_encoding = request.keep_encoding,
                           .allow_duplicates = true,
                           .plain_files = request.plain_files},
                          workspace);
  LACUNA_TRY(publication.Prepare());
  const auto is_wanted = [&](const StagedFile& file) { return wanted.contains(file.entry.name); };
  Problems problems;
  LACUNA_TRY(publication.StageInputs({.should_upload = is_wanted}, problems));
  LACUNA_TRY(problems.ToStatus());
  LACUNA_ASSIGN(const std::optional<Draft> draft, publication.DraftOn(emptied, problems));
  Originals originals;
  for (const format::PagePtr& page : draft.value_or(Draft()).pages) {
    for (const Page::File& file : page->files()) originals.entries[file.entry.name] = file.entry;
    for (const Page::Name& record : page->names()) originals.records[record.name] = record;
  }
  return originals;
}

// The index can be made again from the files only if it never recorded one that left.
Result<bool> HasOnlyGrown(Table& table, const net::Version& head) {
  const std::set<std::string_view> harmless = {"append",        "alter", "drop-column",
                                               "rename-column", "index", kMendOperation};
  for (uint64_t newest = head.token.number; newest > 0;) {
    LACUNA_ASSIGN(const auto versions, table.tier().History(table.name(), {.newest = newest}));
    for (const net::Version& version : versions) {
      if (version.dropped) return true;
      if (!harmless.contains(version.operation)) return false;
    }
    newest -= std::clamp<uint64_t>(versions.size(), 1, newest);
  }
  return true;
}

// Makes both trees anew, from what is left of them and from the originals.
class Rebuilder {
 public:
  Rebuilder(Table& table, const Damage& damage, const Originals& originals)
      : table_(table), damage_(damage), originals_(originals) {
    for (const Page::File& file : damage.files) files_[KeyOf(file)] = file;
    for (const Page::Name& record : damage.names) names_[record.name] = record;
  }

  Status CloseGaps(const std::set<std::string>& removals) {
    for (const Damage::Gap& gap : damage_.gaps) {
      const Status filled = Fill(gap);
      if (filled) continue;
      for (const Page::Name& record : gap.files) {
        if (!removals.contains(record.name)) return filled;
        names_.erase(record.name);
        given_up_.insert(record.name);
      }
    }
    return {};
  }

  // A file whose original is not at hand gets the id that it is stored under.
  void CompleteIndex() {
    for (const Page::File& file : damage_.files) {
      const std::string& name = file.entry.name;
      const auto original = originals_.records.find(name);
      const bool is_given = original != originals_.records.end() &&
                            originals_.entries.at(name).stored_rows == file.entry.stored_rows;
      names_.try_emplace(
          name, Page::Name{name, is_given ? original->second.id : file.entry.id, file.position});
    }
  }

  Result<Draft> DraftOn(const Snapshot& head) const {
    Draft draft = DraftAfter(table_, head);
    format::Root& root = draft.root;
    root.operation = given_up_.empty() ? kMendOperation : "remove";
    root.files_removed = given_up_.size();
    root.tree = {.next_position = root.tree.next_position};
    format::PageSearch search(table_);
    if (!files_.empty()) {
      LACUNA_ASSIGN(auto files, format::RewritePages(std::nullopt, files_, root.columns, search));
      root.tree.files = files.top;
      root.tree.summary = std::move(files.summary);
      draft.pages = std::move(files.pages);
    }
    if (!names_.empty()) {
      LACUNA_ASSIGN(auto names, format::RewritePages(std::nullopt, names_, root.columns, search));
      root.tree.names = names.top;
      std::ranges::move(names.pages, std::back_inserter(draft.pages));
    }
    return draft;
  }

  const std::set<std::string>& given_up() const { return given_up_; }

 private:
  Status Fill(const Damage::Gap& gap) {
    format::Changes<Page::File> files;
    uint64_t rows = 0;
    for (const Page::Name& record : gap.files) {
      const auto entry = originals_.entries.find(record.name);
      if (entry == originals_.entries.end()) {
        return CannotMend(table_, std::format("'{}' was not given", Printable(record.name)));
      }
      if (originals_.records.at(record.name).id != record.id) {
        return CannotMend(table_, std::format("'{}' differs from the file that was published",
                                              Printable(record.name)));
      }
      files[format::FileKey(record.position, record.name)] = {record.position, entry->second};
      rows += entry->second.live_rows();
    }
    if (rows != gap.summary.rows) {
      return CannotMend(table_, "the originals would bring back rows that were deleted");
    }
    files_.merge(files);
    return {};
  }

  Table& table_;
  const Damage& damage_;
  const Originals& originals_;
  format::Changes<Page::File> files_;
  format::Changes<Page::Name> names_;
  std::set<std::string> given_up_;
};

Status CheckMendable(Table& table, const net::Version& head, const Damage& damage) {
  const auto only_replacing = [&](std::string_view lost) {
    return Fail(Code::kMissing, Reason::kNotHere,
                "table {} has lost {}, so nothing was committed; restore a backup, or publish the "
                "whole table with --replace-all",
                table.name(), lost);
  };
  if (!damage.root) return only_replacing("its root");
  if (const uint64_t nameless = damage.NamelessFiles(); nameless > 0) {
    return only_replacing(std::format("every record of {}", Count(nameless, "file")));
  }
  if (damage.lost_name_pages == 0) return {};
  LACUNA_ASSIGN(const bool has_only_grown, HasOnlyGrown(table, head));
  if (has_only_grown) return {};
  return only_replacing("a part of its record of the files that were merged or removed");
}

// Takes what it has removed out of the request.
Status Mend(Table& table, const net::Version& version, const Damage& damage,
            PublishRequest& request, const Workspace& workspace) {
  LACUNA_TRY(CheckMendable(table, version, damage));
  std::set<std::string> wanted;
  for (const Damage::Gap& gap : damage.gaps) {
    for (const Page::Name& record : gap.files) wanted.insert(record.name);
  }
  LACUNA_ASSIGN(const Snapshot emptied, Emptied(table, version, damage));
  LACUNA_ASSIGN(const Originals originals,
                ReadOriginals(table, request, emptied, wanted, workspace));
  Rebuilder rebuilder(table, damage, originals);
  LACUNA_TRY(rebuilder.CloseGaps({request.remove.begin(), request.remove.end()}));
  rebuilder.CompleteIndex();
  const auto draft = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head || head->version.token != version.token) {
      return Fail(Code::kConflict, Reason::kTableChanged,
                  "table {} changed while its lost pages were being made again; stop its other "
                  "publishers, and run the command again",
                  table.name());
    }
    LACUNA_ASSIGN(Draft rebuilt, rebuilder.DraftOn(*head));
    return std::optional(std::move(rebuilt));
  };
  LACUNA_ASSIGN(const Outcome outcome, Commit(table, NewCommitId(), draft));
  workspace.note(std::format(
      "made the lost pages again, as {0}@{1}. Earlier versions stay damaged, and nothing of the "
      "table is freed until `lacuna expire {0}` has taken them",
      table.name(), outcome.version.token.number));
  std::erase_if(request.remove,
                [&](const std::string& name) { return rebuilder.given_up().contains(name); });
  return {};
}

}  // namespace

Result<Outcome> PublishOrMend(Table& table, PublishRequest request, const Workspace& workspace) {
  Result<Outcome> published = Publish(table, request, workspace);
  if (published || !MayBeLoss(published.error())) return published;
  // The caller starts again then, and could not tell once a later head has been looked up.
  if (table.IsHeadFreed(published.error())) return published;
  const Result<net::Version> head = table.Resolve("");
  const Result<Damage> damage = head ? SurveyPages(table, *head) : head.error();
  if (!damage || !damage->has_lost_pages()) return published;
  if (request.replace_all) {
    LACUNA_ASSIGN(Snapshot emptied, Emptied(table, *head, *damage));
    table.StandIn(std::move(emptied));
  } else if (damage->silent.empty() && request.if_latest.empty()) {
    LACUNA_TRY(Mend(table, *head, *damage, request, workspace));
  } else {
    return published;
  }
  return Publish(table, request, workspace);
}

}  // namespace lacuna::publish
