#include "format/tree/live_plan.h"

#include <algorithm>
#include <format>

#include "base/bytes.h"
#include "format/parts.h"
#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

// journal/days-tail.md compares other figures.
struct Limits {
  size_t files_due = 0;
  size_t files_max = 0;
  uint64_t rows_max = 0;
  uint64_t bytes_max = 0;
};
constexpr Limits kFirstLimits{32, 1024, uint64_t{1} << 21, uint64_t{64} << 20};
constexpr Limits kSecondLimits{32, 64, uint64_t{1} << 25, uint64_t{512} << 20};
// So many are worth a merge if no more can join them. A small file takes no more than its share.
constexpr size_t kFilesMin = 4;

std::string PrefixOf(MergeLevel level) {
  return std::format("compacted-live{}-", static_cast<int>(level));
}

bool IsSmall(const FileEntry& file) {
  return !IsMergedName(file.name) && file.stored_rows <= kFirstLimits.rows_max / kFilesMin &&
         file.size <= kFirstLimits.bytes_max / kFilesMin;
}

bool IsOfFirstLevel(const FileEntry& file) {
  return IsMergedName(file.name) && std::string_view(file.name)
                                        .substr(file.name.rfind('/') + 1)
                                        .starts_with(PrefixOf(MergeLevel::kFirst));
}

// Only the name tells `p=` from a null while p is no text, so the output's must have that folder.
bool HaveSameFolders(const FileEntry& a, const FileEntry& b) {
  const auto empty_value = [](std::string_view name) {
    const size_t end = name.rfind("=/");
    return name.substr(0, end == std::string_view::npos ? 0 : end);
  };
  return a.partition == b.partition && empty_value(a.name) == empty_value(b.name);
}

// It is given a version's files in order.
class Planner {
 public:
  Planner(MergeLevel level, uint64_t since, uint64_t number)
      : level_(level),
        limits_(level == MergeLevel::kFirst ? kFirstLimits : kSecondLimits),
        since_(since),
        plan_{.since = std::max(since, number + 1)} {}

  // NOLINTNEXTLINE(misc-no-recursion): once a level.
  Status Walk(const Digest& id, int level_above, PageSource& source) {
    LACUNA_ASSIGN(const std::vector<PagePtr> loaded, source.Load({&id, 1}));
    const Page& page = *loaded.front();
    if (page.level() >= level_above) return BadTree("a page is out of place");
    for (const Page::File& file : page.files()) Add(file.entry);
    std::vector<Digest> wanted;
    for (const Page::Child& child : page.children()) {
      if (child.summary.written_at_max >= since_) wanted.push_back(child.page);
    }
    LACUNA_TRY(LoadPages(wanted, source));  // A source keeps them, so this spares round trips.
    for (const Page::Child& child : page.children()) {
      if (child.summary.written_at_max < since_) {
        Close();
      } else {
        LACUNA_TRY(Walk(child.page, page.level(), source));
      }
    }
    return {};
  }

  LivePlan Finish() && {
    LookBackToGroup();
    Take(limits_.files_due);
    return std::move(plan_);
  }

 private:
  void Add(const FileEntry& file) {
    const bool is_own = level_ == MergeLevel::kFirst ? IsSmall(file) : IsOfFirstLevel(file);
    const uint64_t marks_bytes = file.marks.empty() ? 0 : file.marks.Encode().size();
    if (!group_.empty() &&
        (!HaveSameFolders(group_.back(), file) || rows_ + file.stored_rows > limits_.rows_max ||
         bytes_ + file.size > limits_.bytes_max || group_.size() >= limits_.files_max ||
         marks_bytes_ + marks_bytes > kMarksBytesMax / 2)) {
      Close();
    }
    if (file.written_at < since_ || (!is_own && !IsSmall(file))) {
      Close();
    } else if (is_own) {
      TakeInStrays();
      Join(file);
    } else if (!group_.empty() && strays_.size() < kFilesMin) {
      strays_.push_back(file);
    }
  }

  // The first level leaves them alone if they are few. Otherwise the group waits for its output.
  void TakeInStrays() {
    if (strays_.size() == kFilesMin) {
      LookBackToGroup();
      Take(limits_.files_due);
    }
    for (const FileEntry& stray : std::exchange(strays_, {})) Join(stray);
  }

  void Join(const FileEntry& file) {
    group_.push_back(file);
    rows_ += file.stored_rows;
    bytes_ += file.size;
    marks_bytes_ += file.marks.empty() ? 0 : file.marks.Encode().size();
  }

  // No more files can join the group.
  void Close() { Take(kFilesMin); }

  void Take(size_t files_min) {
    if (group_.size() >= files_min && rows_ > 0) {
      LookBackToGroup();
      plan_.merges.push_back(std::move(group_));
    }
    group_.clear();
    strays_.clear();
    rows_ = bytes_ = marks_bytes_ = 0;
  }

  void LookBackToGroup() {
    for (const FileEntry& file : group_) plan_.since = std::min(plan_.since, file.written_at);
  }

  const MergeLevel level_;
  const Limits limits_;
  const uint64_t since_;
  LivePlan plan_;
  std::vector<FileEntry> group_;
  std::vector<FileEntry> strays_;  // At the second level, the small files that follow the group.
  uint64_t rows_ = 0;
  uint64_t bytes_ = 0;
  uint64_t marks_bytes_ = 0;
};

}  // namespace

Result<LivePlan> PlanLiveMerges(const Root& root, MergeLevel level, uint64_t since,
                                PageSource& pages) {
  const auto plan_at = [&](MergeLevel wanted) -> Result<LivePlan> {
    Planner planner(wanted, since, root.number);
    if (root.tree.files) LACUNA_TRY(planner.Walk(*root.tree.files, UINT8_MAX, pages));
    return std::move(planner).Finish();
  };
  LACUNA_ASSIGN(LivePlan first, plan_at(MergeLevel::kFirst));
  if (level == MergeLevel::kFirst) return first;
  LACUNA_ASSIGN(LivePlan second, plan_at(level));
  // An output of the first level that is still to come will be as old as its inputs.
  second.since = std::min(second.since, first.since);
  return second;
}

// In the deepest folder that has all the inputs, so that a folder never gains rows from outside it.
std::string LiveMergeName(std::span<const FileEntry> inputs, MergeLevel level) {
  constexpr uint64_t kVersions = uint64_t{1} << 40;
  ByteWriter identity;
  uint64_t written_at = 0;
  std::string_view common = inputs.front().name;
  for (const FileEntry& input : inputs) {
    identity.String(input.name);
    written_at = std::max(written_at, input.written_at);
    common = {common.begin(), std::ranges::mismatch(common, input.name).in1};
  }
  return std::format("{}{}{:010x}{:.6}.parquet", common.substr(0, common.rfind('/') + 1),
                     PrefixOf(level), written_at % kVersions, Sha256(identity.view()).Hex());
}

}  // namespace lacuna::format
