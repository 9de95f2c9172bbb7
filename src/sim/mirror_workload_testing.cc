// Fills for queries and ahead of them, carry-overs, evictions and floor updates, on the shipped
// mirror.
#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/sqlite.h"
#include "format/format_testing.h"
#include "format/outline.h"
#include "mirror/backlog.h"
#include "mirror/mirror.h"
#include "mirror/mirror_testing.h"
#include "sim/raw_mirror_testing.h"
#include "sim/workloads_testing.h"

namespace lacuna::sim {
namespace {

using format::TestFile;
using mirror::Mirror;
using mirror::Wish;

constexpr const char* kFolder = "/host/data";
constexpr const char* kBacklog = "/host/data/backlog";
constexpr const char* kTable = "ticks";
constexpr size_t kSmallFiles = 6;
// Room for about half of the chunks, once the database has had its share.
constexpr uint64_t kTightBudgetBytes = 400'000;

// Small files whose chunks straddle blocks, then what a compaction makes of each pair.
struct Inputs {
  Inputs() {
    for (size_t i = 0; i < kSmallFiles; ++i) {
      files.push_back(format::MakeTestFile({.row_groups = 2,
                                            .columns = 3,
                                            .rows_per_row_group = 1100,
                                            .first_row = static_cast<int64_t>(i) * 10'000,
                                            .seed = i + 1}));
      table.Append(files.back());
    }
    for (size_t i = 0; i < kSmallFiles; i += 2) {
      files.push_back(format::MergeTestFiles(std::span(files).subspan(i, 2)));
    }
  }

  std::vector<TestFile> files;
  format::TestTable table;
};

const Inputs& TheSource() {
  static const Inputs kSource;
  return kSource;
}

struct Promises {
  std::set<Digest> held;
  std::set<Digest> pinned;
  std::map<std::string, bool> pins;  // Whether each exists. One that is in doubt has no entry.
  mirror::Backlog::Chunks backlog;   // At least these.
  uint64_t floor = 0;
  uint64_t sequence = 0;
};

mirror::Head HeadAt(const std::string& table, uint64_t number) {
  return {.token = {table, number, Sha256(std::to_string(number))}, .uuid = "uuid"};
}

class MirrorWorkload final : public Workload {
 public:
  explicit MirrorWorkload(bool with_segments) : with_segments_(with_segments) {}

  Step Advance(FileSystem& disk, Random& random) override {
    during_ = after_;
    fill_.clear();
    if (!mirror_) return {"open", Open(disk, random)};
    // A process lives for few steps, so what can befall a spread must come soon.
    if (!staged_.empty() && random.Percent(60)) return DuringSpread(random);
    const uint64_t choice = random.Below(146);
    if (choice >= 140) return {"backlog", ChangeBacklog(disk, random)};
    if (choice >= 128) return {"column", PutColumn(random)};
    if (choice >= 125) return {"earlier pin", PinAsEarlierRelease(disk, PinName(random))};
    if (choice >= 120) return {"unpin", Unpin(PinName(random))};
    if (choice >= 116) return {"pin", Pin(PinName(random), {})};
    if (choice >= 103) return {"spread", Spread(Wishes(random, 0, kSmallFiles + 3))};
    if (choice >= 100) return {"fetch ahead", FetchAhead(Wishes(random, 0, kSmallFiles + 3))};
    if (choice < 32) return {"fill", Fill(Wishes(random, 0, kSmallFiles), random)};
    if (choice < 48) return {"carry-over", Fill(Wishes(random, kSmallFiles, 3), random)};
    if (choice < 54) return {"abandoned fill", Abandon(Wishes(random, 0, kSmallFiles))};
    if (choice < 64) return {"eviction", Evict(random)};
    if (choice < 78) return {"floor", Release(random)};
    if (choice < 85) return {"metadata", PutMetadata(random)};
    if (choice < 93)
      return {"tidy", UnlessOverBudget(WithinBudget([&] { return mirror_->Tidy(); }))};
    if (choice < 97) return {"verify", Verify()};
    Close();
    return {"close", {}};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    const Promises& promises = moment == Moment::kAfterStep ? after_ : during_;
    LACUNA_ASSIGN(const RawMirror raw, ReadRawMirror(disk, kFolder, TheSource().files));
    if (!std::ranges::includes(raw.held, promises.held) ||
        !std::ranges::includes(raw.held, promises.pinned)) {
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"),
                  "something that was confirmed is not held");
    }
    const auto there = static_cast<size_t>(
        std::ranges::count_if(fill_, [&](const Digest& hash) { return raw.held.contains(hash); }));
    if (there != 0 && there != fill_.size()) {
      return Fail(Code::kCorrupt, Reason::Named("partial_fill"),
                  "{} of a fill's {} new chunks are held", there, fill_.size());
    }
    LACUNA_TRY(CheckBacklog(disk, promises));
    LACUNA_TRY(CheckRestart(disk, promises, raw));
    return promises.pins.empty() ? Status() : CheckPinsWithoutDatabase(disk, promises);
  }

  void Die(Moment moment) override {
    Close();
    if (moment == Moment::kDuringStep) after_ = during_;
    settled_ = false;
  }

 private:
  void Close() {
    staged_.clear();
    mirror_.reset();
  }

  static mirror::Options OptionsFor(uint64_t budget_bytes) {
    mirror::Options options;
    options.folder = kFolder;
    options.budget_bytes = budget_bytes;
    options.io_threads_max = 1;
    options.room_wait = options.leftover_wait = options.tidy_interval = {};
    return options;
  }

  static Status CheckRestart(FileSystem& disk, const Promises& promises, const RawMirror& raw) {
    LACUNA_ASSIGN(const auto restarted, Mirror::Open(disk, OptionsFor(UINT64_MAX)));
    LACUNA_ASSIGN(const auto first, restarted->floor().Get("a"));
    LACUNA_ASSIGN(const auto second, restarted->floor().Get("b"));
    const uint64_t floor = first ? first->token.number : 0;
    if (floor < promises.floor || floor != (second ? second->token.number : 0)) {
      return Fail(Code::kCorrupt, Reason::Named("floor_lowered"),
                  "the floor is {} after a release of {}", floor, promises.floor);
    }
    const std::optional<format::Token> least = restarted->floor().Least("unread");
    if (floor != (least ? least->number : 0)) {
      return Fail(Code::kCorrupt, Reason::Named("partner_forgotten"),
                  "the floor is {}, and the unread part of its commit is not noted", floor);
    }
    LACUNA_ASSIGN(const uint64_t sequence, restarted->floor().Release({}));
    if (sequence <= promises.sequence) {
      return Fail(Code::kCorrupt, Reason::Named("sequence_reused"), "release {} came again",
                  sequence);
    }
    LACUNA_TRY(restarted->Tidy());
    const uint64_t allocated = mirror::AllocatedBytes(disk, Path(kFolder) / "mirror");
    if (allocated == raw.needed_bytes && restarted->usage().database_rebuilds == 0) return {};
    return Fail(Code::kCorrupt, Reason::Named("space_leaked"),
                "{} bytes stay allocated for {} that are held", allocated, raw.needed_bytes);
  }

  static Status CheckPinsWithoutDatabase(FileSystem& disk, const Promises& promises) {
    for (const char* name : {"presence.db", "presence.db-wal"}) {
      LACUNA_TRY(disk.Remove(Path(kFolder) / name));
    }
    LACUNA_ASSIGN(const auto restarted, Mirror::Open(disk, OptionsFor(UINT64_MAX)));
    const std::vector<mirror::PinInfo> pins = restarted->Pins();
    for (const auto& [name, exists] : promises.pins) {
      if ((std::ranges::count(pins, name, &mirror::PinInfo::name) == 1) == exists) continue;
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"), "the pin '{}' {}", name,
                  exists ? "is lost" : "has come back");
    }
    return {};
  }

  Status Open(FileSystem& disk, Random& random) {
    tight_ = random.Percent(40);
    mirror::Options options = OptionsFor(tight_ ? kTightBudgetBytes : 10 * kTightBudgetBytes);
    if (random.Percent(40)) options.descriptors_max = 1;
    if (random.Percent(30)) options.cache_bytes = 0;
    if (random.Percent(50)) options.carry_first_bytes_max = 0;
    // Some files keep a sparse file of their own, and may come back in a window after an eviction.
    if (with_segments_) options.own_small_files_max = random.Below(2);
    LACUNA_ASSIGN(mirror_, Mirror::Open(disk, options));
    settled_ = false;
    return {};
  }

  // Some chunks of one or two of `count` files.
  static std::vector<Wish> Wishes(Random& random, size_t first, size_t count) {
    std::vector<Wish> wishes(count == kSmallFiles ? 1 + random.Below(2) : 1);
    for (Wish& wish : wishes) {
      wish.file = &TheSource().files[first + random.Below(count)];
      const uint32_t chunks = wish.file->footer->chunk_count();
      std::set<uint32_t> chosen;
      for (uint64_t left = 1 + random.Below(4); left > 0; --left) {
        chosen.insert(random.Below(chunks));
      }
      wish.chunks.assign(chosen.begin(), chosen.end());
      wish.by_column = wish.chunks.front() % 2 == 0;
    }
    return wishes;
  }

  static std::vector<format::FileChunks> Needed(std::span<const Wish> wishes) {
    std::vector<format::FileChunks> needed;
    for (const Wish& wish : wishes) needed.push_back(wish.ToChunks(kTable));
    return needed;
  }

  // What the running mirror says that it holds. Only used to learn what it chose to evict.
  std::set<Digest> Claimed() const {
    std::set<Digest> claimed;
    for (const mirror::FilePresence& presence : mirror_->Presence(kTable).value()) {
      const auto file = std::ranges::find(TheSource().files, presence.id,
                                          [](const TestFile& of) { return of.footer->id(); });
      claimed.insert(presence.id);
      for (uint32_t index = 0; index < presence.map.size(); ++index) {
        if (presence.map[index]) claimed.insert(file->footer->chunk(index).sha256);
      }
    }
    return claimed;
  }

  // Runs an action that is entitled to evict whatever is not pinned.
  template <typename Action>
  Status MayEvict(const Action& action) {
    Status status = action();
    const std::set<Digest> kept = status.ok() ? Claimed() : std::set<Digest>();
    std::erase_if(during_.held, [&](const Digest& hash) { return !kept.contains(hash); });
    after_.held = during_.held;
    settled_ = settled_ && status.ok();
    return status;
  }

  // A fill that is over the tight budget is rightly refused.
  template <typename Action>
  Status WithinBudget(const Action& action) {
    return tight_ ? MayEvict(action) : action();
  }
  static Status UnlessOverBudget(const Status& status) {
    return !status.ok() && status.error().reason == Reason::kOverBudget ? Status() : status;
  }

  static std::set<Digest> Hashes(std::span<const Wish> wishes) {
    std::set<Digest> hashes;
    for (const Wish& wish : wishes) {
      for (const uint32_t index : wish.chunks)
        hashes.insert(wish.file->footer->chunk(index).sha256);
    }
    return hashes;
  }

  Status Fill(const std::vector<Wish>& wishes, Random& random) {
    std::set<Digest> hashes = Hashes(wishes);
    // After a commit that failed, a cut may bring back chunks that the mirror does not claim.
    if (settled_) std::ranges::set_difference(hashes, Claimed(), std::back_inserter(fill_));
    const Status status =
        WithinBudget([&] { return mirror::RunQuery(*mirror_, kTable, wishes).status(); });
    settled_ = status.ok();
    if (!status.ok()) return UnlessOverBudget(status);
    for (const Wish& wish : wishes) hashes.insert(wish.file->footer->id());
    after_.held.insert(hashes.begin(), hashes.end());
    if (!random.Percent(10)) return {};
    during_.pinned.clear();
    after_.pinned.clear();
    LACUNA_TRY(Pin("pin", wishes));
    for (const Wish& wish : wishes) hashes.erase(wish.file->footer->id());
    after_.pinned = hashes;
    return {};
  }

  static std::string PinName(Random& random) { return random.Percent(50) ? "pin" : "other"; }

  template <typename Action>
  Status ChangePin(const std::string& name, bool exists, const Action& action) {
    if (const auto was = during_.pins.find(name);
        was != during_.pins.end() && was->second != exists) {
      during_.pins.erase(was);
      after_.pins.erase(name);
    }
    LACUNA_TRY(action());
    after_.pins[name] = exists;
    return {};
  }

  Status Pin(const std::string& name, std::span<const Wish> wishes) {
    return ChangePin(name, true, [&] { return mirror_->Pin(name, Needed(wishes), {}); });
  }

  Status Unpin(const std::string& name) {
    const std::vector<mirror::PinInfo> pins = mirror_->Pins();
    if (std::ranges::count(pins, name, &mirror::PinInfo::name) == 0) return {};
    if (name == "pin") during_.pinned = after_.pinned = {};
    return ChangePin(name, false, [&] { return mirror_->Unpin(name); });
  }

  // The next step opens the mirror, which moves the pin out of the database.
  Status PinAsEarlierRelease(FileSystem& disk, const std::string& name) {
    Close();
    return ChangePin(name, true, [&]() -> Status {
      LACUNA_ASSIGN(const auto database, OpenRawPresence(disk, kFolder));
      return database->Run("INSERT INTO pins VALUES (NULL, ?, 0, 0, 0)", name);
    });
  }

  Status Abandon(const std::vector<Wish>& wishes) {
    return UnlessOverBudget(WithinBudget([&]() -> Status {
      LACUNA_ASSIGN(const auto admission, mirror_->Begin(Needed(wishes)));
      return mirror::Supply(*admission, wishes).status();
    }));
  }

  // Like a query's fill it is held whole or not at all, but it promises nothing.
  Result<std::unique_ptr<mirror::Admission>> FillAhead(const std::vector<Wish>& wishes,
                                                       mirror::Purpose purpose) {
    if (settled_) std::ranges::set_difference(Hashes(wishes), Claimed(), std::back_inserter(fill_));
    std::unique_ptr<mirror::Admission> admission;
    const Status status = WithinBudget([&]() -> Status {
      LACUNA_ASSIGN(admission, mirror_->Begin(Needed(wishes), {}, {purpose}));
      LACUNA_TRY(mirror::Supply(*admission, wishes));
      return admission->Commit();
    });
    settled_ = status.ok();
    LACUNA_TRY(status);
    return admission;
  }

  Status FetchAhead(const std::vector<Wish>& wishes) {
    return UnlessOverBudget(FillAhead(wishes, mirror::Purpose::kAhead).status());
  }

  Status Spread(const std::vector<Wish>& wishes) {
    auto admission = FillAhead(wishes, mirror::Purpose::kStaged);
    if (!admission.ok()) return UnlessOverBudget(admission.status());
    staged_.emplace_back(wishes, *std::move(admission));
    return {};
  }

  // By a commit, or by a rollback, during which any publish that is spreading goes on.
  Status MakeNewest(const std::vector<Wish>& wishes) {
    for (const Wish& wish : wishes) mirror_->Revive(kTable, wish.file->footer->id());
    return FetchAhead(wishes);
  }

  Step DuringSpread(Random& random) {
    const uint64_t choice = random.Below(4);
    if (choice == 0) return {"rollback", MakeNewest(Wishes(random, 0, kSmallFiles))};
    const std::vector<Wish> wishes = staged_.back().first;
    staged_.clear();
    if (choice == 1) return {"committed spread", MakeNewest(wishes)};
    if (choice == 2) return {"replaced spread", Spread(Wishes(random, 0, kSmallFiles + 3))};
    return {"abandoned spread", Evict(random)};
  }

  Status Evict(Random& random) {
    const uint64_t used = mirror_->usage().used_bytes;
    const uint64_t keep = random.Percent(25) ? 0 : used - random.Below(80'000);
    return MayEvict([&] { return mirror_->Evict({.keep_bytes = keep}).status(); });
  }

  // Two tables rise together, and a third is committed with them, so that a cut which parts them
  // shows.
  Status Release(Random& random) {
    LACUNA_ASSIGN(const auto floor, mirror_->floor().Get("a"));
    const uint64_t number = floor ? floor->token.number + random.Below(2) : 1;
    const std::vector heads = {HeadAt("a", number), HeadAt("b", number)};
    const format::Token partner = HeadAt("unread", number).token;
    LACUNA_ASSIGN(const uint64_t sequence, mirror_->floor().Release(heads, {&partner, 1}));
    after_.floor = std::max(after_.floor, number);
    after_.sequence = sequence;
    return {};
  }

  Status PutMetadata(Random& random) {
    const size_t version = random.Below(kSmallFiles);
    const format::Root& root = TheSource().table.roots[version];
    const format::PagePtr page =
        TheSource().table.pages.pages.at(root.tree.files.value_or(Digest()));
    const format::FooterPtr footer = TheSource().files[version].footer;
    const std::vector ids = {root.token().root, page->id(), footer->id()};
    const Status status = WithinBudget([&]() -> Status {
      LACUNA_TRY(mirror_->PutFooters(kTable, {&footer, 1}));
      LACUNA_TRY(mirror_->PutRoot(root));
      LACUNA_TRY(mirror_->PutPages(kTable, {&page, 1}));
      // Only a later step saves it, if the footer is held already.
      const std::vector<std::string> columns = {std::format("c{}", version % 4)};
      mirror_->GetExcerpt(kTable, footer->id(), columns);
      return mirror_->Flush(ids);
    });
    if (status.ok() && !tight_) after_.held.insert(ids.begin(), ids.end());
    return UnlessOverBudget(status);
  }

  // As a query does that rules the file out by this column, and so needs no chunk of it.
  Status PutColumn(Random& random) {
    const format::FooterPtr whole = TheSource().files[random.Below(2)].footer;
    const std::string& column = whole->columns()[random.Below(whole->columns().size())].name;
    const format::FooterPtr excerpt = format::CutExcerpt(whole, {&column, 1});
    const Status status = WithinBudget([&]() -> Status {
      LACUNA_TRY(mirror_->PutFooters(kTable, {&excerpt, 1}));
      return mirror_->Flush({&whole->id(), 1});
    });
    if (status.ok() && !tight_) after_.held.insert(format::ProofName(whole->id(), {&column, 1}));
    return UnlessOverBudget(status);
  }

  Status ChangeBacklog(FileSystem& disk, Random& random) {
    mirror::Backlog backlog(disk, kBacklog);
    if (random.Percent(30)) {
      const mirror::Backlog::Chunks done = backlog.First(1);
      for (const auto& [file, chunks] : done) during_.backlog.erase(file);
      after_.backlog = during_.backlog;
      return backlog.Remove(done);
    }
    mirror::Backlog::Chunks more;
    mirror::Backlog::Merge(Needed(Wishes(random, 0, kSmallFiles)), more);
    LACUNA_TRY(backlog.Add(more));
    after_.backlog = backlog.First(SIZE_MAX);
    return {};
  }

  static Status CheckBacklog(FileSystem& disk, const Promises& promises) {
    mirror::Backlog::Chunks found = mirror::Backlog(disk, kBacklog).First(SIZE_MAX);
    for (const auto& [file, chunks] : promises.backlog) {
      if (std::ranges::includes(found[file], chunks)) continue;
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"), "the backlog lacks chunks of {}",
                  file.ToString());
    }
    return {};
  }

  // No fault here damages what is held.
  Status Verify() {
    LACUNA_TRY(mirror_->Verify());
    const mirror::Usage usage = mirror_->usage();
    LACUNA_CHECK(usage.damaged_chunks + usage.damaged_files + usage.database_rebuilds == 0);
    return {};
  }

  const bool with_segments_;
  std::unique_ptr<Mirror> mirror_;
  std::vector<std::pair<std::vector<Wish>, std::unique_ptr<mirror::Admission>>> staged_;
  bool tight_ = false;
  bool settled_ = false;  // the disk can hold no chunk that the mirror does not claim
  Promises during_;
  Promises after_;
  std::vector<Digest> fill_;  // the chunks that the step's fill adds
};

}  // namespace

std::unique_ptr<Workload> MakeMirrorWorkload() { return std::make_unique<MirrorWorkload>(false); }
std::unique_ptr<Workload> MakeSegmentsWorkload() { return std::make_unique<MirrorWorkload>(true); }

}  // namespace lacuna::sim
