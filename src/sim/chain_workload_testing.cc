// A file passed along three origins as it arrives. They share a disk, so all lose power at once.
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "format/format_testing.h"
#include "origin/core.h"
#include "origin/store/arrivals.h"
#include "sim/workloads_testing.h"

namespace lacuna::sim {
namespace {

using origin::Core;

constexpr size_t kLinks = 3;
constexpr size_t kPieces = 3;
constexpr const char* kStage = "stage";

const format::TestFile& TheFile() {
  static const format::TestFile kFile = format::MakeTestFile({.rows_per_row_group = 300});
  return kFile;
}

Path FolderOf(size_t link) { return std::format("/origin{}", link); }

Result<std::unique_ptr<Core>> OpenCore(FileSystem& disk, size_t link) {
  origin::Options options;
  options.data = FolderOf(link);
  options.advertise = "origin:1";
  return Core::Open(disk, options);
}

class ChainWorkload final : public Workload {
 public:
  Step Advance(FileSystem& disk, Random& random) override {
    promised_before_ = promised_.size();
    if (!cores_.back()) return {"open", Open(disk)};
    // Each in a table of its own, so that no earlier copy can pass for it.
    const std::string table = std::format("t{}", ++tables_);
    const uint64_t choice = random.Below(100);
    const size_t link = random.Below(kLinks);
    if (choice < 50) return {"chain", Pass(table, random, kLinks, kLinks)};
    if (choice < 75) return {"chain that loses a link", Pass(table, random, link, kLinks)};
    return {"chain with damage", Pass(table, random, kLinks, link)};
  }

  Status Check(FileSystem& disk, Moment moment) const override {
    const auto path = [](size_t link, const std::string& table) {
      return FolderOf(link) / "blobs" / table / (TheFile().footer->id().Hex() + ".file");
    };
    for (size_t link = 0; link < kLinks; ++link) {
      for (uint64_t table = 1; table <= tables_; ++table) {
        const auto bytes = disk.ReadFile(path(link, std::format("t{}", table)));
        if (!bytes.ok() || *bytes == TheFile().bytes) continue;
        return Fail(Code::kCorrupt, Reason::Named("name_without_bytes"),
                    "origin {} has wrong bytes in t{}", link, table);
      }
    }
    const size_t told = moment == Moment::kAfterStep ? promised_.size() : promised_before_;
    for (const auto& [link, table] : std::span(promised_).first(told)) {
      if (disk.Stat(path(link, table)).ok()) continue;
      return Fail(Code::kCorrupt, Reason::Named("blob_lost"),
                  "origin {} confirmed its copy in {}, and lacks it", link, table);
    }
    return {};
  }

  void Die(Moment moment) override {
    cores_ = {};
    if (moment == Moment::kDuringStep) promised_.resize(promised_before_);
  }

 private:
  struct Receiver {
    std::unique_ptr<origin::BlobStore::Upload> upload;
    origin::Arrival arrival;
  };

  Status Open(FileSystem& disk) {
    cores_ = {};
    for (size_t link = 0; link < kLinks; ++link) {
      LACUNA_ASSIGN(cores_.at(link), OpenCore(disk, link));
    }
    return {};
  }

  // Appends all that the link before has written, or the next piece of the file at the first.
  static Status Advance(std::array<Receiver, kLinks>& links, size_t link, bool damages) {
    const std::string& whole = TheFile().bytes;
    origin::BlobStore::Upload& upload = *links.at(link).upload;
    const uint64_t offset = upload.written_bytes();
    std::string piece = whole.substr(offset, (whole.size() / kPieces) + 1);
    if (link > 0) {
      const origin::Arrival::Progress source = links.at(link - 1).arrival.progress();
      LACUNA_ASSIGN(piece, source.file->ReadString(offset, source.written_bytes - offset));
    }
    if (damages && offset == 0) piece.back() = static_cast<char>(~piece.back());
    LACUNA_TRY(upload.Append(piece));
    links.at(link).arrival.Show(upload);
    return {};
  }

  // The origin at `lost` gives up once it has every byte, and the one at `damaged` gets a bad one.
  Status Pass(const std::string& table, Random& random, size_t lost, size_t damaged) {
    std::array<Receiver, kLinks> links;
    for (size_t link = 0; link < kLinks; ++link) {
      LACUNA_ASSIGN(links.at(link).upload,
                    cores_.at(link)->store().BeginUpload(TheFile().bytes.size()));
    }
    for (size_t step = 0; step < kPieces * kLinks; ++step) {
      LACUNA_TRY(Advance(links, step % kLinks, step % kLinks == damaged));
    }
    // Any of them may be the first to finish, while the bytes of its source are not yet durable.
    const size_t first = random.Below(kLinks);
    for (size_t step = 0; step < kLinks; ++step) {
      const size_t link = (first + step) % kLinks;
      if (link == lost) continue;
      const Status put =
          cores_.at(link)->PutFile(table, kStage, TheFile().footer->id(), *links.at(link).upload);
      if (!put.ok() && link >= damaged && put.error().code == Code::kCorrupt) continue;
      LACUNA_TRY(put);
      promised_.emplace_back(link, table);
    }
    return {};
  }

  std::array<std::unique_ptr<Core>, kLinks> cores_;
  uint64_t tables_ = 0;
  std::vector<std::pair<size_t, std::string>> promised_;  // By which origin, and in which table.
  size_t promised_before_ = 0;                            // Before the last step.
};

}  // namespace

std::unique_ptr<Workload> MakeChainWorkload() { return std::make_unique<ChainWorkload>(); }

}  // namespace lacuna::sim
