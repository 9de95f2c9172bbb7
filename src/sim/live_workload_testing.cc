// A live table on a lone origin: merges ride in batches with appends, versions expire, and sweeps
// free the merges' inputs. A batch's pages are written by several threads, so a seed gives a
// similar run and not the same one.
#include "sim/live_workload_testing.h"

#include <string>
#include <vector>

#include "format/file_check.h"
#include "format/format_testing.h"
#include "format/live.h"
#include "format/parts.h"
#include "format/tree/live_merge.h"
#include "format/tree/live_plan.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "origin/commit/batcher.h"
#include "origin/upkeep/sweep.h"

namespace lacuna::sim {
namespace {

using format::FileEntry;
using format::Root;
using format::TestFile;
using origin::BlobKind;
using origin::Core;

constexpr const char* kTable = "ticks";

// Each commit brings one row.
TestFile FileAt(uint64_t row) {
  return format::MakeTestFile(
      {.row_groups = 1, .rows_per_row_group = 1, .first_row = static_cast<int64_t>(row)});
}

// Any change but a merge appends the file that comes next.
Result<net::AppendDraft> Draft(std::string_view change, const std::string& /*publisher*/,
                               const Root& head, net::AppendSource& source) {
  Root root = head;
  root.parent = head.token().root;
  ++root.number;
  if (const Result<format::LiveMerge> merge = format::LiveMerge::Parse(change)) {
    LACUNA_ASSIGN(auto pages, ApplyLiveMerge(*merge, head, source, root));
    return net::AppendDraft{std::move(root), std::move(pages), {}, merge->output.sealed_ids()};
  }
  root.operation = "append";
  root.files_added = 1;
  const uint64_t row = head.tree.summary.rows;
  const FileEntry entry =
      DescribeFile(std::format("f{}.parquet", row), *FileAt(row).footer, head.columns, root.number);
  LACUNA_ASSIGN(auto edited, EditTree(head.tree, head.columns, {.append = {entry}}, source));
  root.tree = std::move(edited.tree);
  return net::AppendDraft{std::move(root), std::move(edited.pages)};
}

Result<std::unique_ptr<Core>> OpenCore(FileSystem& disk) {
  origin::Options options;
  options.data = "/origin/data";
  options.advertise = "origin:1";
  return Core::Open(disk, options);
}

Result<Root> ReadRoot(Core& core, const Digest& id) {
  LACUNA_ASSIGN(const auto bytes, core.store().ReadMetadata(kTable, {BlobKind::kPage, id}));
  return Root::Parse(bytes);
}

// An empty root, if there is no table yet.
Result<Root> ReadHead(Core& core) {
  LACUNA_ASSIGN(const auto read, core.catalog().Read(kTable));
  return read.state.head == 0 ? Root() : ReadRoot(core, read.state.root);
}

Result<std::vector<FileEntry>> ListFiles(Core& core, const Root& root) {
  origin::PageCache cache(core.fetcher());
  origin::PageCache::View pages(cache, kTable);
  return format::ListFiles(root.tree, pages);
}

// Its files must be on the disk, and have each row once, in order.
Status CheckVersion(Core& core, const Digest& id) {
  LACUNA_ASSIGN(const Root root, ReadRoot(core, id));
  LACUNA_ASSIGN(const std::vector<FileEntry> files, ListFiles(core, root));
  format::Int128 row = 0;
  for (const FileEntry& file : files) {
    LACUNA_ASSIGN(const auto open, core.store().OpenBlob(kTable, {BlobKind::kFile, file.id}));
    LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*open->file));
    LACUNA_ASSIGN(const format::FooterPtr footer, format::CheckFile(bytes, file.id));
    for (const format::Bounds& bounds : footer->bounds(0)) {
      if (bounds.min == format::Value(row++)) continue;
      return Fail(Code::kCorrupt, Reason::Named("wrong_batch"), "{} of version {} is out of order",
                  file.name, root.number);
    }
  }
  return {};
}

class LiveWorkload final : public Workload {
 public:
  Step Advance(FileSystem& disk, Random& random) override {
    during_ = after_;
    if (!core_) return {"open", Open(disk)};
    const Result<Root> head = ReadHead(*core_);
    if (!head) return {"read", head.status()};
    if (head->number == 0) return {"create", Create()};
    const uint64_t choice = random.Below(100);
    if (choice < 30) return {"append", Commit(*head, /*merges=*/false, random)};
    if (choice < 55) return {"merge", Commit(*head, /*merges=*/true, random)};
    if (choice < 60) return {"merge that dies", PrepareMerge(*head, "dead").status()};
    if (choice < 80) return {"expiry", core_->retention().ExpireLive(*head, {{}, 1})};
    return {"sweep", Sweep()};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    LACUNA_ASSIGN(const auto core, OpenCore(disk));
    LACUNA_ASSIGN(const Root head, ReadHead(*core));
    const uint64_t told = moment == Moment::kAfterStep ? after_ : during_;
    if (head.number < told) {
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"),
                  "the head is {} after {} was given out", head.number, told);
    }
    std::vector<Digest> roots;
    LACUNA_TRY(core->ledger().Of(kTable).ForEachUnexpired(
        [&](const origin::Record& record) { roots.push_back(record.root); }));
    for (const Digest& root : roots) LACUNA_TRY(CheckVersion(*core, root));
    return {};
  }

  void Die(Moment moment) override {
    core_.reset();
    if (moment == Moment::kDuringStep) after_ = during_;
  }

 private:
  Status Open(FileSystem& disk) {
    LACUNA_ASSIGN(core_, OpenCore(disk));
    inventory_ = std::make_unique<origin::Inventory>(*core_, kTable);
    return {};
  }

  Status Put(const TestFile& file, const std::string& stage) {
    LACUNA_ASSIGN(const auto upload, core_->store().BeginUpload(file.bytes.size()));
    LACUNA_TRY(upload->Append(file.bytes));
    return core_->PutFile(kTable, stage, file.footer->id(), *upload);
  }

  Status Create() {
    format::TestTable table(kTable);
    Root root = table.Append(FileAt(0));
    MakeLiveUnlessSaid(root);
    std::vector<std::string> pages = {root.Encode()};
    for (const auto& [id, page] : table.pages.pages) pages.push_back(page->bytes());
    LACUNA_TRY(Put(FileAt(0), "first"));
    LACUNA_TRY(core_->PutPages(kTable, "first", pages));
    return core_->committer()
        .CommitJointly({{{root.token(), "first"}}, "first"}, "writer")
        .status();
  }

  // Uploads the merge of the files that have had none. Empty if they are too few.
  Result<std::optional<net::AppendRequest>> PrepareMerge(const Root& head,
                                                         const std::string& stage) {
    LACUNA_ASSIGN(std::vector<FileEntry> inputs, ListFiles(*core_, head));
    std::erase_if(inputs, [](const FileEntry& file) { return format::IsMergedName(file.name); });
    if (inputs.size() < 2) return std::nullopt;
    std::vector<TestFile> files;
    for (uint64_t row = head.tree.summary.rows - inputs.size(); files.size() < inputs.size(); ++row)
      files.push_back(FileAt(row));
    const TestFile merged = MergeTestFiles(files);
    LACUNA_TRY(Put(merged, stage));
    const FileEntry output = DescribeFile(LiveMergeName(inputs, format::MergeLevel::kFirst),
                                          *merged.footer, head.columns, inputs.back().written_at);
    return net::AppendRequest{head.token(), stage, stage,
                              format::LiveMerge::Of(head, inputs, output).Encode()};
  }

  Status Commit(const Root& head, bool merges, Random& random) {
    const std::string stage = std::to_string(random.Below(UINT64_MAX));
    LACUNA_TRY(Put(FileAt(head.tree.summary.rows), stage));
    origin::Rider append{net::AppendRequest{head.token(), stage, stage}};
    origin::Rider merge;
    if (merges) {
      LACUNA_ASSIGN(merge.append, PrepareMerge(head, "m" + stage));
    }
    origin::Batcher(*core_, drafter_).Commit(kTable, std::array{&append, &merge}, [] {});
    for (const origin::Rider* rider : {&append, &merge}) {
      LACUNA_TRY(rider->outcome);
      after_ = std::max(after_, rider->outcome->version.token.number);
    }
    return {};
  }

  Status Sweep() {
    LACUNA_TRY(inventory_->Follow());
    LACUNA_TRY(origin::Sweep(*core_, *inventory_));
    return core_->leases().Flush();
  }

  const net::AppendDrafter drafter_{Draft};
  std::unique_ptr<Core> core_;
  std::unique_ptr<origin::Inventory> inventory_;
  uint64_t during_ = 0;  // The newest head that anyone has been told of.
  uint64_t after_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeLiveWorkload() { return std::make_unique<LiveWorkload>(); }

}  // namespace lacuna::sim
