#include "publish/change/arrangement.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "publish/change/positions.h"
#include "publish/change/replacements.h"
#include "publish/merge/layout.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

// A file that loses some or all of its rows.
struct Holder {
  format::Page::Name record;
  std::set<std::string> leaving;  // files that were merged into it
  MergedLayout layout;
};

class Arranger {
 public:
  Arranger(Table& table, const format::Root& head, const format::Root& draft, const Change& change,
           const Removed& removed, format::TreeEdit& edit)
      : table_(table),
        head_(head),
        draft_(draft),
        change_(change),
        removed_(removed),
        edit_(edit) {}

  Result<Arranged> Run(const Arrivals& arrivals, std::vector<FileEntry> entries,
                       const Workspace& workspace) {
    LACUNA_ASSIGN(const std::vector<Holder> holders, FindHolders(!entries.empty()));
    const std::vector<rules::Published> leaving = ListLeaving(holders);
    LACUNA_ASSIGN(const auto places,
                  FindPositions(table_, head_, change_, removed_, arrivals, leaving, entries));
    LACUNA_TRY(NoteReplacements(table_, head_, change_,
                                {removed_, arrivals, leaving, entries, places}, workspace,
                                edit_.notes));
    std::map<std::string, std::vector<FileEntry>> before;
    for (const auto& [i, old] : places) {
      const std::string& next = arrivals.links.at(entries[i].name).file->before;
      if (old) {
        made_.leavers[entries[i].name] = leaving[*old].name;
        arrivals_[leaving[*old].name].push_back(std::move(entries[i]));
      } else {
        (next.empty() ? edit_.append : before[next]).push_back(std::move(entries[i]));
      }
    }
    edit_.forget = removed_.emptied_parts;
    std::ranges::copy(removed_.forgotten, std::back_inserter(edit_.forget));
    for (const Holder& holder : holders) {
      if (const Status status = Replace(holder); !status.ok())
        return WithContext(holder.record.name, status.error());
    }
    for (auto& [name, files] : before) {
      if (const Status status = PutBefore(name, std::move(files)); !status.ok())
        return WithContext("--before " + name, status.error());
    }
    return std::move(made_);
  }

 private:
  Status PutBefore(const std::string& name, std::vector<FileEntry> files) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, {&name, 1}));
    const std::optional<format::NamedFile>& named = found.front();
    if (!named) {
      return Fail(Code::kNotFound, Reason::kNoSuchFile,
                  "the table has no file of that name; `lacuna files` lists them");
    }
    if (named->absorbed) return PutInto(named->entry, name, std::move(files));
    const auto is_its = [&](const auto& replaced) { return replaced.inputs.front() == name; };
    auto replaced = std::ranges::find_if(edit_.replace, is_its);
    if (replaced == edit_.replace.end()) {
      edit_.published_ids[name] = named->id;
      replaced = edit_.replace.insert(replaced, {{name}, {TakeUpdated(named->entry)}});
    }
    replaced->outputs.insert(replaced->outputs.begin(), files.begin(), files.end());
    return {};
  }

  // Cuts a merged file before one of its parts.
  Status PutInto(const FileEntry& merged, const std::string& part, std::vector<FileEntry> files) {
    const auto is_its = [&](const auto& replaced) {
      return replaced.inputs.front() == merged.name;
    };
    Holder holder;
    if (change_.split && std::ranges::none_of(edit_.replace, is_its) &&
        !removed_.thinned.contains(merged.name)) {
      LACUNA_ASSIGN(holder.layout, LayOutMerged(table_, head_.tree, merged, {part}));
    }
    if (holder.layout.parts.empty()) {
      return Fail(Code::kConflict, Reason::kFileCompacted,
                  "a compaction has merged that file into '{}'; give --before that name, or cut "
                  "that file with --split-compacted, in a command that takes nothing out of it",
                  merged.name);
    }
    arrivals_[part] = std::move(files);
    std::vector<FileEntry> outputs;
    LACUNA_TRY(Cut(holder, TakeUpdated(merged), {}, outputs));
    LACUNA_ASSIGN(const auto whole, format::FindFiles(head_.tree, table_, {&merged.name, 1}));
    edit_.published_ids[merged.name] = whole.front().value_or(format::NamedFile()).id;
    edit_.replace.push_back({{merged.name}, std::move(outputs)});
    return {};
  }

  // The file's entry in the next version, which the edit then no longer updates.
  FileEntry TakeUpdated(FileEntry file) {
    const auto update = std::ranges::find(edit_.update, file.name, &FileEntry::name);
    if (update == edit_.update.end()) return file;
    file = std::move(*update);
    edit_.update.erase(update);
    return file;
  }

  // In the table's order.
  Result<std::vector<Holder>> FindHolders(bool adds) {
    std::map<std::string, std::set<std::string>> leaving;
    for (const std::string& name : removed_.whole) leaving[name];
    for (const auto& [name, split] : removed_.splits) {
      for (const Part& part : split.parts) leaving[name].insert(part.name);
    }
    if (adds) {
      for (const auto& [name, file] : removed_.thinned) leaving[name];
      LACUNA_ASSIGN(const auto found,
                    format::FindFiles(head_.tree, table_, removed_.emptied_parts));
      for (size_t i = 0; i < found.size(); ++i) {
        if (const auto& named = found[i])
          leaving[named->entry.name].insert(removed_.emptied_parts[i]);
      }
      // The parts of a merged file that leaves whole have places too.
      std::vector<std::string> asked;
      asked.reserve(change_.removals.size());
      for (const Removal& removal : change_.removals) asked.push_back(removal.name);
      LACUNA_ASSIGN(const auto parts, format::FindFiles(head_.tree, table_, asked));
      for (size_t i = 0; i < parts.size(); ++i) {
        const auto& part = parts[i];
        if (part && part->absorbed && leaving.contains(part->entry.name))
          leaving[part->entry.name].insert(asked[i]);
      }
    }
    const auto keys = std::views::keys(leaving);
    const std::vector<std::string> names(keys.begin(), keys.end());
    format::PageSearch search(table_);
    LACUNA_ASSIGN(const auto records, search.Find<format::Page::Name>(head_.tree.names, names));
    std::vector<Holder> holders;
    for (const format::Page::Name* record : records) {
      LACUNA_CHECK(record != nullptr);
      Holder& holder = holders.emplace_back(*record, leaving.at(record->name));
      if (holder.leaving.empty()) continue;
      LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, {&record->name, 1}));
      const FileEntry merged = found.front().value_or(format::NamedFile()).entry;
      LACUNA_ASSIGN(holder.layout, LayOutMerged(table_, head_.tree, merged, holder.leaving));
    }
    std::ranges::stable_sort(holders, {}, [](const Holder& each) { return each.record.position; });
    return holders;
  }

  // The files whose places others may take.
  std::vector<rules::Published> ListLeaving(std::span<const Holder> holders) const {
    std::vector<rules::Published> files;
    for (const Holder& holder : holders) {
      for (const Part& part : holder.layout.parts) {
        if (holder.leaving.contains(part.name)) files.push_back({part.name, part.id});
      }
      if (!removed_.splits.contains(holder.record.name)) {
        files.push_back({holder.record.name, holder.record.id});
      } else if (holder.layout.parts.empty()) {
        for (const Part& part : removed_.splits.at(holder.record.name).parts)
          files.push_back({part.name, part.id});
      }
    }
    return files;
  }

  Status Replace(const Holder& holder) {
    const std::string& name = holder.record.name;
    std::vector<FileEntry> outputs;
    if (const auto split = removed_.splits.find(name); split != removed_.splits.end()) {
      LACUNA_TRY(Cut(holder, split->second.merged, split->second.parts, outputs));
      edit_.forget.insert(edit_.forget.end(), holder.leaving.begin(), holder.leaving.end());
    } else if (removed_.thinned.contains(name)) {
      const auto is_corrected = [&](const std::string& old) { return arrivals_.contains(old); };
      if (!is_corrected(name) && std::ranges::none_of(holder.leaving, is_corrected)) return {};
      const FileEntry thinned = TakeUpdated(removed_.thinned.at(name));
      edit_.published_ids[name] = holder.record.id;
      LACUNA_TRY(Cut(holder, thinned, {}, outputs));
    }
    for (const Part& part : holder.layout.parts) TakeArrivals(part.name, outputs);
    TakeArrivals(name, outputs);
    edit_.replace.push_back({{name}, std::move(outputs)});
    return {};
  }

  // Gives the runs of parts that stay, each as one file, with the corrections between them.
  Status Cut(const Holder& holder, const FileEntry& merged, std::span<const Part> unwanted,
             std::vector<FileEntry>& outputs) {
    if (holder.layout.parts.empty()) {
      LACUNA_TRY(AddPiece(merged, unwanted, {merged.name}, outputs));
      for (const std::string& name : holder.leaving) TakeArrivals(name, outputs);
      return {};
    }
    std::vector<Part> staying = holder.layout.parts;
    std::erase_if(staying, [&](const Part& part) { return holder.leaving.contains(part.name); });
    std::vector<std::string> run;
    const auto end_run = [&]() -> Status {
      std::vector<Part> others(unwanted.begin(), unwanted.end());
      bool has_rows = false;
      for (const Part& part : staying) {
        if (part.row_groups == 0) continue;
        const bool inside = std::ranges::count(run, part.name) > 0;
        if (!inside) others.push_back(part);
        has_rows = has_rows || inside;
      }
      if (!has_rows) return {};
      if (!others.empty())
        std::ranges::copy(holder.layout.broken, std::back_inserter(edit_.forget));
      return AddPiece(merged, others, std::exchange(run, {}), outputs);
    };
    // Parts with no rows go with the first run, so that they have a file wherever they lie.
    for (const Part& part : staying) {
      if (part.row_groups == 0) run.push_back(part.name);
    }
    for (const Part& part : holder.layout.parts) {
      if (arrivals_.contains(part.name)) {
        LACUNA_TRY(end_run());
        TakeArrivals(part.name, outputs);
      }
      if (!holder.leaving.contains(part.name)) run.push_back(part.name);
    }
    return end_run();
  }

  // Adds what is left of `merged` without those parts, which then has the rows of `absorbed`.
  Status AddPiece(const FileEntry& merged, std::span<const Part> without,
                  const std::vector<std::string>& absorbed, std::vector<FileEntry>& outputs) {
    if (without.empty()) {
      outputs.push_back(merged);
      return {};
    }
    LACUNA_ASSIGN(const Remnant left, change_.split(merged, without));
    if (!left.file.footer) return {};
    FileEntry piece = DescribeMerged({&merged, 1}, *left.file.footer, draft_);
    piece.marks = left.marks;
    piece.filters = left.file.filters;
    if (!outputs.empty())
      piece.name.insert(piece.name.rfind('.'), std::format("-{}", outputs.size()));
    for (const std::string& name : absorbed) edit_.absorb.emplace(name, piece.name);
    made_.pieces[piece.name] = {merged, {without.begin(), without.end()}};
    outputs.push_back(std::move(piece));
    return {};
  }

  void TakeArrivals(const std::string& old, std::vector<FileEntry>& outputs) {
    if (auto node = arrivals_.extract(old))
      std::ranges::move(node.mapped(), std::back_inserter(outputs));
  }

  Table& table_;
  const format::Root& head_;
  const format::Root& draft_;
  const Change& change_;
  const Removed& removed_;
  format::TreeEdit& edit_;
  std::map<std::string, std::vector<FileEntry>> arrivals_;  // by the file that they correct
  Arranged made_;
};

}  // namespace

Result<Arranged> Arrange(Table& table, const format::Root& head, const format::Root& draft,
                         const Change& change, const Removed& removed, const Arrivals& arrivals,
                         std::vector<FileEntry> entries, const Workspace& workspace,
                         format::TreeEdit& edit) {
  return Arranger(table, head, draft, change, removed, edit)
      .Run(arrivals, std::move(entries), workspace);
}

}  // namespace lacuna::publish
