#include "host/follow/predictor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "format/excerpt.h"
#include "format/live.h"
#include "format/tree/appended.h"

namespace lacuna::host::follow {
namespace {

// Filters are learnt from this many publishes, or fewer if they have many files.
constexpr size_t kDetailedPublishesMax = 24;
constexpr size_t kDetailedFilesMax = 4096;
constexpr size_t kFilesRememberedMax = 100'000;
constexpr uint64_t kVersionsApartMax = 64;
constexpr uint64_t kGrowthMax = 8;
constexpr uint64_t kAlwaysUsualBytes = uint64_t{256} << 20U;
// Rows are old if they end before most of the last few publishes began, so one stray time in those
// changes nothing.
constexpr size_t kPublishesForTimes = 3;
// Old rows that queries keep reading come from a feed that lags, and are followed like any others.
constexpr size_t kBackfillsReadMin = 2;
// Uses fade, so these stand for two of them and for one.
constexpr double kUsedTwice = 1.15;
constexpr double kUsedOnce = 0.5;

uint64_t BytesOf(std::span<const format::FileEntry> files) {
  uint64_t bytes = 0;
  for (const format::FileEntry& file : files) bytes += file.size;
  return bytes;
}

// How many of the last files. They may have been merged with old rows already.
size_t FilesWithAppendedRows(const format::Root& before, const format::Root& after,
                             std::span<const format::FileEntry> added) {
  if (!format::OnlyAppendedSince(after, before.number)) return 0;
  size_t files = 0;
  for (uint64_t rows = before.tree.summary.rows;
       rows < after.tree.summary.rows && files < added.size(); ++files) {
    rows += added[added.size() - 1 - files].live_rows();
  }
  return files;
}

const format::Column* RowTimes(const format::Root& root) {
  if (root.columns.empty()) return nullptr;
  if (const format::Column& time = TimeColumn(root); IsTime(time)) return &time;
  const auto folder = std::ranges::find_if(root.columns, IsTime);
  return folder == root.columns.end() ? nullptr : &*folder;
}

Rhythm::Hour HourOf(Deadline time) {
  const std::chrono::microseconds wall(WallMicros());
  return Rhythm::Hour(std::chrono::floor<std::chrono::hours>(wall + (time - Clock::now())));
}

// Equal for two leaves that were read in the same row groups.
std::vector<std::pair<Digest, std::vector<bool>>> Signature(std::span<const Reading> readings) {
  std::vector<std::pair<Digest, std::vector<bool>>> signature;
  for (const FileReading& file : std::views::join(readings)) {
    signature.emplace_back(file.entry->id, file.groups);
  }
  return signature;
}

}  // namespace

Predictor::Predictor(Trust trust, RootPtr root, std::vector<format::FileEntry> newest,
                     FindFooter excerpts)
    : trust_(trust), excerpts_(std::move(excerpts)), root_(std::move(root)) {
  AddPublish(std::move(newest));
}

void Predictor::AddPublish(std::vector<format::FileEntry> files) {
  ++newest_;
  expected_.reset();
  for (auto& [leaf, habit] : habits_) habit.Published();
  Batch& batch = detailed_.emplace_back(BytesOf(files));
  for (format::FileEntry& entry : files) {
    spans_[entry.id] = {newest_, newest_};
    batch.files.push_back({std::move(entry), {}});
  }
  batch.start = StartOf(batch);
  size_t detailed_files = 0;
  for (const Batch& each : detailed_) detailed_files += each.files.size();
  while (detailed_.size() > kDetailedPublishesMax ||
         (detailed_files > kDetailedFilesMax && detailed_.size() > 1)) {
    detailed_files -= detailed_.front().files.size();
    detailed_.pop_front();
  }
  const size_t kept = spans_.size() > kFilesRememberedMax ? detailed_.size() : kPublishesRemembered;
  std::erase_if(spans_, [&](const auto& entry) { return newest_ - entry.second.last >= kept; });
}

std::optional<bool> Predictor::IsOld(const format::FileEntry& file) const {
  const format::Column* const time = RowTimes(*root_);
  const std::optional<format::Value> end =
      time != nullptr ? file.BoundsOf(*time).max : std::nullopt;
  if (!end) return std::nullopt;
  size_t known = 0;
  size_t later = 0;
  for (const Batch& batch : std::views::reverse(detailed_) | std::views::take(kPublishesForTimes)) {
    if (!batch.start) continue;
    ++known;
    later += *batch.start > *end ? 1 : 0;
  }
  return known == 0 ? std::nullopt : std::optional(2 * later > known);
}

bool Predictor::IsUsual(const format::FileEntry& file, uint64_t publish_bytes) const {
  if (const std::optional<bool> old = IsOld(file)) {
    return !*old || backfills_read_ >= kBackfillsReadMin;
  }
  const uint64_t largest = std::ranges::max(detailed_ | std::views::transform(&Batch::bytes));
  return publish_bytes <= std::max(kGrowthMax * largest, kAlwaysUsualBytes);
}

void Predictor::SetBackfillAside(std::vector<format::FileEntry>& files) {
  std::set<Digest> old;
  for (const format::FileEntry& file : files) {
    if (IsOld(file).value_or(false)) old.insert(file.id);
  }
  if (old.empty()) return;
  if (!backfill_.empty()) backfills_read_ = 0;
  backfill_ = std::move(old);
  if (backfills_read_ >= kBackfillsReadMin) return;
  std::erase_if(files, [&](const format::FileEntry& file) { return backfill_.contains(file.id); });
}

std::optional<format::Value> Predictor::StartOf(const Batch& batch) const {
  const format::Column* const time = RowTimes(*root_);
  format::Bounds times = format::Bounds::NoRows();
  for (size_t i = 0; time != nullptr && i < batch.files.size(); ++i) {
    times = Union(times, batch.files[i].entry.BoundsOf(*time));
  }
  return times.min;
}

// Nothing if no removed file overlaps `times`. `first` is 0 if no known publish does.
std::optional<Predictor::Span> Predictor::SpanOfRewrite(
    const format::Bounds& times, std::span<const std::pair<Digest, format::Bounds>> removed) const {
  std::optional<Span> span;
  Region region;
  region.Add(times);
  for (const auto& [id, bounds] : removed) {
    if (!region.MayOverlap(bounds)) continue;
    if (!span) span.emplace();
    const auto known = spans_.find(id);
    if (known == spans_.end()) continue;
    span->first =
        span->first == 0 ? known->second.first : std::min(span->first, known->second.first);
    span->last = std::max(span->last, known->second.last);
  }
  return span;
}

Predictor::Change Predictor::Advance(RootPtr root, const TreeDiff& diff, Deadline now) {
  const RootPtr before = std::exchange(root_, std::move(root));
  expected_.reset();
  Change change;
  if (root_->columns.empty()) return change;
  const format::Column& time = TimeColumn(*root_);
  std::vector<std::pair<Digest, format::Bounds>> removed;
  // By name, since --replace-all makes the columns anew.
  const format::Column* old_time = format::FindColumn(before->columns, time.name);
  removed.reserve(diff.removed.size());
  for (const format::FileEntry& file : diff.removed) {
    removed.emplace_back(file.id,
                         old_time != nullptr ? file.BoundsOf(*old_time) : format::Bounds());
  }

  std::map<uint64_t, std::vector<format::FileEntry>> fresh;  // by version
  // To a host that skips versions, they are one publish.
  const bool live = format::LiveOf(*root_).has_value();
  const bool as_one = live || root_->number - before->number > kVersionsApartMax;
  const size_t appended = live ? FilesWithAppendedRows(*before, *root_, diff.added) : 0;
  for (size_t left = diff.added.size(); const format::FileEntry& file : diff.added) {
    if (left-- <= appended) {
      fresh[0].push_back(file);
    } else if (const std::optional<Span> span = SpanOfRewrite(file.BoundsOf(time), removed)) {
      if (span->first > 0) spans_[file.id] = *span;
      change.rewritten.push_back(file);
    } else {
      fresh[as_one ? 0 : file.written_at].push_back(file);
    }
  }
  size_t after = fresh.size();
  for (auto& [version, files] : fresh) {
    --after;
    SetBackfillAside(files);
    if (files.empty()) continue;
    const uint64_t bytes = BytesOf(files);
    Publish publish{files, Expect(now, after)};
    std::erase_if(publish.files, [&](const auto& file) { return !IsUsual(file, bytes); });
    if (!publish.files.empty() && !publish.forecast.empty()) {
      change.publishes.push_back(std::move(publish));
    }
    AddPublish(std::move(files));
    rhythm_.Published(HourOf(now));
  }
  return change;
}

Predictor::File* Predictor::FindDetailed(const Digest& id) {
  const auto span = spans_.find(id);
  if (span == spans_.end() || newest_ - span->second.last >= detailed_.size()) return nullptr;
  std::vector<File>& files = detailed_[detailed_.size() - 1 - (newest_ - span->second.last)].files;
  const auto file = std::ranges::find(files, id, [](const File& of) { return of.entry.id; });
  return file == files.end() ? nullptr : &*file;
}

void Predictor::Observe(std::span<const ChunksRead> reads, Deadline now) {
  bool seen_old = false;
  bool seen_recent = false;
  for (const ChunksRead& read : reads) {
    if (backfill_.contains(read.file)) {
      backfill_.clear();
      ++backfills_read_;
    }
    seen_recent = seen_recent || spans_.contains(read.file);
    // Of the files that are older than any known publish, one says as much as all.
    if (!spans_.contains(read.file) && std::exchange(seen_old, true)) continue;
    const format::FooterPtr footer = excerpts_(read.file);
    if (footer && format::CoversChunks(*footer, read.chunks))
      ObserveFile(*footer, read.chunks, now);
  }
  if (!seen_recent) return;
  rhythm_.Visited(HourOf(now));
  for (auto& [leaf, habit] : habits_) habit.TableVisited();
}

void Predictor::ObserveFile(const format::Footer& footer, std::span<const uint32_t> chunks,
                            Deadline now) {
  std::map<uint32_t, std::vector<uint32_t>> groups;  // by leaf
  for (const uint32_t index : chunks) {
    groups[index % footer.leaf_count()].push_back(index / footer.leaf_count());
  }
  File* const file = FindDetailed(footer.id());
  const auto span = spans_.find(footer.id());
  for (const auto& [place, read_groups] : groups) {
    const std::optional<Leaf> leaf =
        LeafAt(*root_, file != nullptr ? file->entry.written_at : root_->number, footer, place);
    if (!leaf) continue;
    Habit& habit = habits_[*leaf];
    if (span == spans_.end()) {
      habit.Read(Habit::kUnbounded, now);
      continue;
    }
    const uint64_t oldest = newest_ - std::min<uint64_t>(newest_, kPublishesRemembered);
    for (uint64_t number = std::max(span->second.first, oldest); number <= span->second.last;
         ++number) {
      habit.Read(newest_ - number, now);
    }
    if (file == nullptr) continue;
    std::vector<bool>& known = file->groups_read[*leaf];
    known.resize(footer.row_group_count());
    for (const uint32_t group : read_groups) {
      if (!known[group]) expected_.reset();
      known[group] = true;
    }
  }
}

std::vector<Reading> Predictor::ReadingsOf(const Leaf& leaf) const {
  std::vector<Reading> readings;
  for (const Batch& batch : std::views::reverse(detailed_)) {
    const auto was_read = [&](const File& file) { return file.groups_read.contains(leaf); };
    if (std::ranges::none_of(batch.files, was_read)) continue;
    Reading reading;
    for (const File& file : batch.files) {
      reading.push_back({&file.entry, was_read(file) ? file.groups_read.at(leaf)
                                                     : std::vector<bool>(file.entry.row_groups)});
    }
    readings.push_back(std::move(reading));
  }
  return readings;
}

const Forecast& Predictor::Expect(Deadline now, size_t publishes_after) {
  std::optional<Outlook> outlook = rhythm_.Expect(HourOf(now));
  if (outlook) outlook->publishes_first += publishes_after;
  std::vector<Leaf> leaves;
  for (const auto& [leaf, habit] : habits_) {
    if (trust_ == Trust::kStated ? habit.ReadNewest() : habit.ExpectsNext(now, outlook))
      leaves.push_back(leaf);
  }
  if (expected_ && leaves == expected_leaves_) return *expected_;
  expected_leaves_ = std::move(leaves);
  Forecast& forecast = expected_.emplace();
  // Columns are mostly read together, so their filters are learnt once.
  std::map<decltype(Signature({})), std::optional<std::vector<Filter>>> learnt;
  for (const Leaf& leaf : expected_leaves_) {
    const std::vector<Reading> readings = ReadingsOf(leaf);
    const auto [filters, is_new] = learnt.try_emplace(Signature(readings));
    if (is_new) filters->second = LearnFilters(root_->columns, readings, excerpts_);
    if (const auto& found = filters->second) forecast[leaf] = *found;
  }
  return forecast;
}

bool Predictor::has_habits() const {
  return std::ranges::any_of(habits_, [](const auto& entry) { return entry.second.established(); });
}

bool Predictor::IsHot(const Digest& file, const Leaf& leaf, double uses) const {
  const auto habit = habits_.find(leaf);
  if (habit == habits_.end() || !habit->second.established()) return uses >= kUsedTwice;
  // Queries that look back so far from the newest publish will never again read what is older.
  const auto span = spans_.find(file);
  if (span == spans_.end()) return habit->second.Reach() == Habit::kUnbounded && uses >= kUsedTwice;
  return newest_ - span->second.last <= habit->second.Reach() && uses >= kUsedOnce;
}

std::vector<Filter> Predictor::FiltersOf(const Leaf& leaf) const {
  return LearnFilters(root_->columns, ReadingsOf(leaf), excerpts_).value_or(std::vector<Filter>());
}

}  // namespace lacuna::host::follow
