#include "publish/loss/originals.h"

#include <algorithm>
#include <utility>

#include "publish/command/publication.h"
#include "publish/input/reencoding.h"
#include "publish/input/schema_change.h"
#include "publish/loss/damage.h"

namespace lacuna::publish {
namespace {

// The head's columns, with their ids and types, under the names that they had in that version.
format::Root AsOf(format::Root root, uint64_t number) {
  root.number = number;
  for (format::Column& column : std::exchange(root.columns, {})) {
    if (column.added_at > number) continue;
    const bool had_its_name = column.IsStoredAs(column.name, number);
    std::erase_if(column.stored_names, [&](const format::StoredColumnName& stored) {
      return number < stored.since || number >= stored.until;
    });
    for (auto& stored : column.stored_names) stored.until = format::StoredColumnName::kOpen;
    if (!had_its_name) {
      if (column.stored_names.empty()) continue;
      column.name = column.stored_names.back().name;
    }
    root.columns.push_back(std::move(column));
  }
  return root;
}

}  // namespace

void Originals::AddGuessesWithDropped(const format::Root& head, std::vector<Guess>& guesses) {
  if (head.dropped_columns.empty()) return;
  for (const Guess& guess : std::vector(guesses))
    guesses.push_back({guess.order, guess.had_other_encoding, /*had_dropped_columns=*/true});
}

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

Result<Originals::Orders> Originals::FindOrders() {
  if (orders_) return *orders_;
  Orders orders;
  const uint64_t head = head_.root.number;
  LACUNA_ASSIGN(const auto versions, table_.tier().History(table_.name(), {head, head}));
  for (const net::Version& version : versions) {
    if (version.dropped) break;
    LACUNA_ASSIGN(const auto root,
                  version.expired ? std::optional<format::Root>() : RootIfLeft(table_, version));
    if (!version.expired) orders.oldest_left = version.token.number;
    orders.are_all = orders.are_all && root;
    const SortOrder order = root ? SortOrder::Of(root->properties) : SortOrder();
    if (!order.keys.empty() && std::ranges::count(orders.known, order) == 0)
      orders.known.push_back(order);
  }
  return orders_.emplace(std::move(orders));
}

std::map<uint64_t, std::vector<InputFile>> Originals::ByVersion(const Dates& dates) const {
  std::map<uint64_t, std::vector<InputFile>> by_version;
  for (const auto& [name, number] : dates) by_version[number].push_back(inputs_.at(name));
  return by_version;
}

PublishRequest Originals::RequestOn(format::Root root, std::vector<InputFile> inputs) const {
  root.number = head_.root.number;  // So no change of columns counts as unseen.
  root.tree = {};
  PublishRequest request{.inputs = std::move(inputs),
                         .start = Snapshot{head_.version, std::move(root)},
                         .base = base_};
  request.allow_duplicates = true;
  request.columns.allow_changes = true;
  return request;
}

Result<std::vector<StagedFile>> Originals::Stage(PublishRequest request, bool uploads) {
  Publication publication(table_, std::move(request), workspace_);
  LACUNA_TRY(publication.Prepare());
  Problems problems;
  const auto always = [](const StagedFile&) { return true; };
  LACUNA_TRY(
      publication.StageInputs({.should_upload = always, .holds_files_back = !uploads}, problems));
  LACUNA_TRY(problems.ToStatus());
  return publication.files();
}

Result<std::map<std::string, Restaged>> Originals::Restage(const Dates& dates, const Guess& guess,
                                                           bool uploads) {
  std::map<std::string, Restaged> restaged;
  for (auto& [number, inputs] : ByVersion(dates)) {
    LACUNA_ASSIGN(const std::optional<format::Root> left, RootOf(number));
    format::Root today = AsOf(head_.root, number);
    format::Root then = left.value_or(today);
    PublishRequest request = RequestOn(then, std::move(inputs));
    const SortOrder order = guess.order.value_or(SortOrder::Of(then.properties));
    for (const auto& [key, value] : order.Properties()) {
      auto& properties = request.start.value().root.properties;
      properties[key] = value;
      if (value.empty()) properties.erase(key);
    }
    if (guess.had_dropped_columns) request.start.value().root.dropped_columns.clear();
    if (guess.had_other_encoding)
      request.keep_encoding = !then.properties.contains(kKeepEncodingProperty);
    Result<std::vector<StagedFile>> files = Stage(request, uploads);
    // An order from another version may name columns that these files did not know.
    if (!files && !order.keys.empty() && (guess.order || !left)) {
      request.sort_by = "";
      files = Stage(request, uploads);
    }
    LACUNA_TRY(files);
    const SchemaChange for_head(today, {});
    const SchemaChange for_its_version(then, {});
    for (const StagedFile& file : *files) {
      LACUNA_ASSIGN(format::FileEntry entry, for_head.Describe(file));
      LACUNA_ASSIGN(format::FileEntry as_written, for_its_version.Describe(file));
      restaged[file.entry.name] = {file.published_id(),
                                   std::move(entry),
                                   std::move(as_written),
                                   !file.order.keys.empty(),
                                   !left,
                                   rules::Place::Of(file.entry.partition, file.source)};
    }
  }
  return restaged;
}

Result<std::map<std::string, format::Page::Name>> Originals::Records(const Dates& dates) {
  std::map<std::string, format::Page::Name> records;
  for (auto& [number, inputs] : ByVersion(dates)) {
    LACUNA_ASSIGN(const std::optional<format::Root> left, RootOf(number));
    PublishRequest request = RequestOn(left.value_or(AsOf(head_.root, number)), std::move(inputs));
    request.sort_by = "";
    Snapshot before = request.start.value();
    Publication publication(table_, std::move(request), workspace_);
    LACUNA_TRY(publication.Prepare());
    Problems problems;
    const auto never = [](const StagedFile&) { return false; };
    LACUNA_TRY(publication.StageInputs({.should_upload = never}, problems));
    LACUNA_TRY(problems.ToStatus());
    before.root.number = number - 1;  // A draft on this has that version's number.
    LACUNA_ASSIGN(const std::optional<Draft> draft, publication.DraftOn(before, problems));
    for (const format::PagePtr& page : draft.value_or(Draft()).pages) {
      for (const auto& record : page->names()) records[record.name] = record;
    }
  }
  return records;
}

}  // namespace lacuna::publish
