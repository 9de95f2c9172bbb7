// Publishing, expiry and sweeps, on all of a lone origin that touches the disk.
#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "format/format_testing.h"
#include "format/tree/tree.h"
#include "origin/core.h"
#include "origin/upkeep/sweep.h"
#include "sim/workloads_testing.h"

namespace lacuna::sim {
namespace {

using origin::BlobId;
using origin::BlobKind;
using origin::Core;

constexpr const char* kFolder = "/origin/data";
constexpr const char* kTable = "ticks";
constexpr uint64_t kFiles = 4;
constexpr uint64_t kVersionsMax = 64;
constexpr uint64_t kVersionsKept = 2;

// Each version replaces the last one's file with another of a few, so a file that a sweep may
// free is soon published again.
struct Source {
  Source() {
    format::TestTable table(kTable);
    versions.emplace_back();
    for (uint64_t number = 1; number <= kVersionsMax; ++number) {
      const format::TestFile file =
          format::MakeTestFile({.rows_per_row_group = 300, .seed = number % kFiles});
      std::vector<std::string> removed;
      if (number > 1) removed.push_back(std::format("f{}.parquet", number - 2));
      const format::Root root = table.Commit({&file, 1}, removed);
      Version& version = versions.emplace_back(root.token());
      const auto add = [&](BlobId blob, const std::string& bytes) {
        version.blobs.push_back(blob);
        contents[blob] = bytes;
      };
      add({BlobKind::kFile, file.footer->id()}, file.bytes);
      add({BlobKind::kPage, version.token.root}, root.Encode());
      const auto add_page = [&](const Digest& id) {
        add({BlobKind::kPage, id}, table.pages.pages.at(id)->bytes());
        return true;
      };
      LACUNA_CHECK(format::WalkBlobs(root.tree, table.pages, add_page, [](const auto&) {}).ok());
    }
  }

  struct Version {
    format::Token token;
    std::vector<BlobId> blobs;
  };
  std::vector<Version> versions;  // by number
  std::map<BlobId, std::string> contents;
};

const Source& TheSource() {
  static const Source kSource;
  return kSource;
}

// The blobs that have names. Fails unless each has its right bytes.
Result<std::set<BlobId>> ReadRawBlobs(FileSystem& disk) {
  std::set<BlobId> blobs;
  const Path folder = Path(kFolder) / "blobs" / kTable;
  const Result<std::vector<std::string>> names = disk.List(folder);
  if (!names.ok()) return blobs;
  for (const std::string& name : *names) {
    const BlobId blob{name.ends_with(".file") ? BlobKind::kFile : BlobKind::kPage,
                      Digest::FromHex(name.substr(0, 2 * Digest::kSize)).value_or(Digest())};
    LACUNA_ASSIGN(const std::string bytes, disk.ReadFile(folder / name));
    if (bytes != TheSource().contents.at(blob)) {
      return Fail(Code::kCorrupt, Reason::Named("name_without_bytes"), "blob {} has wrong bytes",
                  name);
    }
    blobs.insert(blob);
  }
  return blobs;
}

Result<std::unique_ptr<Core>> OpenCore(FileSystem& disk) {
  origin::Options options;
  options.data = kFolder;
  options.advertise = "origin:1";
  return Core::Open(disk, options);
}

Result<origin::TableState> ReadState(Core& core) {
  LACUNA_ASSIGN(const origin::Catalog::Snapshot snapshot, core.catalog().Read(kTable));
  return snapshot.state;
}

class OriginWorkload final : public Workload {
 public:
  Step Advance(FileSystem& disk, Random& random) override {
    during_ = after_;
    if (!core_) return {"open", Open(disk)};
    const uint64_t choice = random.Below(100);
    if (choice < 65) return {"publish", Publish()};
    if (choice < 80) return {"expiry", Expire()};
    if (choice < 95) return {"sweep", Sweep()};
    core_.reset();
    return {"close", {}};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    LACUNA_ASSIGN(const std::set<BlobId> blobs, ReadRawBlobs(disk));
    LACUNA_ASSIGN(const auto core, OpenCore(disk));
    LACUNA_ASSIGN(const origin::TableState state, ReadState(*core));
    if (disk.Stat(Path(kFolder) / "catalog.db.damaged").ok() ||
        disk.Stat(Path(kFolder) / "ledger.db.damaged").ok()) {
      return Fail(Code::kCorrupt, Reason::Named("database_damaged"), "a cut damaged a database");
    }
    const uint64_t told = moment == Moment::kAfterStep ? after_ : during_;
    if (state.head < told) {
      return Fail(Code::kCorrupt, Reason::Named("confirmed_lost"),
                  "the head is {} after {} was given out", state.head, told);
    }
    for (uint64_t number = 1; number <= state.head; ++number) {
      const auto is_there = [&](const BlobId& blob) { return blobs.contains(blob); };
      if (state.retention.Expired(number)) continue;
      if (std::ranges::all_of(TheSource().versions[number].blobs, is_there)) continue;
      return Fail(Code::kCorrupt, Reason::Named("blob_lost"),
                  "version {} is kept, and lacks a blob", number);
    }
    return {};
  }

  void Die(Moment moment) override {
    core_.reset();
    if (moment == Moment::kDuringStep) after_ = during_;
  }

 private:
  Status Open(FileSystem& disk) {
    LACUNA_ASSIGN(core_, OpenCore(disk));
    // Hosts may be told of this head at once, and then it is in their floors.
    LACUNA_ASSIGN(const origin::TableState state, ReadState(*core_));
    after_ = std::max(after_, state.head);
    return {};
  }

  Status Put(const BlobId& blob, const std::string& stage) {
    const std::string& bytes = TheSource().contents.at(blob);
    // One at a time, since a batch is written by several threads and would not replay.
    if (blob.kind == BlobKind::kPage) return core_->PutPages(kTable, stage, {bytes});
    LACUNA_ASSIGN(const auto upload, core_->store().BeginUpload(bytes.size()));
    LACUNA_TRY(upload->Append(bytes.substr(0, bytes.size() / 2)));
    LACUNA_TRY(upload->Append(bytes.substr(bytes.size() / 2)));
    return core_->PutFile(kTable, stage, blob.digest, *upload);
  }

  // After a failure it comes again with the same id, as a publisher does.
  Status Publish() {
    const uint64_t number = after_ + 1;
    const Source::Version& version = TheSource().versions.at(number);
    const std::string stage = std::to_string(number);
    LACUNA_ASSIGN(const std::vector<bool> held, core_->Claim(kTable, stage, version.blobs));
    for (size_t i = 0; i < held.size(); ++i) {
      if (held[i]) continue;
      LACUNA_TRY(Put(version.blobs[i], stage));
    }
    LACUNA_TRY(core_->committer().Commit({version.token, stage}, "publisher", stage));
    after_ = number;
    return {};
  }

  Status Expire() {
    if (after_ == 0) return {};
    return core_->curator().Expire(kTable, {.keep_last = kVersionsKept}).status();
  }

  Status Sweep() {
    LACUNA_TRY(core_->catalog().Refresh());
    LACUNA_ASSIGN(const origin::Inventory inventory, origin::TakeInventory(*core_, kTable));
    return origin::Sweep(*core_, kTable, inventory).status();
  }

  std::unique_ptr<Core> core_;
  uint64_t during_ = 0;  // the newest head that anyone has been told of
  uint64_t after_ = 0;
};

}  // namespace

std::unique_ptr<Workload> MakeOriginWorkload() { return std::make_unique<OriginWorkload>(); }

}  // namespace lacuna::sim
