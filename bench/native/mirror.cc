// Times the mirror alone, on a real disk: fills, warm reads, carry-over, restart and verify.
#include "mirror/mirror.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>

#include "base/parallel.h"
#include "base/scratch_testing.h"
#include "base/text.h"
#include "mirror/mirror_testing.h"

namespace lacuna::mirror {
namespace {

using format::TestFile;

constexpr const char* kTable = "ticks";

void Require(const Status& status) {
  if (!status.ok()) Abort(status.error().message);
}

template <typename Action>
Duration Time(const Action& action) {
  const Deadline start = Clock::now();
  action();
  return Clock::now() - start;
}

template <typename Action>
Duration MedianTime(size_t runs, const Action& action) {
  std::vector<Duration> times(runs);
  std::ranges::generate(times, [&] { return Time(action); });
  std::ranges::sort(times);
  return times[runs / 2];
}

void Report(std::string_view what, Duration time) {
  std::cout << std::format("{:<64} {:>10.3f} ms\n", what, Seconds(time) * 1000) << std::flush;
}

struct Host {
  explicit Host(std::optional<uint64_t> budget = {}) : budget_bytes(budget) { Restart(); }
  void Restart() {
    const Options options{.folder = scratch.path(), .budget_bytes = budget_bytes};
    mirror = Mirror::Open(PosixFileSystem(), options).value();
  }

  std::optional<uint64_t> budget_bytes;
  ScratchDirectory scratch;
  std::unique_ptr<Mirror> mirror;
};

std::vector<TestFile> MakeFiles(size_t count, format::TestFileShape shape, size_t first = 0) {
  std::vector<TestFile> files(count);
  Require(ParallelFor(count, CoreCount(), [&](size_t i) {
    format::TestFileShape own = shape;
    own.seed = first + i + 1;
    own.first_row = static_cast<int64_t>((first + i) * shape.row_groups * shape.rows_per_row_group);
    files[i] = format::MakeTestFile(own);
    return Status();
  }));
  return files;
}

std::vector<format::FileChunks> AllChunks(std::span<const TestFile> files) {
  std::vector<format::FileChunks> needed;
  for (const TestFile& file : files) needed.push_back(file.AllChunks(kTable));
  return needed;
}

// Writes every chunk in a random order, no faster than a link would bring them, and times the
// commit after the last.
Duration Fill(Mirror& mirror, std::span<const TestFile> files, double link_bytes_per_s = 1e12) {
  const auto admission = mirror.Begin(AllChunks(files)).value();
  std::vector<std::pair<const TestFile*, uint32_t>> order;
  for (const TestFile& file : files) {
    for (const uint32_t index : file.AllChunks(kTable).chunks) order.emplace_back(&file, index);
  }
  std::ranges::shuffle(order, std::mt19937(order.size()));
  const Deadline start = Clock::now();
  double bytes = 0;
  for (const auto& [file, index] : order) {
    const format::VerifiedChunk chunk = file->Verified(index);
    bytes += static_cast<double>(chunk.bytes().size());
    std::this_thread::sleep_until(start + std::chrono::duration<double>(bytes / link_bytes_per_s));
    Require(admission->Write(chunk));
  }
  return Time([&] { Require(admission->Commit()); });
}

void ReadWarm(Mirror& mirror, const std::vector<format::FileChunks>& needed, std::string* buffer) {
  const auto admission = mirror.Begin(needed).value();
  Require(admission->Commit());
  if (buffer == nullptr) return;
  for (const format::FileChunks& file : needed) {
    for (const uint32_t index : file.chunks) {
      const std::span bytes(buffer->data(), file.footer->chunk_range(index).length);
      Require(admission->Read(file.table, *file.footer, index, bytes));
    }
  }
}

void BenchHerd() {
  Host host;
  const auto files = MakeFiles(25, {.row_groups = 20, .columns = 4, .rows_per_row_group = 62'500});
  Report("commit after 2,000 chunks of 500 KB came at 1 Gbit/s", Fill(*host.mirror, files, 125e6));
  std::string buffer(1U << 20U, '\0');
  const auto needed = AllChunks(std::span(files).first(15));
  Report("warm, 1,200 chunks: begin and commit",
         MedianTime(101, [&] { ReadWarm(*host.mirror, needed, nullptr); }));
  Report("warm, 1,200 chunks: with checked reads of 600 MB, one thread",
         MedianTime(5, [&] { ReadWarm(*host.mirror, needed, &buffer); }));
  const std::vector<format::FileChunks> one = {{kTable, files[0].footer, {0, 1, 2, 3}}};
  Report("warm, one row group: begin and commit",
         MedianTime(1001, [&] { ReadWarm(*host.mirror, one, nullptr); }));
  const TestFile merged = format::MergeTestFiles(std::span(files).first(15));
  Report("after a compaction of 1,200 chunks of 500 KB: begin and commit",
         Time([&] { ReadWarm(*host.mirror, {merged.AllChunks(kTable)}, nullptr); }));
  Report("  carrying them over, afterwards", Time([&] { Require(host.mirror->Tidy()); }));
  Report("verify, 1 GB", Time([&] { Require(host.mirror->Verify().status()); }));
  Report("evict, 1 GB", Time([&] { Require(host.mirror->Evict({}).status()); }));

  Head head{.token = {kTable, 1, {}}, .uuid = "uuid"};
  const auto release = [&] { Require(host.mirror->floor().Release({&head, 1}).status()); };
  Report("floor: release at the same version", MedianTime(1001, release));
  Report("floor: release that raises it", MedianTime(101, [&] {
           ++head.token.number;
           release();
         }));
}

// As from peers, whose chunks come in no order.
void BenchManyFiles() {
  const auto files = MakeFiles(250, {.row_groups = 1, .columns = 8, .rows_per_row_group = 16'000});
  for (const size_t descriptors : {64, 512, 64, 512}) {
    const ScratchDirectory scratch;
    const Options options{.folder = scratch.path(), .descriptors_max = descriptors};
    const auto mirror = Mirror::Open(PosixFileSystem(), options).value();
    Report(std::format("2,000 chunks of 128 KB in 250 files, with {} open", descriptors),
           Time([&] { Fill(*mirror, files); }));
  }
}

// A host at its budget, whose fills come some time apart.
void BenchFullMirror() {
  constexpr size_t kFiles = 10;
  Host host(1'500'000'000);
  std::vector<Duration> times;
  for (size_t round = 0; round < 9; ++round) {
    const auto files = MakeFiles(
        kFiles, {.row_groups = 20, .columns = 4, .rows_per_row_group = 62'500}, round * kFiles);
    std::unique_ptr<Admission> admission;
    times.push_back(Time([&] { admission = host.mirror->Begin(AllChunks(files)).value(); }));
    Fill(*host.mirror, files);
    admission.reset();
    Require(host.mirror->Tidy());
  }
  Report("room for 400 MB in an empty mirror", times.front());
  Report("  when it is full for the first time", times[3]);
  Report("  in a full one, the slowest of five", std::ranges::max(std::span(times).last(5)));
}

void BenchFooters() {
  Host host;
  std::vector<format::FooterPtr> footers;
  std::vector<Digest> ids;
  for (const TestFile& file : MakeFiles(1000, {.row_groups = 4, .columns = 30})) {
    footers.push_back(file.footer);
    ids.push_back(file.footer->id());
  }
  Report("put and flush 1,000 footers", Time([&] {
           Require(host.mirror->PutFooters(kTable, footers));
           Require(host.mirror->Flush(ids));
         }));
}

uint64_t ResidentBytes() {
  uint64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * 4096;
}

void BenchLargeMirror(size_t file_count, uint32_t row_groups, uint32_t columns) {
  constexpr size_t kFilesPerFill = 50;
  const format::TestFileShape shape{row_groups, columns, 4};
  Host host;
  for (size_t first = 0; first < file_count; first += kFilesPerFill) {
    Fill(*host.mirror, MakeFiles(kFilesPerFill, shape, first));
  }
  Require(host.mirror->Tidy());
  const uint64_t held = host.mirror->usage().held.chunks;
  std::cout << std::format(
      "with {} chunks held in {} files (database {}):\n", held, file_count,
      FormatSize(std::filesystem::file_size(host.scratch.path() / "presence.db")));
  const auto more = MakeFiles((2000 / (row_groups * columns)) + 1, shape, file_count);
  Report("  commit of about 2,000 more", Fill(*host.mirror, more));
  Report("  indexing their hashes, afterwards", Time([&] { Require(host.mirror->Tidy()); }));
  host.mirror.reset();
  const uint64_t resident = ResidentBytes();
  Report("  restart, and read one row group", Time([&] {
           host.Restart();
           std::string buffer(4096, '\0');
           const auto footer = host.mirror->GetFooter(kTable, more[0].footer->id());
           ReadWarm(*host.mirror, {{kTable, footer, {0, 1, 2, 3}}}, &buffer);
         }));
  Report("  the background scan for leftovers", Time([&] { Require(host.mirror->Tidy()); }));
  std::cout << std::format("  resident memory grew by {}\n",
                           FormatSize(std::max(ResidentBytes(), resident) - resident));
  Report("  verify", Time([&] { Require(host.mirror->Verify().status()); }));
  const uint64_t keep = host.mirror->usage().used_bytes / 64 * 63;
  Report("  evict a 64th",
         Time([&] { Require(host.mirror->Evict({.keep_bytes = keep}).status()); }));
}

}  // namespace
}  // namespace lacuna::mirror

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should end a benchmark.
int main(int argc, char** argv) {
  CLI::App app("Times the mirror alone, in a folder under TMPDIR. Needs 2 GB there.");
  bool skip_large = false;
  app.add_flag("--skip-large", skip_large, "Leave out the mirrors of millions of chunks");
  CLI11_PARSE(app, argc, argv);
  lacuna::mirror::BenchManyFiles();
  lacuna::mirror::BenchHerd();
  lacuna::mirror::BenchFullMirror();
  lacuna::mirror::BenchFooters();
  if (skip_large) return 0;
  lacuna::mirror::BenchLargeMirror(1050, 16, 120);
  lacuna::mirror::BenchLargeMirror(37'500, 14, 4);
}
