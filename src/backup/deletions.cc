#include "backup/deletions.h"

#include <sstream>

#include "base/parallel.h"

namespace lacuna::backup {

Result<Deletions> Deletions::Load(BackupPlace& place) {
  Deletions deletions(place);
  const Result<std::string> text = place.Read(kBackupDoomedName);
  if (!text && text.error().code != Code::kNotFound) return text.error();
  std::istringstream lines(text ? *text : "");
  for (std::string name; std::getline(lines, name);) deletions.doomed_.insert(name);
  return deletions;
}

std::string Deletions::NameToWrite(std::string name) const {
  while (IsDoomed(name)) name += '+';
  return name;
}

Status Deletions::Save() {
  std::string text;
  for (const std::string& name : doomed_) text += name + '\n';
  return place_->WriteDoomed(text);
}

Status Deletions::Remove(const std::vector<std::string>& names, size_t jobs) {
  if (names.empty()) return {};
  const std::set<std::string> before = doomed_;
  doomed_.insert(names.begin(), names.end());
  LACUNA_TRY(Save());
  std::vector<BackupPlace::Removal> removals(names.size());
  LACUNA_TRY(ParallelFor(names.size(), jobs, [&](size_t i) -> Status {
    LACUNA_ASSIGN(removals[i], place_->Remove(names[i]));
    return {};
  }));
  for (size_t i = 0; i < names.size(); ++i) {
    if (removals[i] == BackupPlace::Removal::kOver && !before.contains(names[i]))
      doomed_.erase(names[i]);
  }
  return Save();
}

std::string_view FirstNameOf(std::string_view name) {
  return name.substr(0, name.find_last_not_of('+') + 1);
}

}  // namespace lacuna::backup
