// A predictor's state as bytes. They name files and columns, and hold none of a table's values.
#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "host/follow/predictor.h"

namespace lacuna::host::follow {
namespace {

// Enough to learn a filter from. More would only make it a little better.
constexpr size_t kDetailedPublishesSaved = 8;

void WriteLeaf(const Leaf& leaf, ByteWriter& out) {
  out.String(leaf.column);
  out.U32(leaf.offset);
}

Leaf ReadLeaf(ByteReader& in) { return {std::string(in.String()), in.U32()}; }

void WriteBits(const std::vector<bool>& bits, ByteWriter& out) {
  std::string bytes((bits.size() + 7) / 8, '\0');
  for (size_t i = 0; i < bits.size(); ++i) {
    if (bits[i]) bytes[i / 8] = static_cast<char>(bytes[i / 8] | (1 << (i % 8)));
  }
  out.String(bytes);
}

// Rounded up to whole bytes.
std::vector<bool> ReadBits(ByteReader& in) {
  const std::string_view bytes = in.String();
  std::vector<bool> bits(bytes.size() * 8);
  for (size_t i = 0; i < bits.size(); ++i) bits[i] = (bytes[i / 8] & (1 << (i % 8))) != 0;
  return bits;
}

}  // namespace

std::string Predictor::Save() const {
  if (habits_.empty()) return {};
  ByteWriter out;
  out.Varint(newest_);
  out.Varint(spans_.size());
  for (const auto& [file, span] : spans_) {
    out.Hash(file);
    out.Varint(span.first);
    out.Varint(span.last);
  }
  out.Varint(habits_.size());
  for (const auto& [leaf, habit] : habits_) {
    WriteLeaf(leaf, out);
    habit.Save(out);
  }
  const size_t batches = std::min(detailed_.size(), kDetailedPublishesSaved);
  const auto saved = detailed_ | std::views::drop(detailed_.size() - batches);
  uint64_t written_since = std::numeric_limits<uint64_t>::max();
  for (const Batch& batch : saved) {
    for (const File& file : batch.files) {
      written_since = std::min(written_since, file.entry.written_at);
    }
  }
  out.Varint(written_since);
  out.Varint(batches);
  for (const Batch& batch : saved) {
    out.Varint(batch.bytes);
    out.Varint(batch.files.size());
    for (const File& file : batch.files) {
      out.Hash(file.entry.id);
      out.Varint(file.groups_read.size());
      for (const auto& [leaf, groups] : file.groups_read) {
        WriteLeaf(leaf, out);
        WriteBits(groups, out);
      }
    }
  }
  rhythm_.Save(out);
  return out.Take();
}

bool Predictor::Restore(std::string_view saved, format::PageSource& pages, Deadline visited_at) {
  ByteReader in(saved);
  const uint64_t newest = in.Varint();
  std::map<Digest, Span> spans;
  for (size_t left = in.Count(Digest::kSize); left > 0; --left) {
    const Digest file = in.Hash();
    const Span span = spans[file] = {in.Varint(), in.Varint()};
    if (span.last > newest) in.Reject();
  }
  std::map<Leaf, Habit> habits;
  for (size_t left = in.Count(); left > 0; --left) {
    const Leaf leaf = ReadLeaf(in);
    habits[leaf] = Habit::Restore(in, visited_at);
  }
  Result<std::vector<format::FileEntry>> recent =
      format::FilesSince(root_->tree, in.Varint(), pages);
  if (!recent.ok()) return false;
  std::map<Digest, format::FileEntry> entries;
  for (format::FileEntry& entry : *recent) entries[entry.id] = std::move(entry);
  std::deque<Batch> detailed(std::min(in.Count(), kDetailedPublishesSaved));
  for (Batch& batch : detailed) {
    batch = RestoreBatch(in, entries);
    batch.start = StartOf(batch);
  }
  // Release c472ea5 saved none.
  Rhythm rhythm = in.rest().empty() ? Rhythm() : Rhythm::Restore(in);
  if (!in.done() || detailed.empty()) return false;

  newest_ = newest;
  spans_ = std::move(spans);
  habits_ = std::move(habits);
  rhythm_ = std::move(rhythm);
  detailed_ = std::move(detailed);
  expected_.reset();
  return true;
}

Predictor::Batch Predictor::RestoreBatch(ByteReader& in,
                                         const std::map<Digest, format::FileEntry>& entries) {
  Batch batch{.bytes = in.Varint()};
  for (size_t files = in.Count(Digest::kSize); files > 0; --files) {
    const auto entry = entries.find(in.Hash());
    std::map<Leaf, std::vector<bool>> groups_read;
    for (size_t leaves = in.Count(); leaves > 0; --leaves) {
      const Leaf leaf = ReadLeaf(in);
      groups_read[leaf] = ReadBits(in);
    }
    if (entry == entries.end()) continue;  // A rewrite has removed it.
    for (auto& [leaf, groups] : groups_read) groups.resize(entry->second.row_groups);
    batch.files.push_back({entry->second, std::move(groups_read)});
  }
  return batch;
}

}  // namespace lacuna::host::follow
