#include "mirror/upkeep/survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "format/excerpt.h"
#include "format/file_entry.h"
#include "format/tree/tree.h"

namespace lacuna::mirror {
namespace {

// The most footer bytes that are read to judge one file. Past it, the file is left to its heat.
constexpr uint64_t kSuccessorFooterBytesMax = uint64_t{64} << 20U;
// So that an unreachable origin does not slow every fill.
constexpr Duration kRetryWait = std::chrono::seconds(30);

class TablePages final : public format::PageSource {
 public:
  TablePages(VersionSource& source, const std::string& table) : source_(source), table_(table) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return source_.Pages(table_, ids);
  }

 private:
  VersionSource& source_;
  const std::string& table_;
};

Result<std::vector<uint64_t>> ListFilePrefixes(const format::Root& root,
                                               format::PageSource& pages) {
  std::vector<uint64_t> prefixes;
  // The filter sees every file, so none needs to be copied into the result.
  LACUNA_TRY(format::ListFiles(root.tree, pages, [&](const format::TreeNode& node) {
    if (node.file() != nullptr) prefixes.push_back(node.file()->id.Prefix());
    return node.file() == nullptr;
  }));
  std::ranges::sort(prefixes);
  return prefixes;
}

const format::Column* TimeColumnOf(const format::Root& root) {
  const auto time = std::ranges::find_if(root.columns, [](const format::Column& column) {
    return !column.partition && format::IsTimeType(column.type);
  });
  return time == root.columns.end() ? nullptr : &*time;
}

// A compaction or a correction leaves each row's time as it was, so only the files that overlap
// the old one in time can have its chunks. With no time column, any file can.
format::NodeFilter SuccessorFilter(const format::Root& root, const format::Footer& old) {
  const format::Column* const time = TimeColumnOf(root);
  if (time == nullptr) return {};
  const format::FileEntry entry = format::DescribeFile("old", old, {time, 1}, root.number);
  return [column = *time, bounds = entry.BoundsOf(*time)](const format::TreeNode& node) {
    return format::MayOverlap(node.BoundsOf(column), bounds);
  };
}

// Of the columns that the excerpt has.
std::vector<uint32_t> ChunksOf(const format::Footer& excerpt) {
  std::vector<uint32_t> chunks;
  for (uint32_t row_group = 0; row_group < excerpt.row_group_count(); ++row_group) {
    for (const format::FileColumn& column : excerpt.columns()) {
      for (uint32_t leaf = 0; leaf < column.leaf_count; ++leaf) {
        chunks.push_back(excerpt.chunk_index(row_group, column.first_leaf + leaf));
      }
    }
  }
  return chunks;
}

}  // namespace

void Survey::SetSource(VersionSource* source) {
  const MutexLock lock(mutex_);
  source_ = source;
}

void Survey::Run() {
  const MutexLock lock(mutex_);
  if (source_ == nullptr) return;
  const Result<std::vector<TableUsage>> tables = presence_.ListTables();
  if (!tables.ok()) return;
  for (const TableUsage& usage : *tables) {
    Seen& seen = seen_[usage.table];
    if (Clock::now() < seen.retry_at) continue;
    const Status status = SurveyTable(usage.table, seen);
    if (status.ok() || status.error().code == Code::kNotFound) continue;
    seen.retry_at = After(kRetryWait);
    spdlog::info("can't tell what of {} is dead: {}", usage.table, status.error().message);
  }
}

void Survey::RunBriefly() {
  std::unique_ptr<BackgroundJob>
      last;  // It is awaited after the lock is free, since it takes that.
  const MutexLock lock(job_mutex_);
  if (!job_due_) {
    job_due_ = After(brief_wait_);
    last = std::move(job_);
    job_ = std::make_unique<BackgroundJob>([this](const std::stop_token&) {
      Run();
      const MutexLock ending(job_mutex_);
      job_due_.reset();
      job_ended_.notify_all();
    });
  }
  const Deadline due = *job_due_;
  job_ended_.wait_until(job_mutex_, due,
                        [&]() LACUNA_REQUIRES(job_mutex_) { return job_due_ != due; });
}

Status Survey::SurveyTable(const std::string& table, Seen& seen) {
  LACUNA_ASSIGN(const format::Root root, source_->Newest(table));
  const Digest root_id = root.token().root;
  const bool new_version = root_id != seen.root;
  if (new_version) {
    TablePages pages(*source_, table);
    LACUNA_ASSIGN(std::vector<uint64_t> files, ListFilePrefixes(root, pages));
    // An append kills nothing, so earlier judgements stand.
    if (!std::ranges::includes(files, seen.files)) seen.last_key = 0;
    seen.files = std::move(files);
    seen.root = root_id;
  }
  LACUNA_ASSIGN(const auto rows, presence_.ListFiles(table, new_version ? 0 : seen.last_key));
  for (const FileRow& row : rows) {
    const bool current = std::ranges::binary_search(seen.files, row.name.id.Prefix());
    if (current && row.retired) {
      LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(row.name));
      if (file) file->Revive();
    } else if (!current && row.key > seen.last_key) {
      LACUNA_TRY(Judge(root, row.name));
    }
    seen.last_key = std::max(seen.last_key, row.key);
    recorder_.TrimCache();
  }
  return {};
}

Status Survey::Judge(const format::Root& root, const FileName& name) {
  LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(name));
  if (!file) return {};
  // With only its footer held, what became of its chunks is not worth a fetch.
  const bool holds_chunks = file->HeldSlots().size() > 1;
  if (const format::Column* const time = TimeColumnOf(root); time != nullptr && holds_chunks) {
    std::vector<std::string> names;
    format::AddStoredNames(*time, names);
    LACUNA_TRY(recorder_.Excerpt(file, names));
  }
  const format::FooterPtr old = file->footer();
  std::vector<uint32_t> dead = ChunksOf(*old);
  std::unordered_set<uint64_t> unmatched;
  for (const uint32_t index : dead) unmatched.insert(old->chunk(index).sha256.Prefix());
  if (holds_chunks) {
    TablePages pages(*source_, name.table);
    LACUNA_ASSIGN(const auto entries,
                  format::ListFiles(root.tree, pages, SuccessorFilter(root, *old)));
    std::vector<std::string> columns;
    for (const format::FileColumn& column : old->columns()) columns.push_back(column.name);
    uint64_t bytes = 0;
    for (const auto& entry : entries) bytes += format::ExcerptBytesToFetch(entry, columns.size());
    if (bytes > kSuccessorFooterBytesMax) return {};
    LACUNA_ASSIGN(const auto successors, source_->Footers(name.table, entries, columns));
    for (const format::FooterPtr& footer : successors) {
      for (const uint32_t index : ChunksOf(*footer)) {
        unmatched.erase(footer->chunk(index).sha256.Prefix());
      }
    }
  }
  std::erase_if(
      dead, [&](uint32_t index) { return !unmatched.contains(old->chunk(index).sha256.Prefix()); });
  file->Retire(dead);
  return {};
}

}  // namespace lacuna::mirror
