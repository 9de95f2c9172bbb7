#include "publish/loss/originals.h"

#include <utility>
#include <vector>

#include "publish/command/publication.h"
#include "publish/input/reencoding.h"
#include "publish/loss/damage.h"

namespace lacuna::publish {
namespace {

// An id that only the draft has given out may be another column's in the table.
format::FileEntry WithKnownColumns(format::FileEntry entry, const format::Root& root) {
  auto bounds = entry.bounds.All();
  std::erase_if(bounds, [&](const auto& column) { return column.first >= root.next_column_id; });
  entry.bounds = format::BoundsSet(std::move(bounds));
  return entry;
}

}  // namespace

Result<Originals> Originals::Find(Table& table, const PublishRequest& request, Snapshot head,
                                  const Workspace& workspace) {
  Originals originals(table, std::move(head), workspace);
  originals.base_ = request.base;
  LACUNA_ASSIGN(const FoundFiles found, FindInputFiles(request.paths, request.base));
  for (const auto* inputs : {&found.files, &request.inputs}) {
    for (const InputFile& input : *inputs) originals.inputs_.emplace(input.name, input);
  }
  return originals;
}

Result<std::optional<format::Root>> Originals::RootOf(uint64_t number) {
  LACUNA_ASSIGN(const net::Version version, table_.tier().Resolve(table_.name(), number));
  if (version.expired) return std::nullopt;
  return RootIfLeft(table_, version);
}

Result<Restaged> Originals::Restage(const std::map<std::string, uint64_t>& written_at, Guess guess,
                                    bool uploads) {
  std::map<uint64_t, std::vector<InputFile>> by_version;
  for (const auto& [name, number] : written_at) by_version[number].push_back(inputs_.at(name));
  Restaged restaged;
  for (auto& [number, inputs] : by_version) {
    LACUNA_ASSIGN(const std::optional<format::Root> then, RootOf(number));
    Snapshot before{head_.version, then.value_or(head_.root)};
    before.root.number = head_.root.number;  // So no change of columns counts as unseen.
    before.root.tree = {};
    PublishRequest request{.inputs = std::move(inputs), .start = before, .base = base_};
    request.allow_duplicates = true;
    request.columns.allow_changes = true;
    if (!then) {
      restaged.guessed = true;
      if (guess.had_no_order) request.sort_by = "";
      if (guess.had_other_encoding)
        request.keep_encoding = !before.root.properties.contains(kKeepEncodingProperty);
    }
    Publication publication(table_, std::move(request), workspace_);
    LACUNA_TRY(publication.Prepare());
    Problems problems;
    const auto should_upload = [uploads](const StagedFile&) { return uploads; };
    LACUNA_TRY(publication.StageInputs({.should_upload = should_upload}, problems));
    LACUNA_TRY(problems.ToStatus());
    // A draft on this has that version's number, columns and settings.
    before.root.number = number - 1;
    LACUNA_ASSIGN(const std::optional<Draft> draft, publication.DraftOn(before, problems));
    for (const format::PagePtr& page : draft.value_or(Draft()).pages) {
      for (const auto& file : page->files())
        restaged.entries[file.entry.name] = WithKnownColumns(file.entry, before.root);
      for (const auto& record : page->names()) restaged.records[record.name] = record;
    }
  }
  return restaged;
}

}  // namespace lacuna::publish
