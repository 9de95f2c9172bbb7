#include "format/tree/tree_edit.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "format/token.h"
#include "format/tree/notes.h"
#include "format/tree/page_rewrite.h"
#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

std::vector<std::string> NamesInvolved(const TreeEdit& edit) {
  std::vector<std::string> names = edit.remove;
  for (const auto& [inputs, outputs] : edit.replace) {
    std::ranges::copy(inputs, std::back_inserter(names));
    std::ranges::transform(outputs, std::back_inserter(names), &FileEntry::name);
  }
  for (const auto& [inputs, output] : edit.compact) {
    std::ranges::copy(inputs, std::back_inserter(names));
    names.push_back(output.name);
  }
  std::ranges::transform(edit.append, std::back_inserter(names), &FileEntry::name);
  std::ranges::transform(edit.update, std::back_inserter(names), &FileEntry::name);
  std::ranges::copy(edit.forget, std::back_inserter(names));
  for (const auto& [name, absorber] : edit.absorb) names.push_back(name);
  return names;
}

Status CheckMarks(const FileEntry& entry) {
  if (entry.marks.end() <= entry.stored_rows && entry.marks.Fit()) return {};
  return BadTree("a file's marks don't fit it");
}

// Turns an edit into changes to the two trees.
class ChangePlanner {
 public:
  // `records` has the base's record, or null, for every name in the edit.
  ChangePlanner(const Tree& base, const TreeEdit& edit, std::span<const Page::Name* const> records,
                PageSearch& search)
      : base_(base), edit_(edit), search_(search), next_position_(base.next_position) {
    for (const Page::Name* record : records) {
      if (record == nullptr) continue;
      known_.emplace(record->name, record);
      if (record->absorber_name.empty()) live_.emplace(record->name, *record);
    }
  }

  Status Plan() {
    for (const std::string& name : edit_.forget) {
      if (live_.contains(name)) {
        return Fail(Code::kInvalid, Reason::kNotAbsorbed,
                    "'{}' is a file of its own, so remove it instead", Printable(name));
      }
      names_[name] = std::nullopt;
    }
    for (const std::string& name : edit_.remove) LACUNA_TRY(TakeOut(name));
    for (const auto& [inputs, outputs] : edit_.replace) LACUNA_TRY(Replace(inputs, outputs));
    for (const auto& [inputs, output] : edit_.compact) {
      LACUNA_TRY(Replace(inputs, {&output, 1}));
      for (const std::string& name : inputs) LACUNA_TRY(Absorb(name, output));
    }
    for (const auto& [name, absorber] : edit_.absorb) {
      LACUNA_CHECK(outputs_.contains(absorber));
      LACUNA_TRY(Absorb(name, *outputs_.at(absorber)));
    }
    LACUNA_TRY(FillVacancies());
    for (const FileEntry& entry : edit_.append) LACUNA_TRY(Add(next_position_++, entry));
    for (const FileEntry& entry : edit_.update) {
      const auto record = live_.find(entry.name);
      if (record == live_.end()) return NoSuchFile(entry.name);
      LACUNA_TRY(CheckMarks(entry));
      const uint64_t position = record->second.position;
      files_[FileKey(position, entry.name)] = Page::File{position, entry};
    }
    for (const auto& [key, value] : edit_.notes) {
      names_[NoteName(key)] = Page::Name{.name = NoteName(key), .absorber_name = value};
    }
    return {};
  }

  const Changes<Page::File>& files() const { return files_; }
  const Changes<Page::Name>& names() const { return names_; }
  uint64_t next_position() const { return next_position_; }

 private:
  // The place of a file that leaves, and the files that come there.
  struct Vacancy {
    uint64_t position = 0;
    std::vector<const FileEntry*> files;
  };

  // Returns the file's key.
  Result<std::string> TakeOut(const std::string& name) {
    const auto node = live_.extract(name);
    if (node.empty()) return NoSuchFile(name);
    std::string key = FileKey(node.mapped().position, name);
    files_[key] = std::nullopt;
    names_[name] = std::nullopt;
    vacancies_[key].position = node.mapped().position;
    return key;
  }

  Status Replace(std::span<const std::string> inputs, std::span<const FileEntry> outputs) {
    if (inputs.empty()) {
      return Fail(Code::kInvalid, Reason::kNoInputs, "there are no files to replace");
    }
    std::vector<std::string> keys;
    for (const std::string& name : inputs) {
      LACUNA_ASSIGN(keys.emplace_back(), TakeOut(name));
    }
    std::ranges::sort(keys);
    for (size_t i = 0; i < outputs.size(); ++i) {
      vacancies_[keys[std::min(i, keys.size() - 1)]].files.push_back(&outputs[i]);
      outputs_[outputs[i].name] = &outputs[i];
    }
    return {};
  }

  const Digest& PublishedId(const FileEntry& entry) const {
    const auto published = edit_.published_ids.find(entry.name);
    return published == edit_.published_ids.end() ? entry.id : published->second;
  }

  Status Absorb(const std::string& name, const FileEntry& absorber) {
    if (!known_.contains(name) || live_.contains(name)) return NoSuchFile(name);
    if (absorber.name == name) return NameInUse(name);
    Page::Name record = *known_.at(name);
    record.absorber_name = absorber.name;
    record.absorber_id = PublishedId(absorber);
    names_[name] = std::move(record);
    return {};
  }

  Status FillVacancies() {
    uint64_t free = 0;  // The first position after all that has been placed.
    std::vector<Page::File> moved;
    for (const auto& [key, vacancy] : vacancies_) {
      for (const FileEntry* entry : vacancy.files) {
        free = std::max(free, vacancy.position);
        LACUNA_TRY(Add(free++, *entry));
      }
      if (free <= vacancy.position + 1 || !base_.files) continue;
      LACUNA_TRY(search_.VisitFilesAfter(*base_.files, key, [&](const Page::File& file) {
        if (file.position >= free || vacancies_.contains(KeyOf(file))) return false;
        files_[KeyOf(file)] = std::nullopt;
        moved.push_back({free++, file.entry});
        return true;
      }));
    }
    next_position_ = std::max(next_position_, free);
    return Move(moved);
  }

  Status Move(std::span<const Page::File> files) {
    std::vector<std::string> names;
    for (const Page::File& file : files) names.push_back(file.entry.name);
    LACUNA_ASSIGN(const auto records, search_.Find<Page::Name>(base_.names, names));
    for (size_t i = 0; i < files.size(); ++i) {
      if (records[i] == nullptr) return BadTree("the name index lacks a file");
      files_[KeyOf(files[i])] = files[i];
      names_[names[i]] = live_[names[i]] = {names[i], records[i]->id, files[i].position, {}, {}};
    }
    return {};
  }

  Status Add(uint64_t position, const FileEntry& entry) {
    LACUNA_TRY(CheckFileName(entry.name));
    LACUNA_TRY(CheckMarks(entry));
    const Page::Name record{entry.name, PublishedId(entry), position, {}, {}};
    if (!live_.emplace(entry.name, record).second) return NameInUse(entry.name);
    files_[FileKey(position, entry.name)] = Page::File{position, entry};
    names_[entry.name] = record;
    return {};
  }

  static Error NoSuchFile(const std::string& name) {
    return Fail(Code::kNotFound, Reason::kNoSuchFile,
                "the table has no file '{}'; `lacuna files` lists those that it has",
                Printable(name));
  }

  static Error NameInUse(const std::string& name) {
    return Fail(Code::kConflict, Reason::kNameInUse,
                "two files would be named '{}'; rename one, or replace the old one with --remove",
                Printable(name));
  }

  const Tree& base_;
  const TreeEdit& edit_;
  PageSearch& search_;
  std::map<std::string, const Page::Name*> known_;
  std::map<std::string, Page::Name> live_;
  std::map<std::string, Vacancy> vacancies_;  // by key
  std::map<std::string, const FileEntry*> outputs_;
  Changes<Page::File> files_;
  Changes<Page::Name> names_;
  uint64_t next_position_;
};

}  // namespace

Result<EditedTree> EditTree(const Tree& base, std::span<const Column> columns, const TreeEdit& edit,
                            PageSource& source) {
  PageSearch search(source);
  LACUNA_ASSIGN(const auto records, search.Find<Page::Name>(base.names, NamesInvolved(edit)));
  ChangePlanner planner(base, edit, records, search);
  LACUNA_TRY(planner.Plan());

  EditedTree edited{base, {}};
  edited.tree.next_position = planner.next_position();
  if (!planner.files().empty()) {
    LACUNA_ASSIGN(Rewritten files, RewritePages(base.files, planner.files(), columns, search));
    edited.tree.files = files.top;
    edited.tree.summary = std::move(files.summary);
    edited.pages = std::move(files.pages);
  }
  if (!planner.names().empty()) {
    LACUNA_ASSIGN(Rewritten names, RewritePages(base.names, planner.names(), columns, search));
    edited.tree.names = names.top;
    std::ranges::move(names.pages, std::back_inserter(edited.pages));
  }
  return edited;
}

}  // namespace lacuna::format
