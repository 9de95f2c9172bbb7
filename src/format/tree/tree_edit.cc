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
  return names;
}

// Turns an edit into changes to the two trees.
class ChangePlanner {
 public:
  // `records` has the base's record, or null, for every name in the edit.
  ChangePlanner(std::span<const Page::Name* const> records, uint64_t next_position)
      : next_position_(next_position) {
    for (const Page::Name* record : records) {
      if (record != nullptr && record->absorber_name.empty()) live_.emplace(record->name, *record);
    }
  }

  Status Plan(const TreeEdit& edit) {
    for (const std::string& name : edit.forget) {
      if (live_.contains(name)) {
        return Fail(Code::kInvalid, Reason::kNotAbsorbed,
                    "'{}' is a file of its own, so remove it instead", Printable(name));
      }
      names_[name] = std::nullopt;
    }
    for (const std::string& name : edit.remove) LACUNA_TRY(TakeOut(name, nullptr));
    std::vector<std::pair<uint64_t, const FileEntry*>> additions;
    for (const auto& [inputs, outputs] : edit.replace) {
      LACUNA_ASSIGN(const std::vector<uint64_t> positions, TakeOutAll(inputs, nullptr));
      // Surplus outputs share the last position, where their names order them.
      for (size_t i = 0; i < outputs.size(); ++i) {
        additions.emplace_back(positions[std::min(i, positions.size() - 1)], &outputs[i]);
      }
    }
    for (const auto& [inputs, output] : edit.compact) {
      LACUNA_ASSIGN(const std::vector<uint64_t> positions, TakeOutAll(inputs, &output));
      additions.emplace_back(positions.front(), &output);
    }
    for (const FileEntry& entry : edit.append) additions.emplace_back(next_position_++, &entry);
    for (const auto& [position, entry] : additions) {
      const auto published = edit.published_ids.find(entry->name);
      const bool own = published == edit.published_ids.end();
      LACUNA_TRY(Add(position, *entry, own ? entry->id : published->second));
    }
    for (const FileEntry& entry : edit.update) {
      const auto record = live_.find(entry.name);
      if (record == live_.end()) return NoSuchFile(entry.name);
      const uint64_t position = record->second.position;
      files_[FileKey(position, entry.name)] = Page::File{position, entry};
    }
    for (const auto& [key, value] : edit.notes) {
      names_[NoteName(key)] = Page::Name{.name = NoteName(key), .absorber_name = value};
    }
    return {};
  }

  const Changes<Page::File>& files() const { return files_; }
  const Changes<Page::Name>& names() const { return names_; }
  uint64_t next_position() const { return next_position_; }

 private:
  // Returns the file's position.
  Result<uint64_t> TakeOut(const std::string& name, const FileEntry* absorber) {
    auto node = live_.extract(name);
    if (node.empty()) return NoSuchFile(name);
    Page::Name& record = node.mapped();
    files_[FileKey(record.position, name)] = std::nullopt;
    names_[name] = std::nullopt;
    if (absorber == nullptr) return record.position;
    if (absorber->name == name) return NameInUse(name);
    record.absorber_name = absorber->name;
    record.absorber_id = absorber->id;
    names_[name] = record;
    return record.position;
  }

  // Returns their positions, in order.
  Result<std::vector<uint64_t>> TakeOutAll(std::span<const std::string> names,
                                           const FileEntry* absorber) {
    if (names.empty()) {
      return Fail(Code::kInvalid, Reason::kNoInputs, "there are no files to replace");
    }
    std::vector<uint64_t> positions;
    for (const std::string& name : names) {
      LACUNA_ASSIGN(const uint64_t position, TakeOut(name, absorber));
      positions.push_back(position);
    }
    std::ranges::sort(positions);
    return positions;
  }

  Status Add(uint64_t position, const FileEntry& entry, const Digest& published_id) {
    LACUNA_TRY(CheckFileName(entry.name));
    const Page::Name record{entry.name, published_id, position, {}, {}};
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

  std::map<std::string, Page::Name> live_;
  Changes<Page::File> files_;
  Changes<Page::Name> names_;
  uint64_t next_position_;
};

}  // namespace

Result<EditedTree> EditTree(const Tree& base, std::span<const Column> columns, const TreeEdit& edit,
                            PageSource& source) {
  PageSearch search(source);
  LACUNA_ASSIGN(const auto records, search.Find<Page::Name>(base.names, NamesInvolved(edit)));
  ChangePlanner planner(records, base.next_position);
  LACUNA_TRY(planner.Plan(edit));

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
