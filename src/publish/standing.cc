#include "publish/standing.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "format/tree/notes.h"
#include "format/tree/page_search.h"

namespace lacuna::publish {
namespace {

constexpr const char* kStandingKey = "job";

// Lists may be given in any order.
uint64_t HashOfFiles(const Change& change) {
  uint64_t sum = 0;
  for (const StagedFile& file : change.files)
    sum += FastHash(std::string(file.published_id().view()) + file.entry.name);
  return sum;
}

}  // namespace

Result<Standing> Standing::Load(Table& table, const format::Tree& tree) {
  const std::string key = kStandingKey;
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, {&key, 1}));
  Standing standing;
  if (notes.front().empty()) return standing;
  ByteReader in(notes.front());
  for (size_t left = in.Count(1); left > 0; --left) {
    Entry& entry = standing.entries_[std::string(in.String())];
    entry = {static_cast<Kind>(in.U8()), in.U64()};
    if (entry.kind > Kind::kAsked) in.Reject();
  }
  if (!in.done()) return format::BadTree("the note on the names that a job replaces is malformed");
  return standing;
}

Standing::Kind Standing::KindOf(const std::string& what) const {
  const auto found = entries_.find(what);
  return found == entries_.end() ? Kind::kReplaced : found->second.kind;
}

bool Standing::IsRepeated(const std::string& what, const Change& change) const {
  const auto found = entries_.find(what);
  return found != entries_.end() && found->second.files == HashOfFiles(change);
}

void Standing::Note(const Change& change, std::span<const StagedFile* const> fresh, bool asks,
                    std::map<std::string, std::string>& notes) const {
  const std::set<std::string> folders(change.removed_folders.begin(), change.removed_folders.end());
  std::map<std::string_view, Digest> removed;
  for (const Removal& removal : change.removals) {
    if (removal.id) removed.emplace(removal.name, *removal.id);
  }
  // What the command replaces the file under, if anything.
  const auto under = [&](const StagedFile& file) {
    const std::string folder = FolderOf(file.entry.name, folders);
    return folder.empty() && removed.contains(file.entry.name) ? file.entry.name : folder;
  };
  const auto is_elsewhere = [&](const StagedFile& file) { return under(file).empty(); };
  const bool is_job = std::ranges::any_of(change.files, &StagedFile::from_folder) &&
                      std::ranges::any_of(change.files, is_elsewhere);
  const bool beside_new =
      std::ranges::any_of(fresh, [&](const StagedFile* file) { return is_elsewhere(*file); });
  const uint64_t files = is_job && !removed.empty() ? HashOfFiles(change) : 0;
  const auto keys = std::views::keys(entries_);
  const std::set<std::string> known(keys.begin(), keys.end());
  std::map<std::string, Entry> entries = entries_;
  for (const StagedFile& file : change.files) {
    const std::string what = under(file);
    if (!what.ends_with('/')) entries.erase(FolderOf(file.entry.name, known));
    if (what.empty()) entries.erase(file.entry.name);
    if (what.empty() || !is_job) continue;
    Entry& entry = entries[what];
    entry.files = files;
    const auto old = removed.find(file.entry.name);
    const bool asked = old != removed.end() && old->second == file.published_id() &&
                       (!file.from_folder || file.allow_duplicates);
    if (beside_new) entry.kind = std::max(entry.kind, Kind::kBesideNew);
    if (asked && (beside_new || asks)) entry.kind = Kind::kAsked;
  }
  if (entries == entries_) return;
  ByteWriter out;
  out.Varint(entries.size());
  for (const auto& [what, entry] : entries) {
    out.String(what);
    out.U8(static_cast<uint8_t>(entry.kind));
    out.U64(entry.files);
  }
  notes[kStandingKey] = out.Take();
}

std::string FolderOf(const std::string& name, const std::set<std::string>& folders) {
  for (size_t end = name.rfind('/'); end != name.npos && end > 0; end = name.rfind('/', end - 1)) {
    if (folders.contains(name.substr(0, end + 1))) return name.substr(0, end + 1);
  }
  return "";
}

}  // namespace lacuna::publish
