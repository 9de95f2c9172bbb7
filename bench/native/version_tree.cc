// Measures the version tree alone, in memory: `bench_version_tree [FILES...]`. Each file has 16 row
// groups and 120 columns, with the mix of types that `lacuna generate` writes.
#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <random>
#include <unordered_set>

#include "base/clock.h"
#include "base/text.h"
#include "format/format_testing.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "net/wire.h"

namespace lacuna::format {
namespace {

constexpr uint32_t kColumns = 120;
constexpr uint64_t kRowGroupsPerFile = 16;
constexpr uint64_t kQueryFiles = 19;  // 300 row groups
constexpr uint64_t kLoadBatchFiles = 10'000;
// Enough for the last pages of the two lowest levels to pass through every state of fullness.
constexpr int kAppends = 256;
constexpr Int128 kStartNanos = 1'767'571'200'000'000'000;
constexpr Int128 kFileNanos = 120'000'000'000;

// What a host fetches: it keeps the pages that it has seen.
class HostPages : public PageSource {
 public:
  explicit HostPages(PageSource& origin) : origin_(origin) {}

  Result<std::vector<PagePtr>> Load(std::span<const Digest> ids) override {
    ++round_trips;
    LACUNA_ASSIGN(std::vector<PagePtr> pages, origin_.Load(ids));
    for (const PagePtr& page : pages) {
      if (held_.insert(page->id()).second) wire_bytes += net::Compress(page->bytes()).size();
    }
    return pages;
  }

  uint64_t wire_bytes = 0;
  uint64_t round_trips = 0;

 private:
  PageSource& origin_;
  std::unordered_set<Digest> held_;
};

class Table {
 public:
  explicit Table(uint64_t files) {
    root_.table = "ticks";
    for (uint32_t id = 0; id < kColumns; ++id) {
      root_.columns.push_back({id, std::format("column_{}", id), "DOUBLE", 1});
    }
    while (size() < files) Append(std::min(kLoadBatchFiles, files - size()));
  }

  // Returns the time that the edit took.
  Duration Append(uint64_t count) {
    TreeEdit edit;
    while (edit.append.size() < count) edit.append.push_back(Entry(size() + edit.append.size()));
    const Clock::time_point start = Clock::now();
    const EditedTree edited = EditTree(root_.tree, root_.columns, edit, pages).value();
    const Duration taken = Clock::now() - start;
    pages.Add(edited.pages);
    root_.tree = edited.tree;
    ++root_.number;
    return taken;
  }

  // Finds these files by time. Returns the bytes that the host fetched, with the root.
  uint64_t Query(HostPages& host, uint64_t first, uint64_t count) const {
    const uint64_t before = host.wire_bytes;
    const Value low = kStartNanos + (first * kFileNanos);
    const Value high = kStartNanos + ((first + count) * kFileNanos);
    const auto overlaps = [&](const TreeNode& node) {
      const Bounds time = node.BoundsOf(root_.columns[0]);
      return time.max >= low && time.min < high;
    };
    LACUNA_CHECK(ListFiles(root_.tree, host, overlaps).value().size() == count);
    return host.wire_bytes - before + net::Compress(root_.Encode()).size();
  }

  uint64_t size() const { return root_.tree.summary.files; }

  MemoryPages pages;

 private:
  Bounds RandomBounds(uint32_t column) {
    const auto below = [&](uint64_t limit) { return Int128{random_() % limit}; };
    const auto tail = [&] { return std::uniform_real_distribution(2.0, 3.0)(random_); };
    if (column < 16 && column % 4 == 1) {
      return {std::format("A{}", random_() % 999), std::format("Z{}", random_() % 999)};
    }
    if (column % 8 == 4) return {below(5), below(100'000) + 5};
    if (column % 8 == 6) return {below(uint64_t{1} << 48U), UINT64_MAX - below(uint64_t{1} << 48U)};
    return {-tail(), tail()};
  }

  FileEntry Entry(uint64_t number) {
    const std::string name = std::format("ticks-{:06}.parquet", number);
    FileEntry entry{name, Sha256(name), 1'000'000'000, 300'000, 1'000'000, kRowGroupsPerFile, 1};
    const Int128 start = kStartNanos + (number * kFileNanos);
    std::vector<std::pair<uint32_t, Bounds>> bounds = {
        {0, {start + (random_() % 99'999), start + kFileNanos - 1 - (random_() % 99'999)}}};
    for (uint32_t id = 1; id < kColumns; ++id) bounds.emplace_back(id, RandomBounds(id));
    entry.bounds = BoundsSet(std::move(bounds));
    return entry;
  }

  Root root_;
  std::mt19937_64 random_{1};
};

void MeasureAppends(Table& table, uint64_t files_each) {
  HostPages host(table.pages);
  table.Query(host, table.size() - files_each, files_each);
  std::vector<Duration> times;
  std::vector<uint64_t> bytes;
  for (int append = 0; append < kAppends; ++append) {
    times.push_back(table.Append(files_each));
    bytes.push_back(table.Query(host, table.size() - files_each, files_each));
  }
  std::ranges::sort(times);
  std::ranges::sort(bytes);
  std::cout << std::format(
      "  append of {} files: edit p50 {}; a host learns of it in p50 {}, max {}\n", files_each,
      FormatDuration(times[kAppends / 2]), FormatSize(bytes[kAppends / 2]),
      FormatSize(bytes.back()));
}

void Measure(uint64_t files) {
  const Clock::time_point start = Clock::now();
  Table table(files);
  const Duration build = Clock::now() - start;
  HostPages scanner(table.pages);
  std::cout << std::format("{} files, {} row groups: built in {}; all pages of files take {}\n",
                           files, files * kRowGroupsPerFile, FormatDuration(build),
                           FormatSize(table.Query(scanner, 0, files)));
  HostPages newcomer(table.pages);
  const uint64_t first_query = table.Query(newcomer, files / 3, kQueryFiles);
  std::cout << std::format("  first query: {} of root and pages, in {} rounds of pages\n",
                           FormatSize(first_query), newcomer.round_trips);
  MeasureAppends(table, 1);
  MeasureAppends(table, 31);  // 500 row groups
}

}  // namespace
}  // namespace lacuna::format

int main(int argc, char** argv) {
  std::vector<uint64_t> sizes;
  for (int i = 1; i < argc; ++i) sizes.push_back(std::strtoull(argv[i], nullptr, 10));
  if (sizes.empty()) sizes = {3'750, 37'500, 375'000};
  if (std::ranges::min(sizes) < 100) {
    std::cerr << "usage: bench_version_tree [FILES...], each 100 or more\n";
    return 2;
  }
  for (const uint64_t files : sizes) lacuna::format::Measure(files);
}
