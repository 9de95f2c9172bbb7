#include "origin/catalog/ledger.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "origin/catalog/keys.h"
#include "origin/catalog/merge.h"
#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

constexpr StoreSession kSession = SqliteStore::kSession;

// From number `fork` on, the roots are those of `branch`.
std::vector<Record> Chain(uint64_t length, const std::string& branch = "", uint64_t fork = 1) {
  std::vector<Record> records;
  for (uint64_t number = 1; number <= length; ++number) {
    const std::string id = std::format("{}{}", number >= fork ? branch : "", number);
    records.push_back({.number = number,
                       .root = Sha256(id),
                       .parent = records.empty() ? Digest() : records.back().root,
                       .time_ms = static_cast<int64_t>(number * 10),
                       .commit_id = id});
  }
  return records;
}

// As the first release wrote both its databases.
void Write(SqliteStore& store, const std::vector<Record>& records, uint64_t verdicts = 0) {
  const TableState state{.head = records.size(), .root = records.back().root, .verdicts = verdicts};
  std::vector<Entry> entries = {EntryOf("t", state)};
  for (const Record& record : records) entries.push_back(EntryOf("t", record));
  ASSERT_OK(store.Put(entries));
}

class LedgerTest : public ::testing::Test {
 protected:
  void Open() {
    if (ledger_) EXPECT_OK(ledger_->Flush());
    ledger_.reset();
    ledger_ = *Ledger::Open(PosixFileSystem(), scratch_.path() / "ledger");
  }

  Status Follow(const std::vector<Record>& records, uint64_t verdicts = 0) {
    Write(*catalog_, records, verdicts);
    return MergeCatalog(*ledger_, peers_, *catalog_, kSession, *ReadContents(*catalog_, kSession));
  }

  uint64_t NumberAt(int64_t time_ms) {
    const auto reply = ReadHeads(*ledger_, {.tables = {{"t"}}, .time_ms = time_ms}, {});
    return reply->tables.front().version->token.number;
  }

  uint64_t NumberOf(const std::string& commit_id) {
    return ledger_->Of("t").Find(commit_id)->value_or(Record()).number;
  }

  ScratchDirectory scratch_;
  std::unique_ptr<SqliteStore> catalog_ =
      *SqliteStore::Open(PosixFileSystem(), scratch_.path() / "catalog");
  std::unique_ptr<Ledger> ledger_;
  Peers peers_{{.advertise = "here"}, {}};
};

TEST_F(LedgerTest, TimesThatWentBackInAnEarlierReleaseNameTheSameVersionsEverywhereAndForGood) {
  std::vector<Record> records = Chain(2'500);
  records[999].time_ms = 15'005;
  const auto check = [&] {
    EXPECT_EQ(NumberAt(12'000), 999);
    EXPECT_EQ(NumberAt(15'005), 1'500);
    EXPECT_EQ(NumberOf("7"), 7);
  };
  Write(**SqliteStore::Open(PosixFileSystem(), scratch_.path() / "ledger"),
        {records.begin(), records.begin() + 1'600});
  Open();
  check();
  ASSERT_OK(Follow(records));
  Open();
  check();

  ledger_ = *Ledger::Open(PosixFileSystem(), scratch_.path() / "empty");
  ASSERT_OK(Follow(records));
  check();
}

TEST_F(LedgerTest, AHistoryThatConflictsOverwritesNothingUntilAVerdict) {
  Open();
  const std::vector<Record> ours = Chain(300);
  const std::vector<Record> theirs = Chain(1'400, "other", 101);
  ASSERT_OK(Follow(ours));
  ASSERT_OK(Follow(theirs));
  Open();
  EXPECT_EQ(*ledger_->Of("t").Range(1, 300), ours);
  EXPECT_EQ(ReadHead(*ledger_, "t", {}).error().reason, Reason::kTableConflict);

  ASSERT_OK(Follow(theirs, /*verdicts=*/1));
  Open();
  EXPECT_EQ(*ledger_->Of("t").Range(1, 1'400), theirs);
  EXPECT_EQ(ReadHead(*ledger_, "t", {})->head.token.root, theirs.back().root);
  EXPECT_EQ(NumberOf("100"), 100);
  EXPECT_EQ(NumberOf("101"), 0);
  ASSERT_OK(Follow(ours));
  EXPECT_TRUE(ledger_->conflicts().empty());
}

TEST_F(LedgerTest, RecordsThatDoNotLeadToTheHeadAreNeitherTakenNorAConflict) {
  Open();
  ASSERT_OK(Follow(Chain(3)));
  std::vector<Record> broken = Chain(9, "other");
  broken[6] = Chain(7).back();
  ASSERT_OK(Follow(broken));
  EXPECT_EQ(ReadHead(*ledger_, "t", {}).error().reason, Reason::kCatalogUnavailable);
  EXPECT_EQ(ledger_->Of("t").state(), (TableState{3, Chain(3).back().root}));
  EXPECT_OK(ledger_->Of("other").current());
  ASSERT_OK(Follow(Chain(9)));
  EXPECT_EQ(ReadHead(*ledger_, "t", {})->head.token.number, 9);
}

}  // namespace
}  // namespace lacuna::origin
