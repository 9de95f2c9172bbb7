// What a ledger costs as versions and tables grow: its size, its opening, and head checks.
#include <filesystem>
#include <iostream>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/scratch_testing.h"
#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

template <typename Work>
double MillisecondsOf(const Work& work) {
  const Deadline began = Clock::now();
  work();
  return 1000 * Seconds(Clock::now() - began);
}

Digest RootOf(uint64_t number) { return number == 0 ? Digest() : Sha256(std::to_string(number)); }

Record RecordOf(uint64_t number, bool is_of_append) {
  const auto random = [] { return HexEncode(RandomBytes(16)); };
  return {.number = number,
          .root = RootOf(number),
          .parent = RootOf(number - 1),
          .uuid = RootOf(1).Hex().substr(0, 32),
          .time_ms = 1'800'000'000'000 + (10 * static_cast<int64_t>(number)),
          .operation = "append",
          .publisher = std::format("feed-{}", number * 7919 % 100),
          .commit_id = is_of_append
                           ? "append-" + random()
                           : std::format("{}{}-{}", net::kSeriesIdPrefix, random(), random()),
          .stage = random(),
          .request = random(),
          .gains = number - 1};
}

void ByVersions(uint64_t versions, bool is_of_append) {
  const ScratchDirectory scratch;
  const Path path = scratch.path() / "ledger.db";
  std::unique_ptr<Ledger> ledger = *Ledger::Open(PosixFileSystem(), path);
  const auto reopen_ms = [&] {
    LACUNA_CHECK(ledger->Flush());
    ledger.reset();
    return MillisecondsOf([&] { ledger = *Ledger::Open(PosixFileSystem(), path); });
  };
  std::vector<Record> page;
  for (uint64_t number = 1; number < versions; ++number) {
    page.push_back(RecordOf(number, is_of_append));
    if (page.size() < 20'000 && number + 1 < versions) continue;
    LACUNA_CHECK(ledger->Stage("t", std::exchange(page, {})));
  }
  const TableState state{versions, RootOf(versions), {.expired_below = versions}};
  ledger->Apply({{.tables = {{"t", state}}}, {{"t", {RecordOf(versions, is_of_append)}}}});
  const double open_ms = reopen_ms();
  const uint64_t whole_bytes = std::filesystem::file_size(path);
  const double pack_ms = MillisecondsOf([&] {
    while (*ledger->Pack("t")) {
    }
    // Its check of the old entries takes several steps, and the space comes back with the first.
    LACUNA_CHECK(ledger->Tidy());
  });
  const double packed_open_ms = reopen_ms();
  const net::HeadRequest sleeper{format::Token{"t", 1, RootOf(1)}};
  const double check_ms =
      MillisecondsOf([&] { LACUNA_CHECK(ReadHead(*ledger, "t", sleeper)->descends); });
  std::cout << std::format("| {} | {} | {} | {} | {:.1f} | {:.1f} | {:.1f} | {:.2f} |\n", versions,
                           is_of_append ? "append" : "publish", whole_bytes / versions,
                           std::filesystem::file_size(path) / versions, pack_ms / 1000, open_ms,
                           packed_open_ms, check_ms)
            << std::flush;
}

// They were committed kTablesTogetherMax at a time.
void ByTables(size_t tables) {
  const ScratchDirectory scratch;
  const auto ledger = *Ledger::Open(PosixFileSystem(), scratch.path() / "ledger.db");
  for (size_t i = 0; i < tables; ++i) {
    TableState state{1, RootOf(1)};
    const size_t first = i - (i % net::kTablesTogetherMax);
    for (size_t other = first; other < first + net::kTablesTogetherMax; ++other) {
      if (other != i) state.partners[std::format("t{}", other)] = 1;
    }
    const std::string name = std::format("t{}", i);
    ledger->Apply({{.tables = {{name, state}}}, {{name, {RecordOf(1, false)}}}});
  }
  const auto reply_bytes = [&](const net::HeadsRequest& request) {
    return net::Encode(*ReadHeads(*ledger, request, {.role = net::Role::kOrigin}, INT64_MAX / 2))
        .size();
  };
  size_t one_bytes = 0;
  const double one_ms = MillisecondsOf([&] { one_bytes = reply_bytes({.tables = {{"t1"}}}); });
  std::cout << std::format("| {} | {:.2f} | {} | {} |\n", tables, one_ms, one_bytes,
                           reply_bytes({.all = true}) / tables);
}

}  // namespace
}  // namespace lacuna::origin

int main() {
  std::cout << "| Versions | Made by | Bytes each | Once packed | Packing, s | Opening, ms | Once "
               "packed | "
               "Head check from version 1, ms |\n|---|---|---|---|---|---|---|---|\n";
  for (const uint64_t versions : {100'000, 1'000'000}) lacuna::origin::ByVersions(versions, true);
  lacuna::origin::ByVersions(100'000, false);
  std::cout << "\n| Tables | Head check of one, ms | Its bytes | Of all, bytes each "
               "|\n|---|---|---|---|\n";
  for (const size_t tables : {1'000, 10'000}) lacuna::origin::ByTables(tables);
}
