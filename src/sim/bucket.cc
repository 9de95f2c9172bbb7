#include "sim/bucket.h"

#include <utility>

#include "base/hash.h"

namespace lacuna::sim {
namespace {

Error NoAnswer() { return Fail(Code::kUnavailable, Reason::kTimeout, "the bucket is silent"); }

}  // namespace

void Bucket::SetFaults(uint64_t percent, uint64_t seed) {
  const MutexLock lock(mutex_);
  fault_percent_ = percent;
  random_ = Random(seed);
}

void Bucket::MakeLateChanges() {
  const MutexLock lock(mutex_);
  for (auto& [url, content] : std::exchange(late_, {})) objects_[url] = std::move(content);
}

std::optional<std::string> Bucket::Lasting(const std::string& url) const {
  const MutexLock lock(mutex_);
  if (!objects_.contains(url) || !objects_.at(url)) return std::nullopt;
  return (late_.contains(url) ? late_ : objects_).at(url);
}

Status Bucket::Change(const std::string& url, Content content) {
  const MutexLock lock(mutex_);
  if (StrikesLocked()) {
    if (random_.Percent(50)) late_[url] = std::move(content);
    return NoAnswer();
  }
  if (content && !content->empty() && StrikesLocked()) {
    if (random_.Percent(50)) return {};
    ++(*content)[random_.Below(content->size())];
  }
  objects_[url] = std::move(content);
  return {};
}

Status Bucket::Put(const std::string& url, const File& file, uint64_t size) {
  LACUNA_ASSIGN(std::string bytes, file.ReadString(0, size));
  return Change(url, std::move(bytes));
}

Result<std::string> Bucket::Read(const std::string& url, uint64_t size, uint64_t offset,
                                 uint64_t length) {
  const MutexLock lock(mutex_);
  if (StrikesLocked()) return NoAnswer();
  const Content& content = objects_[url];
  if (!content || content->size() != size) {
    return Fail(Code::kCorrupt, Reason::kSourceMissing, "is missing");
  }
  std::string bytes = content->substr(offset, length);
  if (StrikesLocked()) ++bytes[random_.Below(length)];
  return bytes;
}

Result<std::vector<origin::ListedObject>> Bucket::List(const std::string& folder) {
  const MutexLock lock(mutex_);
  if (StrikesLocked()) return NoAnswer();
  std::vector<origin::ListedObject> listing;
  for (const auto& [url, content] : objects_) {
    if (content && url.starts_with(folder + "/")) {
      listing.push_back({url, content->size(), std::to_string(FastHash(*content))});
    }
  }
  return listing;
}

}  // namespace lacuna::sim
