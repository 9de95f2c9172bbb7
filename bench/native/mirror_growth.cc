// What a full mirror's everyday work costs as its table and its holdings grow, with tiny chunks.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <iostream>
#include <numeric>

#include "base/scratch_testing.h"
#include "mirror/mirror.h"
#include "mirror/mirror_testing.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;

constexpr const char* kTable = "ticks";
constexpr size_t kFilesPerFill = 100;

struct Sizes {
  size_t table_files = 20'000;
  size_t held_files = 3000;
  uint32_t row_groups = 5;
  size_t publishes = 200;
};

void Require(const Status& status) {
  if (!status.ok()) Abort(status.error().message);
}

// Of all threads.
double ProcessorMs(const auto& action) {
  const std::clock_t start = std::clock();
  action();
  return static_cast<double>(std::clock() - start) * 1000 / CLOCKS_PER_SEC;
}

double Mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

class FullHost {
 public:
  explicit FullHost(const Sizes& sizes) : sizes_(sizes) {
    // The files that nobody reads are all the same one.
    const std::vector unread(kFilesPerFill * 10, NextFiles(1).front());
    while (table_.files_named < sizes.table_files) table_.Commit(unread);
    Open(uint64_t{1} << 34U);
    for (size_t held = 0; held < sizes.held_files; held += kFilesPerFill) {
      const std::vector<TestFile> files = NextFiles(kFilesPerFill);
      table_.Commit(files);
      Query(files);
      table_.files.clear();
    }
    Require(mirror_->Tidy());
    Open(mirror_->usage().used_bytes);
  }
  FullHost(const FullHost&) = delete;
  FullHost& operator=(const FullHost&) = delete;
  ~FullHost() { mirror_->SetVersionSource(nullptr); }

  void Measure() {
    std::vector<double> all;
    std::vector<double> evicting;
    // The first eviction after a start reads the row of every file.
    const double first = ProcessorMs([&] {
      while (mirror_->usage().evicted.chunks == 0) Publish();
    });
    while (all.size() < sizes_.publishes || evicting.empty()) {
      const ChunkCount evicted = mirror_->usage().evicted;
      all.push_back(Publish());
      if (mirror_->usage().evicted != evicted) evicting.push_back(all.back());
    }
    const double status = ProcessorMs([&] { Require(mirror_->Tables().status()); });
    std::cout << std::format("{:>9} {:>9} {:>11} {:>9.2f} {:>9.2f} {:>9.3f} {:>9.0f}\n",
                             sizes_.table_files, sizes_.held_files, mirror_->usage().held.chunks,
                             Mean(all), Mean(evicting), status, first)
              << std::flush;
  }

 private:
  void Open(uint64_t budget_bytes) {
    mirror_.reset();
    const Options options{.folder = scratch_.path(),
                          .budget_bytes = budget_bytes,
                          .survey_wait = std::chrono::hours(1),
                          .tidy_interval = {}};
    mirror_ = Mirror::Open(PosixFileSystem(), options).value();
    mirror_->SetVersionSource(&versions_);
  }

  std::vector<TestFile> NextFiles(size_t count) {
    std::vector<TestFile> files(count);
    for (TestFile& file : files) {
      ++files_made_;
      file = format::MakeTestFile({sizes_.row_groups, 8, 4, files_made_ * 4 * sizes_.row_groups,
                                   static_cast<uint64_t>(files_made_)});
    }
    return files;
  }

  // It checks every chunk.
  void Query(std::span<const TestFile> files) {
    std::vector<Wish> wishes;
    for (const TestFile& file : files) wishes.push_back({&file, {}});
    Require(RunQuery(*mirror_, kTable, wishes).status());
  }

  // Returns what it costs the host to read the new file.
  double Publish() {
    const std::vector<TestFile> files = NextFiles(1);
    const format::Root root = table_.Commit(files);
    return ProcessorMs([&] {
      Require(mirror_->PutRoot(root));
      Query(files);
    });
  }

  const Sizes sizes_;
  int64_t files_made_ = 0;
  format::TestTable table_;
  TestVersions versions_{table_};
  ScratchDirectory scratch_;
  std::unique_ptr<Mirror> mirror_;
};

}  // namespace
}  // namespace lacuna::mirror

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end a benchmark.
int main(int argc, char** argv) {
  CLI::App app("Times a full mirror at sizes ten times apart, in a folder under TMPDIR.");
  lacuna::mirror::Sizes sizes;
  int steps = 2;
  app.add_option("--table-files", sizes.table_files, "Files that nobody reads, at the first size");
  app.add_option("--held-files", sizes.held_files, "Files that are held, at the first size");
  app.add_option("--row-groups", sizes.row_groups, "In each file, of 8 columns");
  app.add_option("--publishes", sizes.publishes, "How many are timed");
  app.add_option("--steps", steps, "How many sizes");
  CLI11_PARSE(app, argc, argv);
  std::cout << "Processor ms for a publish and its query, one that evicts, status, and a start\n"
               "    files      held held chunks   publish  evicting    status     start\n";
  for (; steps > 0; --steps, sizes.table_files *= 10, sizes.held_files *= 10) {
    lacuna::mirror::FullHost(sizes).Measure();
  }
}
