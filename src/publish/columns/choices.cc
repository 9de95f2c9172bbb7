#include "publish/columns/choices.h"

#include <string_view>

#include "format/token.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kNamePrefix = "chosen_name/";
constexpr std::string_view kTypePrefix = "chosen_type/";

std::string NameKey(const std::string& stored_name) {
  return std::string(kNamePrefix) + stored_name;
}

std::string TypeKey(const std::string& name) {
  return std::string(kTypePrefix) + format::FoldCase(name);
}

}  // namespace

void KeepChoice(format::Root& root, const ColumnChoice& choice) {
  for (const std::string& stored : choice.stored_names)
    root.properties[NameKey(stored)] = choice.name;
  if (!choice.partition_type.empty()) root.properties[TypeKey(choice.name)] = choice.partition_type;
}

ColumnChoice FindChoice(const format::Root& root, const std::string& stored_name) {
  const auto each_name = [&](const auto& take) {
    for (auto entry = root.properties.lower_bound(NameKey(""));
         entry != root.properties.end() && entry->first.starts_with(kNamePrefix); ++entry) {
      take(entry->first.substr(kNamePrefix.size()), entry->second);
    }
  };
  ColumnChoice choice{.name = stored_name};
  each_name([&](const std::string& stored, const std::string& name) {
    if (format::SameColumnName(stored, stored_name)) choice.name = name;
  });
  each_name([&](const std::string& stored, const std::string& name) {
    if (name == choice.name) choice.stored_names.push_back(stored);
  });
  if (const auto type = root.properties.find(TypeKey(choice.name)); type != root.properties.end()) {
    choice.partition_type = type->second;
  }
  return choice;
}

void ForgetChoice(format::Root& root, const ColumnChoice& choice) {
  for (const std::string& stored : choice.stored_names) root.properties.erase(NameKey(stored));
  root.properties.erase(TypeKey(choice.name));
}

void ForgetAllChoices(format::Root& root) {
  std::erase_if(root.properties, [](const auto& entry) {
    return entry.first.starts_with(kNamePrefix) || entry.first.starts_with(kTypePrefix);
  });
}

}  // namespace lacuna::publish
