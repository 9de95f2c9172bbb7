#include "publish/command/staged_options.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/text.h"

namespace lacuna::publish {
namespace {

template <typename Field>
using Named = std::pair<std::string_view, Field PublishRequest::*>;

constexpr auto kFlags = std::to_array<Named<bool>>({
    {"append", &PublishRequest::append},
    {"replace-all", &PublishRequest::replace_all},
    {"by-values", &PublishRequest::by_values},
    {"allow-duplicates", &PublishRequest::allow_duplicates},
    {"reapply", &PublishRequest::reapply},
});
constexpr auto kTexts = std::to_array<Named<std::string>>({
    {"before", &PublishRequest::before},
    {"based-on", &PublishRequest::based_on},
    {"if-latest", &PublishRequest::if_latest},
    {"delete-where", &PublishRequest::delete_where},
    {"replace-where", &PublishRequest::replace_where},
});

constexpr auto kKeys = std::to_array<std::pair<std::string_view, std::string Change::Keys::*>>({
    {"upsert-by", &Change::Keys::upsert_by},
    {"key-columns", &Change::Keys::columns},
    {"key-folders", &Change::Keys::folders},
});

constexpr auto kRulings = std::to_array<std::pair<std::string_view, std::string Rulings::*>>({
    {"rolled-back", &Rulings::rolled_back},
    {"copies", &Rulings::copies},
});

constexpr const char* kDeleteKeys = "delete-keys";
constexpr const char* kMark = "mark";
constexpr const char* kNoMark = "no-mark";
constexpr const char* kAllowColumnChanges = "allow-column-changes";
constexpr const char* kNoSpread = "no-spread";
constexpr const char* kKeepEncoding = "keep-encoding";
constexpr const char* kReencode = "re-encode";
constexpr const char* kSortBy = "sort-by";
constexpr const char* kRowGroupRows = "row-group-rows";

Status Agree(const StagedOption& option, const std::string& given, std::string& value) {
  if (value.empty()) value = given;
  if (value == given) return {};
  return Fail(Code::kInvalid, Reason::kBadStagedList, "it has --{} {}, and another has {}",
              option.name, Printable(given), Printable(value));
}

Status AddOrder(const StagedOption& option, PublishRequest& request) {
  if (option.name == kSortBy) {
    if (!request.sort_by) request.sort_by = option.value;
    if (request.sort_by == option.value) return {};
    return Fail(Code::kInvalid, Reason::kBadStagedList,
                "it and another give different orders, with --sort-by or --no-sort");
  }
  std::string rows = request.row_group_rows == 0 ? "" : std::to_string(request.row_group_rows);
  LACUNA_TRY(Agree(option, option.value, rows));
  std::from_chars(rows.data(), rows.data() + rows.size(), request.row_group_rows);
  return {};
}

Status AddKeyList(const StagedOption& option, PublishRequest& request) {
  if (request.keys.list.empty()) request.keys.list = option.value;
  if (request.keys.list == option.value) return {};
  return Fail(Code::kInvalid, Reason::kBadStagedList,
              "it and another have different --delete-keys");
}

template <typename Item>
void AddOnce(std::vector<Item>& items, const Item& item) {
  if (std::ranges::count(items, item) == 0) items.push_back(item);
}

Status AddOption(const StagedOption& option, PublishRequest& request) {
  for (const auto& [name, field] : kFlags) {
    if (option.name != name) continue;
    request.*field = true;
    return {};
  }
  for (const auto& [name, field] : kTexts) {
    if (option.name == name) return Agree(option, option.value, request.*field);
  }
  for (const auto& [name, field] : kKeys) {
    if (option.name == name) return Agree(option, option.value, request.keys.*field);
  }
  for (const auto& [name, field] : kRulings) {
    if (option.name == name) return Agree(option, option.value, request.rulings.*field);
  }
  // Lists of 0.5.0 may have these. The first is now always done, and the second never.
  if (option.name == "split-compacted" || option.name == "leave-moved-rows") return {};
  if (option.name == kDeleteKeys) return AddKeyList(option, request);
  if (option.name == kSortBy || option.name == kRowGroupRows) return AddOrder(option, request);
  if (option.name == "remove") {
    request.resolved_removals.emplace(option.value, Digest::FromHex(option.detail));
  } else if (option.name == "replace") {
    AddOnce(request.replace, option.value);
  } else if (option.name == "replaced-folder") {
    AddOnce(request.replaced_folders, option.value);
  } else if (option.name == "growing") {
    AddOnce(request.growing, option.value);
  } else if (option.name == "drop-column") {
    AddOnce(request.columns.drop, option.value);
  } else if (option.name == "add-column") {
    AddOnce(request.columns.add, option.value);
  } else if (option.name == kAllowColumnChanges) {
    request.columns.allow_changes = true;
  } else if (option.name == kMark || option.name == kNoMark) {
    request.mark = request.mark.value_or(true) && option.name == kMark;
  } else if (option.name == kNoSpread) {
    request.spread = false;
  } else if (option.name == kKeepEncoding || option.name == kReencode) {
    request.keep_encoding = request.keep_encoding.value_or(false) || option.name == kKeepEncoding;
  } else if (option.name == "rename-column") {
    AddOnce(request.columns.rename, {option.value, option.detail});
  } else if (option.name == "partition-type") {
    return Agree(option, option.detail, request.partition_types[option.value]);
  } else {
    return Fail(Code::kInvalid, Reason::kUnknownFormat,
                "it has --{}, which this release lacks; upgrade it", Printable(option.name));
  }
  return {};
}

}  // namespace

StagedOptions OptionsOf(const PublishRequest& request) {
  StagedOptions options;
  for (const auto& [name, field] : kFlags) {
    if (request.*field) options.push_back({std::string(name)});
  }
  for (const auto& [name, field] : kTexts) {
    if (!(request.*field).empty()) options.push_back({std::string(name), request.*field});
  }
  for (const auto& [name, field] : kKeys) {
    if (!(request.keys.*field).empty()) options.push_back({std::string(name), request.keys.*field});
  }
  for (const auto& [name, field] : kRulings) {
    if (!(request.rulings.*field).empty())
      options.push_back({std::string(name), request.rulings.*field});
  }
  if (!request.keys.list.empty()) options.push_back({kDeleteKeys, request.keys.list});
  if (request.mark) options.push_back({*request.mark ? kMark : kNoMark});
  for (const auto& [name, id] : request.resolved_removals) {
    options.push_back({"remove", name, id ? id->Hex() : ""});
  }
  for (const std::string& name : request.replace) options.push_back({"replace", name});
  for (const std::string& name : request.replaced_folders)
    options.push_back({"replaced-folder", name});
  for (const std::string& name : request.growing) options.push_back({"growing", name});
  for (const std::string& name : request.columns.drop) options.push_back({"drop-column", name});
  for (const std::string& name : request.columns.add) options.push_back({"add-column", name});
  for (const auto& [from, to] : request.columns.rename)
    options.push_back({"rename-column", from, to});
  if (request.columns.allow_changes) options.push_back({kAllowColumnChanges});
  if (request.spread == false) options.push_back({kNoSpread});
  if (request.keep_encoding)
    options.push_back({*request.keep_encoding ? kKeepEncoding : kReencode});
  if (request.sort_by) options.push_back({kSortBy, *request.sort_by});
  if (request.row_group_rows != 0)
    options.push_back({kRowGroupRows, std::to_string(request.row_group_rows)});
  for (const auto& [name, type] : request.partition_types) {
    options.push_back({"partition-type", name, type});
  }
  return options;
}

Status AddOptions(const StagedOptions& options, PublishRequest& request) {
  for (const StagedOption& option : options) LACUNA_TRY(AddOption(option, request));
  const bool removes = !request.remove.empty() || !request.replace.empty() ||
                       !request.growing.empty() || !request.resolved_removals.empty();
  const std::array ways = {removes,
                           !request.delete_where.empty(),
                           !request.replace_where.empty(),
                           !request.keys.list.empty(),
                           !request.keys.upsert_by.empty(),
                           request.replace_all};
  if (options.empty() || std::ranges::count(ways, true) <= 1) return {};
  return Fail(Code::kInvalid, Reason::kBadStagedList,
              "one table's change can have only one of --remove or --replace, --replace-where, "
              "--delete-where, --delete-keys, --upsert-by and --replace-all");
}

}  // namespace lacuna::publish
