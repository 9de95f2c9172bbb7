#include "publish/merge/footer_kinds.h"

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "base/text.h"

namespace lacuna::publish {

Digest FooterKinds::Refine(const Digest& compatibility_key, const format::Footer& footer) {
  mend::Entries entries = mend::RecordedIn(footer);
  for (const std::string& key : ignored_keys_) entries.erase(key);
  ByteWriter out;
  out.Hash(compatibility_key);
  for (auto& [key, value] : entries) {
    value = Sha256(value).Hex();
    out.String(key);
    out.String(value);
  }
  const MutexLock lock(mutex_);
  const mend::Entries& first = first_.try_emplace(compatibility_key, entries).first->second;
  differing_.merge(mend::KeysThatDiffer(first, entries));
  return Sha256(out.view());
}

std::optional<std::string> FooterKinds::Note() const {
  constexpr size_t kKeysShownMax = 8;
  const MutexLock lock(mutex_);
  if (differing_.empty()) return std::nullopt;
  std::string keys;
  for (const std::string& key : differing_ | std::views::take(kKeysShownMax))
    keys += std::format("{}'{}'", keys.empty() ? "" : ", ", Printable(key));
  return std::format(
      "files whose footers differ in {}{} stay apart; to merge them without such an entry, give "
      "--drop-metadata KEY",
      keys, differing_.size() > kKeysShownMax ? " and more" : "");
}

}  // namespace lacuna::publish
