#include "host/follow/table_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "format/excerpt.h"
#include "format/live.h"
#include "format/moves/move_pages.h"
#include "format/new_table.h"
#include "format/tree/tree.h"
#include "host/follow/pace.h"
#include "host/stream/inbox.h"
#include "net/notice_wire.h"

namespace lacuna::host::follow {
namespace {

using mirror::Purpose;

// One publish, spread or rewrite may take this share of the disk budget.
constexpr uint64_t kBudgetShare = 3;
// A publish that finds too little room is tried again with one part fewer, of so many.
constexpr size_t kPublishParts = 8;
constexpr uint64_t kFooterBytesMax = uint64_t{64} << 20U;  // in hand at once
constexpr size_t kPublishesWaitingMax = 64;
constexpr size_t kSkippedVersionsReadMax = 256;
// A head comes a moment before its frame.
constexpr Duration kFrameWaitMax = std::chrono::milliseconds(500);
constexpr Duration kRetryPause = std::chrono::seconds(5);
// After a rewrite, a host rests twice as long as each step of this size took.
constexpr uint64_t kRewarmStepBytes = uint64_t{64} << 20U;
constexpr int kRewarmRest = 2;
// A host that has fallen behind a spread takes small files several at a time.
constexpr size_t kStagedFillsAtOnceMax = 4;  // So the link is busy while one begins or ends.
constexpr size_t kStagedFilesAtOnceMax = 64;
constexpr uint64_t kStagedFooterBytesAtOnce = uint64_t{256} << 10U;

class FetchedPages final : public format::PageSource {
 public:
  FetchedPages(const Means& means, const std::string& table) : means_(means), table_(table) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return means_.filler.Pages(table_, ids, means_.stop);
  }

 private:
  const Means& means_;
  const std::string& table_;
};

class HeldPages final : public format::PageSource {
 public:
  HeldPages(mirror::Mirror& mirror, const std::string& table) : mirror_(mirror), table_(table) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    std::vector<format::PagePtr> pages;
    for (const Digest& id : ids) pages.push_back(mirror_.GetPage(table_, id));
    return pages;
  }

 private:
  mirror::Mirror& mirror_;
  const std::string& table_;
};

// A page that is not held has no file that a query has read.
Predictor StartPredictor(mirror::Mirror& mirror, Predictor::Trust trust, const RootPtr& root) {
  HeldPages pages(mirror, root->table);
  return {trust, root, format::NewestFiles(root->tree, pages).value(),
          [&mirror, table = root->table](const Digest& id) {
            return mirror.GetExcerpt(table, id, {});
          }};
}

std::vector<format::FileEntry> ReplacedFiles(mirror::Mirror& mirror, const format::Root& root,
                                             const net::SpreadNews& news) {
  std::vector<format::FileEntry> files;
  files.reserve(news.replaces.size());
  for (const Digest& id : news.replaces) files.push_back({.id = id, .written_at = root.number});
  if (!news.replaces_all) return files;
  if (const auto held = mirror.Presence(root.table); held.ok()) {
    for (const mirror::FilePresence& file : *held) {
      files.push_back({.id = file.id, .written_at = root.number});
    }
  }
  return files;
}

}  // namespace

TableFollower::TableFollower(const Means& means, const RootPtr& root)
    : means_(means),
      table_(root->table),
      learned_(StartPredictor(means.mirror, Predictor::Trust::kLearned, root)),
      heard_number_(root->number),
      inherited_(means.spread_list.Of(table_)) {}

void TableFollower::Observe(const RootPtr& root, std::span<const ChunksRead> reads,
                            Predictor::Trust trust) {
  CountStreamed();
  // Only a version has files that a query can read.
  for (const ChunksRead& read : reads) NoteCommitted(read.file);
  if (trust == Predictor::Trust::kLearned) {
    for (const ChunksRead& read : reads) usefulness_.Read(read.file, read.chunks);
    const auto excerpts = [&](const Digest& id) {
      return means_.mirror.GetExcerpt(table_, id, {});
    };
    // Frames serve such a query, so there is nothing more to learn from it.
    if (format::LiveOf(*root) && live_columns_.Observe(*root, reads, excerpts, Clock::now()))
      return;
  }
  // A live table's publishes are its rounds, however often it is queried.
  const bool resting = trust == Predictor::Trust::kLearned && format::LiveOf(*root) &&
                       Clock::now() < advanced_at_ + Pace::kRest;
  if (root->number > this->root().number && Clock::now() >= retry_at_ && !resting) {
    const Status advanced = Advance(root);
    if (!advanced.ok()) retry_at_ = After(kRetryPause);
    Log("comparing versions", advanced);
  }
  if (trust == Predictor::Trust::kStated) {
    if (!stated_) stated_.emplace(StartPredictor(means_.mirror, trust, learned_.root()));
    stated_->Observe(reads, Clock::now());
    if (format::LiveOf(*root)) stated_forecast_ = stated_->Expect(Clock::now());
    return;
  }
  learned_.Observe(reads, Clock::now());
}

bool TableFollower::RestoreHabits(std::string_view saved, Deadline visited_at) {
  HeldPages pages(means_.mirror, table_);
  return learned_.Restore(saved, pages, visited_at);
}

// Call it once an origin has been heard, and lists no spread that may have them.
Status TableFollower::TakeOverInherited() {
  std::set<Digest> files = std::exchange(inherited_, {});
  if (root().number < heard_number_) return {};
  FetchedPages pages(means_, table_);
  // The filter sees every file, so none needs to be copied into the result.
  LACUNA_TRY(format::ListFiles(root().tree, pages, [&](const format::TreeNode& node) {
    if (node.file() == nullptr) return true;
    if (files.erase(node.file()->id) > 0) means_.spread_list.Committed(table_, node.file()->id);
    return false;
  }));
  uncommitted_.merge(files);
  return {};
}

Deadline TableFollower::Step() {
  const std::optional<format::Token> head = means_.notices.PacedHead(table_);
  const bool behind = head && head->number > heard_number_;
  if (behind && Clock::now() >= retry_at_) {
    const Status caught_up = CatchUp(*head);
    if (!caught_up.ok()) retry_at_ = After(Jitter(kRetryPause));
    Log("reading a new version", caught_up);
  } else if (!publishes_.empty()) {
    Log("fetching a publish", FetchPublish(publishes_.front()));
    publishes_.pop_front();
  } else if (!inherited_.empty() && head && !Behind() && means_.notices.Spreads(table_).empty()) {
    Log("looking for an abandoned publish", TakeOverInherited());
  } else if (!StepSpreads()) {
    const Deadline retry_at = behind ? retry_at_ : Deadline::max();
    if (to_rewarm_.empty()) return retry_at;
    if (Clock::now() < rewarm_at_) return std::min(retry_at, rewarm_at_);
    Rewarm();
  }
  return {};
}

void TableFollower::CountStreamed() {
  for (const format::FileChunks& file : means_.inbox.TakeStored(table_)) usefulness_.Fetching(file);
}

// A frame has a column's chunks in every row group. Where a filter has been learnt, the rounds
// fetch the row groups that pass it.
std::set<std::string> TableFollower::ColumnsToStream() {
  if (!format::LiveOf(root()) || BytesMax() < net::frames::kFrameBytesMax) return {};
  std::set<std::string> columns = live_columns_.Wanted(Clock::now());
  for (const Forecast* forecast :
       {&learned_.Expect(Clock::now()), &std::as_const(stated_forecast_)}) {
    for (const auto& [leaf, filters] : *forecast) {
      const format::Column* const column = format::FindColumn(root().columns, leaf.column);
      if (column == nullptr || !filters.empty()) continue;
      std::vector<std::string> names;
      format::AddStoredNames(*column, names);
      for (const std::string& name : names) columns.insert(format::FoldCase(name));
    }
  }
  return columns;
}

Status TableFollower::CatchUp(const format::Token& head) {
  means_.inbox.Store(head, After(kFrameWaitMax), means_.stop);
  CountStreamed();
  const bool has_staged = !uncommitted_.empty() || !inherited_.empty();
  const bool has_plans = stated_ || learned_.has_habits() || has_staged;
  // Queries that keep reading the new rows fetch whatever the frames lack, so no round is needed.
  if (!has_plans && !live_columns_.Wanted(Clock::now()).empty()) {
    heard_number_ = head.number;
    return {};
  }
  LACUNA_ASSIGN(format::Root fetched, means_.filler.Root(head, means_.stop));
  // A new table of the same name is left for the next query to introduce.
  const bool same_table = format::SameTable(root(), fetched);
  const bool appended = fetched.files_removed == 0 && head.number == heard_number_ + 1;
  // Most hosts follow nothing, and leave an append's pages to the query that wants them.
  if (same_table && (!appended || has_plans)) {
    LACUNA_TRY(Advance(std::make_shared<const format::Root>(std::move(fetched))));
  }
  heard_number_ = head.number;
  return {};
}

Status TableFollower::Advance(const RootPtr& root) {
  LACUNA_TRY(NoteCommittedBefore(*root));
  FetchedPages pages(means_, table_);
  Result<TreeDiff> diff = format::DiffTrees(this->root().tree, root->tree, pages);
  if (!diff.ok()) {
    // The old version may have expired, so its pages are not tried again.
    LACUNA_ASSIGN(std::vector<format::FileEntry> newest, format::NewestFiles(root->tree, pages));
    if (root->files_removed > 0 || root->files_added == 0) newest.clear();
    diff = TreeDiff{std::move(newest), {}};
  }
  // A query that lacks them fetches them itself.
  if (root->tree.moves != this->root().tree.moves)
    std::ignore = format::LoadMovePages(root->tree, pages);
  advanced_at_ = Clock::now();
  means_.options.heard_of(root->token(), means_.stop);
  heard_number_ = std::max(heard_number_, root->number);
  HotRows hot(means_.mirror, learned_, diff->removed);
  if (stated_) stated_->Advance(root, *diff, Clock::now());
  Predictor::Change change = learned_.Advance(root, *diff, Clock::now());
  for (Predictor::Publish& publish : change.publishes) publishes_.push_back(std::move(publish));
  if (format::LiveOf(*root) && !stated_forecast_.empty())
    publishes_.push_back({diff->added, stated_forecast_});
  while (publishes_.size() > kPublishesWaitingMax) publishes_.pop_front();

  // What was spread is now alive, and what a rewrite has removed is no longer wanted.
  for (const format::FileEntry& file : diff->added) {
    means_.mirror.Revive(table_, file.id);
    NoteCommitted(file.id);
  }
  std::set<Digest> removed;
  for (const format::FileEntry& file : diff->removed) {
    removed.insert(file.id);
    usefulness_.Forget(file.id);
  }
  std::erase_if(to_rewarm_, [&](auto& file) { return removed.contains(file.footer->id()); });
  if (change.rewritten.empty()) return {};
  Log("planning after a rewrite", PlanRewarm(hot, std::move(change.rewritten)));
  return {};
}

void TableFollower::NoteCommitted(const Digest& file) {
  means_.spread_list.Committed(table_, file);
  uncommitted_.erase(file);
  inherited_.erase(file);
}

// A version that it has skipped may have had a spread file, which a compaction has since replaced.
Status TableFollower::NoteCommittedBefore(format::Root later) {
  if (later.number <= root().number + 1 || (uncommitted_.empty() && inherited_.empty())) return {};
  FetchedPages pages(means_, table_);
  for (size_t steps = 0;
       steps < kSkippedVersionsReadMax && later.parent && later.number > root().number + 1;
       ++steps) {
    Result<format::Root> skipped =
        means_.filler.Root({table_, later.number - 1, *later.parent}, means_.stop);
    const Result<TreeDiff> diff =
        skipped.ok() ? format::DiffTrees(skipped->tree, later.tree, pages) : skipped.error();
    // No query can read what has expired and been freed.
    if (!diff.ok()) return diff.error().reason == Reason::kNotHere ? Status() : diff.status();
    for (const format::FileEntry& file : diff->removed) NoteCommitted(file.id);
    later = *std::move(skipped);
  }
  return {};
}

Status TableFollower::FetchPublish(const Predictor::Publish& publish) {
  std::vector<format::FileEntry> entries = publish.files;
  std::erase_if(entries, [&](const auto& entry) { return !MayWant(publish.forecast, entry); });
  LACUNA_ASSIGN(const std::vector<NewFile> files,
                WithFooters(std::move(entries), {publish.forecast}));
  std::vector<format::FileChunks> needs;
  for (const auto& [entry, footer] : files) {
    std::vector<uint32_t> chunks = WantedChunks(publish.forecast, root(), entry, *footer);
    if (!chunks.empty()) needs.push_back({table_, footer, std::move(chunks)});
  }
  if (needs.empty() || BytesOf(needs) > BytesMax()) return {};
  // A fill is all or nothing, so a mirror that is a little short of room needs a smaller one.
  for (size_t parts = kPublishParts;; --parts) {
    Status fetched = Fetch(needs);
    if (fetched.ok() || fetched.error().reason != Reason::kOverBudget || parts == 1) return fetched;
    for (format::FileChunks& file : needs) {
      file.chunks.resize(file.chunks.size() - (file.chunks.size() / parts));
    }
  }
}

Status TableFollower::PlanRewarm(HotRows& hot, std::vector<format::FileEntry> files) {
  std::erase_if(files, [&](const auto& entry) { return !hot.MayBeIn(root(), entry); });
  LACUNA_ASSIGN(const std::vector<NewFile> opened, WithFooters(std::move(files), {hot.columns()}));
  const uint64_t bytes_max = BytesMax();
  uint64_t bytes = 0;
  for (const format::FileChunks& file : hot.FindIn(root(), opened)) {
    // A merged file may be far larger than a step.
    uint64_t part_bytes = kRewarmStepBytes;
    for (const uint32_t index : file.chunks) {
      const uint64_t length = file.footer->chunk_range(index).length;
      if (bytes += length; bytes > bytes_max) return {};
      if (part_bytes >= kRewarmStepBytes) {
        to_rewarm_.push_back({table_, file.footer, {}});
        part_bytes = 0;
      }
      to_rewarm_.back().chunks.push_back(index);
      part_bytes += length;
    }
  }
  return {};
}

void TableFollower::Rewarm() {
  std::vector<format::FileChunks> needs;
  for (uint64_t bytes = 0; bytes < kRewarmStepBytes && !to_rewarm_.empty();
       to_rewarm_.pop_front()) {
    needs.push_back(std::move(to_rewarm_.front()));
    bytes += BytesOf({&needs.back(), 1});
  }
  const Clock::time_point start = Clock::now();
  Log("fetching after a rewrite", Fetch(std::move(needs)));
  rewarm_at_ = After(kRewarmRest * (Clock::now() - start));
}

bool TableFollower::StepSpreads() {
  const std::vector<net::SpreadNews> open = means_.notices.Spreads(table_);
  std::erase_if(spreads_, [&](auto& entry) {
    auto& [id, spread] = entry;
    Settle(spread);
    if (std::ranges::find(open, id, &net::SpreadNews::id) != open.end()) return false;
    // What is still on its way is worth having, if it was committed.
    const auto abandoned = [&](const Digest& file) { return uncommitted_.contains(file); };
    return spread.running.empty() || (!Behind() && std::ranges::any_of(spread.files, abandoned));
  });
  EraseAbandoned();
  return std::ranges::any_of(open, [&](const net::SpreadNews& news) {
    Spread& spread = spreads_[news.id];
    const bool more =
        spread.files_done < news.files.size() && spread.running.size() < kStagedFillsAtOnceMax;
    if (more) Log("fetching staged files", FetchStaged(news, spread));
    if (spread.running.empty()) means_.notices.ReportDone(table_, news.id, spread.files_done);
    return more;
  });
}

bool TableFollower::Behind() const {
  const std::optional<format::Token> head = means_.notices.Head(table_);
  return head && head->number > heard_number_;
}

bool TableFollower::fetching() const {
  return std::ranges::any_of(spreads_, [](auto& entry) { return !entry.second.running.empty(); });
}

void TableFollower::Settle(Spread& spread) {
  std::erase_if(spread.running, [&](const auto& entry) {
    const Status* const outcome = entry.first->outcome();
    if (outcome == nullptr || outcome->ok()) return outcome != nullptr;
    Log("fetching staged files", *outcome);
    for (const format::FileChunks& file : entry.second) {
      usefulness_.Failed(file);
      spread.asked.erase(file.footer->id());
    }
    spread.fills.remove_if([&](const BackgroundFill& fill) { return &fill == entry.first; });
    return true;
  });
}

// An origin ends a spread only once it knows of its commit.
void TableFollower::EraseAbandoned() {
  const mirror::AskLog::Since asked = means_.mirror.WatchAsks();
  if (Behind()) return;
  std::set<Digest> abandoned = uncommitted_;
  for (const auto& [id, spread] : spreads_) {
    for (const Digest& file : spread.files) abandoned.erase(file);
  }
  if (abandoned.empty()) return;
  for (const Digest& file : abandoned) {
    uncommitted_.erase(file);
    usefulness_.Forget(file);
  }
  Log("erasing an abandoned publish", means_.spread_list.Erase(table_, abandoned, asked));
}

Status TableFollower::FetchStaged(const net::SpreadNews& news, Spread& spread) {
  if (!spread.hot) {
    spread.hot.emplace(means_.mirror, learned_, ReplacedFiles(means_.mirror, root(), news));
  }
  std::vector<format::FileEntry> entries;
  std::map<Digest, std::span<const uint32_t>> leaves;  // that the origins have: none means all
  for (uint64_t bytes = 0; bytes < kStagedFooterBytesAtOnce &&
                           entries.size() < kStagedFilesAtOnceMax &&
                           spread.files_done < news.files.size();) {
    const net::SpreadFile& file = news.files[spread.files_done++];
    if (!leaves.insert_or_assign(file.id, file.leaves).second) continue;
    entries.push_back({.id = file.id, .footer_size = file.footer_size, .outline = file.outline});
    if (!spread.files.contains(file.id)) bytes += file.footer_size;
  }
  const Forecast learned = learned_.Expect(Clock::now());
  const Forecast stated = stated_ ? stated_->Expect(Clock::now()) : Forecast();
  const bool follows = !learned.empty() || !stated.empty();
  if ((!follows && spread.hot->empty()) || spread.fetched_bytes > BytesMax()) return {};

  std::set<Digest> news_to_it;
  std::vector<Digest> ids;
  for (const format::FileEntry& entry : entries) {
    if (spread.files.insert(entry.id).second) news_to_it.insert(entry.id);
    ids.push_back(entry.id);
  }
  LACUNA_ASSIGN(std::set<Digest> lacking, means_.spread_list.Expect(table_, ids));
  uncommitted_.merge(lacking);
  LACUNA_ASSIGN(std::vector<NewFile> files,
                WithFooters(std::move(entries), {learned, stated, spread.hot->columns()}));
  std::vector<format::FileChunks> needs;
  for (NewFile& file : files) {
    const format::Footer& footer = *file.footer;
    file.entry = format::DescribeFile("", footer, root().columns, root().number + 1);
    if (news_to_it.contains(footer.id())) spread.file_bytes += file.entry.size;
    format::FileChunks wanted{table_, file.footer, WantedOfStaged(news, spread, file)};
    const std::span<const uint32_t> there = leaves.at(footer.id());
    std::erase_if(wanted.chunks, [&](uint32_t index) {
      return !there.empty() && std::ranges::count(there, index % footer.leaf_count()) == 0;
    });
    std::set<uint32_t>& asked = spread.asked[footer.id()];
    std::erase_if(wanted.chunks, [&](uint32_t index) { return !asked.insert(index).second; });
    if (!wanted.chunks.empty()) needs.push_back(std::move(wanted));
  }
  spread.fetched_bytes += BytesOf(needs);
  if (needs.empty() || spread.fetched_bytes > BytesMax()) return {};
  return StartStaged(std::move(needs), spread);
}

Status TableFollower::StartStaged(std::vector<format::FileChunks> needs, Spread& spread) {
  std::vector<format::FileChunks> counted = CountFetching(needs);
  const std::stop_source stop;
  auto fill = means_.filler.Start(std::move(needs), stop.get_token(), {Purpose::kStaged});
  if (fill.ok()) {
    spread.running[&spread.fills.emplace_back(*std::move(fill), stop, means_.wake)] =
        std::move(counted);
    return {};
  }
  for (const format::FileChunks& file : counted) usefulness_.Failed(file);
  return fill.error();
}

std::vector<uint32_t> TableFollower::WantedOfStaged(const net::SpreadNews& news, Spread& spread,
                                                    const NewFile& file) {
  const format::Column& time = TimeColumn(root());
  Region old_times;
  old_times.Add(root().tree.summary.BoundsOf(time));
  const bool replaces = news.replaces_all || !news.replaces.empty();
  if (replaces && old_times.MayOverlap(file.entry.BoundsOf(time))) {
    std::vector<format::FileChunks> found = spread.hot->FindIn(root(), {&file, 1});
    return found.empty() ? std::vector<uint32_t>() : std::move(found.front().chunks);
  }
  if (!learned_.IsUsual(file.entry, spread.file_bytes)) return {};
  const auto wanted_by = [&](Predictor& predictor) {
    return WantedChunks(predictor.Expect(Clock::now()), root(), file.entry, *file.footer);
  };
  std::vector<uint32_t> chunks = wanted_by(learned_);
  if (stated_) AddChunks(wanted_by(*stated_), chunks);
  return chunks;
}

Result<std::vector<NewFile>> TableFollower::WithFooters(
    std::vector<format::FileEntry> files, std::initializer_list<Forecast> forecasts) const {
  std::vector<std::string> columns;
  for (const Forecast& forecast : forecasts) AddColumnsUsed(forecast, root(), columns);
  if (!root().columns.empty()) format::AddStoredNames(TimeColumn(root()), columns);
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  uint64_t bytes = 0;
  std::erase_if(files, [&](const format::FileEntry& file) {
    return (bytes += format::ExcerptBytesToFetch(file, columns.size())) > kFooterBytesMax;
  });
  LACUNA_ASSIGN(const auto footers, means_.filler.Footers(table_, files, columns, means_.stop));
  std::vector<NewFile> opened;
  opened.reserve(files.size());
  for (size_t i = 0; i < files.size(); ++i) opened.push_back({std::move(files[i]), footers[i]});
  return opened;
}

std::vector<format::FileChunks> TableFollower::CountFetching(
    std::span<const format::FileChunks> needs) {
  std::vector<format::FileChunks> counted;
  counted.reserve(needs.size());
  for (const format::FileChunks& file : needs) {
    counted.push_back(usefulness_.Fetching(Lacking(means_.mirror, file)));
  }
  return counted;
}

Status TableFollower::Fetch(std::vector<format::FileChunks> needs) {
  const std::vector<format::FileChunks> counted = CountFetching(needs);
  const auto fill = means_.filler.Start(std::move(needs), means_.stop, {Purpose::kAhead});
  const Status finished = fill.ok() ? (*fill)->Finish() : fill.status();
  if (finished.ok()) return {};
  for (const format::FileChunks& file : counted) usefulness_.Failed(file);
  return finished.error();
}

uint64_t TableFollower::BytesMax() const {
  return std::min(means_.options.fetch_limit_bytes,
                  means_.mirror.usage().budget_bytes / kBudgetShare);
}

void TableFollower::Log(std::string_view what, const Status& status) const {
  if (status.ok() || means_.stop.stop_requested()) return;
  spdlog::info("following {}, {}: {}", table_, what, status.error().message);
}

TableReport TableFollower::Report() {
  std::set<std::string> columns;
  std::set<std::string> keys;
  for (const auto& [leaf, filters] : learned_.Expect(Clock::now())) {
    columns.insert(leaf.column);
    for (const Filter& filter : filters) keys.insert(filter.key.name);
  }
  std::set<std::string> expected = columns;
  for (const auto& [leaf, filters] : stated_ ? stated_->Expect(Clock::now()) : Forecast()) {
    expected.insert(leaf.column);
  }
  means_.notices.SetLive(table_, format::LiveOf(root()).has_value());
  means_.notices.SetColumns(table_, expected);
  means_.notices.SetStreamedColumns(table_, ColumnsToStream());
  const std::set<std::string> read_live = live_columns_.Wanted(Clock::now());
  for (const format::Column& column : root().columns) {
    if (read_live.contains(format::FoldCase(column.name))) columns.insert(column.name);
  }
  return {table_,
          read_live.empty() ? root().number : heard_number_,
          {columns.begin(), columns.end()},
          {keys.begin(), keys.end()},
          usefulness_.fetched_bytes(),
          usefulness_.read_bytes()};
}

}  // namespace lacuna::host::follow
