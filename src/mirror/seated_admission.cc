#include "mirror/seated_admission.h"

#include <utility>

#include "mirror/open_fill.h"

namespace lacuna::mirror {
namespace {

uint64_t BytesOf(std::span<const format::FileChunks> needed) {
  uint64_t bytes = 0;
  for (const format::FileChunks& file : needed) {
    for (const uint32_t index : file.chunks) bytes += file.footer->chunk_range(index).length;
  }
  return bytes;
}

class SeatedAdmission final : public Admission {
 public:
  SeatedAdmission(Parts& parts, std::vector<format::FileChunks> needed, const std::stop_token& stop,
                  Tenant tenant)
      : parts_(parts),
        needed_(std::move(needed)),
        tenant_(tenant),
        seat_(parts.tenancy, tenant, BytesOf(needed_), [this] { return OpenAgain(); }, stop) {}
  SeatedAdmission(const SeatedAdmission&) = delete;
  SeatedAdmission& operator=(const SeatedAdmission&) = delete;
  ~SeatedAdmission() override {
    if (auto fill = seat_.Peek()) LeaveFill(parts_, std::move(fill));
  }

  Status Open() {
    LACUNA_ASSIGN(const auto fill, seat_.Take());
    coverage_ = fill->coverage();
    opened_ = true;
    return {};
  }

  std::vector<format::FileChunks> Wanted() const override {
    const auto fill = seat_.Peek();
    return fill ? fill->Wanted() : std::vector<format::FileChunks>();
  }

  bool Has(std::string_view table, const format::Footer& footer, uint32_t index) const override {
    const auto fill = seat_.Peek();
    return fill && fill->Has(table, footer, index);
  }

  std::optional<Location> Borrowed(std::string_view table, const format::Footer& footer,
                                   uint32_t index) const override {
    const auto fill = seat_.Peek();
    return fill ? fill->Borrowed(table, footer, index) : std::nullopt;
  }

  std::optional<Location> InSegment(std::string_view table,
                                    const format::Footer& footer) const override {
    const auto fill = seat_.Peek();
    return fill ? fill->InSegment(table, footer) : std::nullopt;
  }

  const Coverage& coverage() const override { return coverage_; }

  uint64_t reopenings() const override { return reopenings_; }

  // Transfers call this, and must not wait. The read that misses the chunk has it fetched again.
  Status Write(const format::VerifiedChunk& chunk) override {
    if (const auto fill = seat_.Peek()) {
      Status written = fill->Write(chunk);
      if (written.ok() || written.error().reason != Reason::kOverBudget) return written;
      seat_.GiveUp();
    }
    return tenant_.purpose == Purpose::kQuery ? Status() : GaveWay();
  }

  Status Read(std::string_view table, const format::Footer& footer, uint32_t index,
              std::span<char> buffer) override {
    LACUNA_ASSIGN(const auto fill, seat_.Take());
    return fill->Read(table, footer, index, buffer);
  }

  Status DropDamaged() override {
    LACUNA_ASSIGN(const auto fill, seat_.Take());
    return fill->DropDamaged();
  }

  Status Commit() override {
    LACUNA_ASSIGN(const auto fill, seat_.Take());
    return fill->Commit();
  }

 private:
  static Error GaveWay() {
    return Fail(Code::kNoSpace, Reason::kOverBudget, "a query needed the room of this fetch");
  }

  Result<std::unique_ptr<Admission>> OpenAgain() {
    if (opened_ && tenant_.purpose != Purpose::kQuery) return GaveWay();
    if (opened_) ++reopenings_;
    Tenant tenant = tenant_;
    tenant.evicts_late = tenant.evicts_late && !opened_;  // Or it might lose its room for ever.
    const auto open = [&] { return OpenFill(parts_, needed_, tenant); };
    auto fill = parts_.recorder.Healing(open);
    // Errands have the claims of queries that have ended.
    const bool no_room = !fill.ok() && fill.error().code == Code::kNoSpace;
    return no_room && parts_.errands.Finish() ? parts_.recorder.Healing(open) : std::move(fill);
  }

  Parts& parts_;
  const std::vector<format::FileChunks> needed_;
  const Tenant tenant_;
  Coverage coverage_;
  bool opened_ = false;
  std::atomic<uint64_t> reopenings_ = 0;
  mutable Tenancy::Seat seat_;
};

}  // namespace

Result<std::unique_ptr<Admission>> SeatAdmission(Parts& parts,
                                                 std::vector<format::FileChunks> needed,
                                                 const std::stop_token& stop, Tenant tenant) {
  auto admission = std::make_unique<SeatedAdmission>(parts, std::move(needed), stop, tenant);
  LACUNA_TRY(admission->Open());
  return admission;
}

}  // namespace lacuna::mirror
