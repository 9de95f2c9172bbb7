// What a host records beside its chunks: which files it has only because they were spread, which
// acceptances of a history it has heeded, and what the tags of its pins mean.
#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "format/format_testing.h"
#include "mirror/mirror.h"
#include "mirror/mirror_testing.h"
#include "mirror/spread_list.h"
#include "mirror/store/presence.h"
#include "sim/workloads_testing.h"

namespace lacuna::sim {
namespace {

using format::TestFile;
using mirror::Mirror;
using mirror::SpreadList;

constexpr const char* kFolder = "/host/data";
constexpr const char* kList = "/host/data/spread";
constexpr const char* kTable = "ticks";
constexpr const char* kTag = "eod";
constexpr size_t kFiles = 8;

const std::vector<TestFile>& TheFiles() {
  static const std::vector<TestFile> kAll = [] {
    std::vector<TestFile> files;
    files.reserve(kFiles);
    for (size_t i = 0; i < kFiles; ++i) {
      files.push_back(format::MakeTestFile({.row_groups = 1,
                                            .columns = 2,
                                            .rows_per_row_group = 1100,
                                            .first_row = static_cast<int64_t>(i) * 10'000,
                                            .seed = i + 1}));
    }
    return files;
  }();
  return kAll;
}

format::Token TokenAt(const std::string& table, uint64_t number) {
  return {table, number, Sha256(std::to_string(number))};
}

Result<std::unique_ptr<Mirror>> OpenMirror(FileSystem& disk) {
  mirror::Options options;
  options.folder = kFolder;
  options.budget_bytes = UINT64_MAX;
  options.io_threads_max = 1;
  options.room_wait = options.leftover_wait = options.tidy_interval = {};
  return Mirror::Open(disk, options);
}

// Every pin has the same version, and each meaning of the tag has it too, beside one of its own.
mirror::PinRecord Fetched() { return {.versions = {{TokenAt(kTable, 1)}}}; }

mirror::PinRecord Tag(uint64_t meaning) {
  return {kTag, {{TokenAt(kTable, 1)}, {TokenAt("other", meaning)}}};
}

std::vector<uint64_t> MeaningsOfTag(const Mirror& mirror) {
  std::vector<uint64_t> meanings;
  for (const mirror::PinInfo& pin : mirror.Pins()) {
    for (const mirror::PinRecord& record : pin.records) {
      if (record.tag == kTag) meanings.push_back(record.versions.back().token.number);
    }
  }
  return meanings;
}

struct Promises {
  int64_t accepted_ms = 0;  // The last acceptance that was heeded.
  uint64_t meaning = 0;     // The tag has this or a later one, if it is not 0.
};

class RecordsWorkload final : public Workload {
 public:
  Step Advance(FileSystem& disk, Random& random) override {
    during_ = after_;
    if (!mirror_) return {"open", Open(disk)};
    const uint64_t choice = random.Below(100);
    if (choice < 30) return {"listed spread", Spread(random)};
    if (choice < 35) return {"commit", Commit(random)};
    if (choice < 55) return {"erasure", Erase()};
    if (choice < 60) return {"tidy", mirror_->Tidy()};
    if (choice < 75) return {"acceptance", Accept()};
    if (choice < 87) return {"tag", GiveTag()};
    return {"pin of a tag", ChangePins()};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    const Promises& promises = moment == Moment::kAfterStep ? after_ : during_;
    LACUNA_ASSIGN(const auto restarted, OpenMirror(disk));
    LACUNA_TRY(CheckFloor(restarted->floor(), promises));
    const std::vector<uint64_t> meanings = MeaningsOfTag(*restarted);
    if (meanings.size() > 1 || (meanings.empty() ? 0 : meanings[0]) < promises.meaning) {
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"),
                  "the tag has {} meanings, and should have only number {} or a later one",
                  meanings.size(), promises.meaning);
    }
    return CheckSpreads(disk, *restarted);
  }

  void Die(Moment moment) override {
    staged_.clear();
    list_.reset();
    mirror_.reset();
    if (moment == Moment::kDuringStep) after_ = during_;
  }

 private:
  // Acceptance N forgets the floor, and version N is then released with a partner that it dates.
  static Status CheckFloor(const mirror::Floor& floor, const Promises& promises) {
    LACUNA_ASSIGN(const auto head, floor.Get("a"));
    const int64_t heeded_ms = floor.Heeded("a");
    const bool half_heeded = head && std::cmp_not_equal(head->token.number, heeded_ms);
    const std::optional<format::Token> least = floor.Least("unread");
    const bool misdated = least && std::cmp_not_equal(least->number, floor.LeastSince("unread"));
    if (heeded_ms >= promises.accepted_ms && !half_heeded && !misdated) return {};
    return Fail(Code::kCorrupt, Reason::Named("floor_lowered"),
                "acceptance {} is on record after {}, or does not match the floor", heeded_ms,
                promises.accepted_ms);
  }

  // As a host does that starts again and hears that nothing is being spread.
  Status CheckSpreads(FileSystem& disk, Mirror& mirror) const {
    SpreadList list(disk, kList, mirror);
    LACUNA_TRY(list.Erase(kTable, Uncommitted(list), mirror.WatchAsks()));
    LACUNA_TRY(mirror.Tidy());
    for (const TestFile& file : TheFiles()) {
      const std::string name = mirror::FileName{kTable, file.footer->id()}.ToString();
      if (committed_.contains(file.footer->id())) continue;
      if (!disk.Stat(Path(kFolder) / "mirror" / name).ok()) continue;
      return Fail(Code::kCorrupt, Reason::Named("space_leaked"),
                  "{} stays, though it was never committed", name);
    }
    return {};
  }

  std::set<Digest> Uncommitted(const SpreadList& list) const {
    std::set<Digest> files = list.Of(kTable);
    std::erase_if(files, [&](const Digest& file) { return committed_.contains(file); });
    return files;
  }

  Status Open(FileSystem& disk) {
    LACUNA_ASSIGN(mirror_, OpenMirror(disk));
    list_.emplace(disk, kList, *mirror_);
    return {};
  }

  // Its footer, and mostly a chunk too.
  Status Spread(Random& random) {
    const TestFile& file = TheFiles()[random.Below(kFiles)];
    const std::vector<mirror::Wish> wishes = {{&file, {0}, random.Percent(50)}};
    const format::FileChunks needed = wishes[0].ToChunks(kTable);
    LACUNA_TRY(list_->Expect(kTable, {&file.footer->id(), 1}));
    LACUNA_TRY(mirror_->PutFooters(kTable, {&needed.footer, 1}));
    if (random.Percent(25)) return {};
    LACUNA_ASSIGN(auto admission, mirror_->Begin({needed}, {}, {mirror::Purpose::kStaged}));
    LACUNA_TRY(mirror::Supply(*admission, wishes));
    if (random.Percent(80)) LACUNA_TRY(admission->Commit());
    staged_.push_back(std::move(admission));
    return {};
  }

  Status Commit(Random& random) {
    const Digest& file = TheFiles()[random.Below(kFiles / 2)].footer->id();
    committed_.insert(file);
    mirror_->Revive(kTable, file);
    list_->Committed(kTable, file);
    return list_->Save();
  }

  Status Erase() {
    staged_.clear();
    return list_->Erase(kTable, Uncommitted(*list_), mirror_->WatchAsks());
  }

  Status Accept() {
    const uint64_t number = ++changes_;
    const auto accepted_ms = static_cast<int64_t>(number);
    LACUNA_TRY(mirror_->floor().Forget("a", accepted_ms));
    after_.accepted_ms = accepted_ms;
    const mirror::Head head{.token = TokenAt("a", number), .uuid = "uuid"};
    const format::Token partner = TokenAt("unread", number);
    return mirror_->floor().Release({&head, 1}, {&partner, 1}, accepted_ms).status();
  }

  Status GiveTag() {
    const uint64_t meaning = ++changes_;
    const std::vector records = {Fetched(), Tag(meaning)};
    LACUNA_TRY(mirror_->Pins().empty() ? mirror_->Pin("first", {}, {}, records)
                                       : mirror_->NoteTags({&records.back(), 1}));
    after_.meaning = meaning;
    return {};
  }

  // One pin is always left, to which the tag must pass.
  Status ChangePins() {
    const std::vector<mirror::PinInfo> pins = mirror_->Pins();
    if (pins.size() > 1) return mirror_->Unpin(pins.front().name);
    const mirror::PinRecord fetched = Fetched();
    return mirror_->Pin(std::format("pin{:03}", ++changes_), {}, {}, {&fetched, 1});
  }

  std::unique_ptr<Mirror> mirror_;
  std::optional<SpreadList> list_;
  std::vector<std::unique_ptr<mirror::Admission>> staged_;
  std::set<Digest> committed_;  // The origins know this, so no cut takes it back.
  uint64_t changes_ = 0;
  Promises during_;
  Promises after_;
};

}  // namespace

std::unique_ptr<Workload> MakeRecordsWorkload() { return std::make_unique<RecordsWorkload>(); }

}  // namespace lacuna::sim
