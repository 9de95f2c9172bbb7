// Channels whose writes share versions on a lone origin, beside expiry and sweeps. A batch's pages
// are written by several threads, so a seed gives a similar run and not the same one.
#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "format/format_testing.h"
#include "format/live.h"
#include "format/tree/tree.h"
#include "net/net_testing.h"
#include "origin/commit/batcher.h"
#include "origin/upkeep/sweep.h"
#include "publish/command/append.h"
#include "sim/workloads_testing.h"

namespace lacuna::sim {
namespace {

using origin::BlobKind;
using origin::Core;

constexpr const char* kTable = "ticks";
constexpr size_t kChannels = 3;
constexpr uint64_t kVersionsKept = 2;

// For each channel, how many files it has written.
using Offsets = std::array<int64_t, kChannels>;

std::string NameOf(size_t channel) { return std::format("c{}", channel); }
std::string StampAt(int64_t offset) { return offset == 0 ? "" : std::format("{:016x}", offset); }

format::TestFile FileAt(size_t channel, int64_t offset) {
  return format::MakeTestFile(
      {.row_groups = 1, .rows_per_row_group = 4, .first_row = offset, .seed = channel + 1});
}

// It is the same each time, as a writer's is until it has been confirmed.
publish::ChannelStep StepTo(size_t channel, int64_t offset, const format::Root& head) {
  std::vector<format::FileFacts::Column> columns;
  columns.reserve(head.columns.size());
  for (const format::Column& column : head.columns) columns.push_back({column.name, column.type});
  const publish::StagedFile file{
      format::DescribeFile("batch", *FileAt(channel, offset).footer, head.columns, 0),
      publish::SchemaPool().Intern(std::move(columns))};
  return {NameOf(channel), StampAt(offset - 1), {StampAt(offset), offset}, {file}};
}

Result<std::unique_ptr<Core>> OpenCore(FileSystem& disk) {
  origin::Options options;
  options.data = "/origin/data";
  options.advertise = "origin:1";
  return Core::Open(disk, options);
}

// An empty root, if there is no table yet.
Result<format::Root> ReadHead(Core& core) {
  LACUNA_ASSIGN(const auto read, core.catalog().Read(kTable));
  if (read.state.head == 0) return format::Root();
  LACUNA_ASSIGN(const auto bytes,
                core.store().ReadMetadata(kTable, {BlobKind::kPage, read.state.root}));
  return format::Root::Parse(bytes);
}

Status CheckChannel(Core& core, size_t channel, int64_t offset,
                    std::span<const format::FileEntry> files) {
  int64_t count = 0;
  for (const format::FileEntry& entry : files) {
    if (entry.name.find(std::format("-{}-", NameOf(channel))) == std::string::npos) continue;
    LACUNA_ASSIGN(const auto open, core.store().OpenBlob(kTable, {BlobKind::kFile, entry.id}));
    LACUNA_ASSIGN(const std::string bytes, open->file->ReadString(0, open->size));
    if (bytes == FileAt(channel, ++count).bytes) continue;
    return Fail(Code::kCorrupt, Reason::Named("wrong_batch"), "{} is not batch {}", entry.name,
                count);
  }
  if (count == offset) return {};
  return Fail(Code::kCorrupt, Reason::Named("commit_torn"), "{} has offset {} and {} batches",
              NameOf(channel), offset, count);
}

class ChannelWorkload final : public Workload {
 public:
  Step Advance(FileSystem& disk, Random& random) override {
    during_ = after_;
    if (!core_) return {"open", Open(disk)};
    if (first_.number == 0) return {"create", Create()};
    const uint64_t choice = random.Below(100);
    if (choice < 60) return {"shared commit", Write(random)};
    if (choice < 80)
      return {"expiry", core_->retention().Expire(kTable, {.keep_last = kVersionsKept}).status()};
    return {"sweep", Sweep()};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    LACUNA_ASSIGN(const auto core, OpenCore(disk));
    LACUNA_ASSIGN(const format::Root head, ReadHead(*core));
    origin::PageCache cache(core->fetcher());
    origin::PageCache::View pages(cache, kTable);
    LACUNA_ASSIGN(const auto files, format::ListFiles(head.tree, pages));
    for (size_t channel = 0; channel < kChannels; ++channel) {
      const int64_t offset = publish::FindChannel(head, NameOf(channel)).offset.value_or(0);
      const int64_t told = (moment == Moment::kAfterStep ? after_ : during_).at(channel);
      if (offset < told) {
        return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"),
                    "{} has offset {} after {} was confirmed", NameOf(channel), offset, told);
      }
      LACUNA_TRY(CheckChannel(*core, channel, offset, files));
    }
    return {};
  }

  void Die(Moment moment) override {
    core_.reset();
    first_ = {};
    if (moment == Moment::kDuringStep) after_ = during_;
  }

 private:
  Status Open(FileSystem& disk) {
    LACUNA_ASSIGN(core_, OpenCore(disk));
    inventory_ = std::make_unique<origin::Inventory>(*core_, kTable);
    return {};
  }

  Status Put(const format::TestFile& file, const std::string& stage) {
    LACUNA_ASSIGN(const auto upload, core_->store().BeginUpload(file.bytes.size()));
    LACUNA_TRY(upload->Append(file.bytes));
    return core_->PutFile(kTable, stage, file.footer->id(), *upload);
  }

  // It does nothing if the table exists.
  Status Create() {
    format::TestTable table(kTable);
    format::Root root = table.Append(FileAt(0, 0));
    format::MakeLiveUnlessSaid(root);
    LACUNA_ASSIGN(const auto read, core_->catalog().Read(kTable));
    if (read.state.head == 0) {
      std::vector<std::string> pages = {root.Encode()};
      for (const auto& [id, page] : table.pages.pages) pages.push_back(page->bytes());
      LACUNA_TRY(Put(FileAt(0, 0), "first"));
      LACUNA_TRY(core_->PutPages(kTable, "first", pages));
      LACUNA_TRY(core_->committer().CommitJointly({{{root.token(), "first"}}, "first"}, "writer"));
    }
    first_ = std::move(root);
    return {};
  }

  Status Write(Random& random) {
    std::array<origin::Rider, kChannels> riders;
    std::vector<origin::Rider*> batch;
    for (size_t channel = 0; channel < kChannels; ++channel) {
      if (random.Percent(30)) continue;
      const int64_t offset = after_.at(channel) + 1;
      const std::string stage = std::to_string(random.Below(UINT64_MAX));
      LACUNA_TRY(Put(FileAt(channel, offset), stage));
      std::string change = publish::AsSharedAppend(StepTo(channel, offset, first_), first_);
      riders.at(channel).append = {first_.token(), stage, stage, std::move(change), true};
      batch.push_back(&riders.at(channel));
    }
    origin::Batcher(*core_, drafter_).Commit(kTable, batch, [] {});
    Status status;
    for (const origin::Rider* rider : batch) {
      if (rider->outcome) ++after_.at(rider - riders.data());
      if (status) status = rider->outcome.status();
    }
    return status;
  }

  Status Sweep() {
    LACUNA_TRY(core_->catalog().Refresh());
    LACUNA_TRY(inventory_->Follow());
    LACUNA_TRY(origin::Sweep(*core_, *inventory_));
    return core_->leases().Flush();
  }

  const net::AppendDrafter drafter_ =
      publish::MakeAppendDrafter(net::TestAuthority().Issue(net::Role::kOrigin, "origin"));
  std::unique_ptr<Core> core_;
  std::unique_ptr<origin::Inventory> inventory_;
  format::Root first_;  // Once this process has made sure of it.
  Offsets during_{};    // What writers have been told.
  Offsets after_{};
};

}  // namespace

std::unique_ptr<Workload> MakeChannelWorkload() { return std::make_unique<ChannelWorkload>(); }

}  // namespace lacuna::sim
