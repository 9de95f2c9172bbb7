#include "origin/catalog/ledger.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "origin/catalog/keys.h"
#include "origin/catalog/merge.h"
#include "origin/catalog/packer.h"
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
    const auto reply =
        ReadHeads(*ledger_, {.tables = {{"t"}}, .time_ms = time_ms}, {}, INT64_MAX / 2);
    return reply->tables.front().version->token.number;
  }

  uint64_t NumberOf(const std::string& commit_id) {
    return ledger_->Of("t").Find(commit_id)->value_or(Record()).number;
  }

  void ExpireAndPack(uint64_t below, std::set<uint64_t> spared = {}) {
    TableState state = ledger_->Of("t").state();
    state.retention = {.revision = 1, .expired_below = below, .spared = std::move(spared)};
    ledger_->Apply({{.tables = {{"t", state}}}});
    while (*ledger_->Pack("t") || *catalog_->Pack("t", state)) {
    }
    Packer(*catalog_, *ledger_).Tick();
  }

  uint64_t BytesOf(const char* name) {
    return PosixFileSystem().Stat(scratch_.path() / name)->size;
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

TEST_F(LedgerTest, ExpiredVersionsShrinkAndStillAnswerForFloorsTimesAndRetries) {
  std::vector<Record> records = Chain(12'000);
  for (Record& record : records) {
    record.uuid = record.stage = std::string(32, 'f');
  }
  Open();
  ASSERT_OK(Follow(records));
  Open();
  const uint64_t before = BytesOf("ledger");
  ExpireAndPack(11'990, {7});
  EXPECT_LT(BytesOf("ledger"), before / 3);
  EXPECT_LT(BytesOf("catalog"), before / 3);
  const auto check = [&] {
    const History history = ledger_->Of("t");
    EXPECT_TRUE(
        std::ranges::equal(*history.Range(1, 12'000), records, {}, &Record::root, &Record::root));
    EXPECT_FALSE(*history.Contains({257, records[255].root}));
    EXPECT_EQ(history.At(7)->commit_id, records[6].commit_id);
    EXPECT_EQ(NumberOf("300"), 300);
    EXPECT_EQ(NumberOf("unused"), 0);
    EXPECT_EQ(NumberAt(5'125), 512);
  };
  Open();
  check();
  // An empty ledger takes the whole history from the packs.
  ledger_ = *Ledger::Open(PosixFileSystem(), scratch_.path() / "empty");
  ASSERT_OK(
      MergeCatalog(*ledger_, peers_, *catalog_, kSession, *ReadContents(*catalog_, kSession)));
  check();
}

TEST_F(LedgerTest, AVerdictReplacesPackedVersionsToo) {
  Open();
  ASSERT_OK(Follow(Chain(2'000)));
  ExpireAndPack(2'000);
  const std::vector<Record> theirs = Chain(2'100, "other", 301);
  ASSERT_OK(Follow(theirs, /*verdicts=*/1));
  EXPECT_EQ(*ledger_->Of("t").Range(1, 2'100), theirs);
  ExpireAndPack(2'100);
  EXPECT_EQ(*ledger_->Of("t").Range(1, 2'100), theirs);
  EXPECT_EQ(NumberOf("300"), 300);
  EXPECT_EQ(NumberOf("301"), 0);
  EXPECT_EQ(NumberOf("other301"), 301);
}

TEST_F(LedgerTest, ALargeOneOpensUnreadAndIsSetAsideOnceItsDamageHasShown) {
  std::vector<Record> records = Chain(200);
  for (Record& record : records) record.publisher.assign(100'000, record.number == 9 ? 'b' : 'a');
  Open();
  ASSERT_OK(Follow(records));
  ASSERT_OK(ledger_->Flush());
  ledger_.reset();
  const Path path = scratch_.path() / "ledger";
  std::string bytes = *PosixFileSystem().ReadFile(path);
  bytes[bytes.find(std::string(100, 'b')) + 50] = 'c';
  ASSERT_OK(PosixFileSystem().WriteFile(path, bytes));

  Open();
  EXPECT_EQ(ledger_->Of("t").state().head, 200);
  Status tidied;
  for (int step = 0; tidied && step < 1'000; ++step) tidied = ledger_->Tidy();
  ASSERT_FALSE(tidied.ok());
  Open();
  EXPECT_EQ(ledger_->Of("t").state().head, 0);
}

}  // namespace
}  // namespace lacuna::origin
