#include "publish/head/problems.h"

#include <algorithm>
#include <sstream>
#include <string>

#include "base/text.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kLead = "nothing was committed";

}  // namespace

bool Problems::Check(std::string_view subject, const Status& status) {
  if (status.ok()) return true;
  Error error = WithContext(subject, status.error());
  // A line break in a file's name must not pass for the start of another problem.
  error.message = Printable(error.message);
  const MutexLock lock(mutex_);
  errors_.push_back(std::move(error));
  return false;
}

bool Problems::Take(const Problems& other) {
  MutexLock theirs(other.mutex_);
  const std::vector<Error> errors = other.errors_;
  theirs.unlock();
  const MutexLock lock(mutex_);
  errors_.insert(errors_.end(), errors.begin(), errors.end());
  return !errors.empty();
}

bool Problems::empty() const {
  const MutexLock lock(mutex_);
  return errors_.empty();
}

Status Problems::ToStatus() const {
  const MutexLock lock(mutex_);
  if (errors_.empty()) return {};
  std::vector<std::string> lines;
  lines.reserve(errors_.size());
  for (const Error& error : errors_) {
    lines.push_back(std::format("{} [{}]", error.message, error.reason.name()));
  }
  std::ranges::sort(lines);
  Error all = errors_.front();
  all.message = kLead;
  for (const std::string& line : lines) all.message += (lines.size() == 1 ? ": " : "\n  ") + line;
  return all;
}

std::vector<std::string> Problems::In(const Error& error) {
  if (!error.message.starts_with(kLead)) return {error.message};
  std::vector<std::string> lines;
  std::istringstream rest(error.message.substr(kLead.size() + 1));
  for (std::string line; std::getline(rest >> std::ws, line);) lines.push_back(line);
  return lines;
}

}  // namespace lacuna::publish
