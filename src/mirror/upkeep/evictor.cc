#include "mirror/upkeep/evictor.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>
#include <utility>

#include "mirror/carry.h"

namespace lacuna::mirror {
namespace {

// The memory of the files that one transaction evicts from.
constexpr size_t kBatchMemoryBytesMax = size_t{32} << 20U;

// Keeps the plan a max-heap of the fewest coldest victims that add up to `bytes`.
void Offer(const EvictionPlan::Victim& victim, uint64_t bytes, EvictionPlan& plan) {
  plan.victims.push_back(victim);
  std::ranges::push_heap(plan.victims);
  plan.bytes += victim.bytes;
  while (!plan.victims.empty() && plan.bytes - plan.victims.front().bytes >= bytes) {
    plan.bytes -= plan.victims.front().bytes;
    std::ranges::pop_heap(plan.victims);
    plan.victims.pop_back();
  }
}

bool IsPinnedColumn(const PinSet& pins, const FileName& file, const std::string& column) {
  return std::ranges::any_of(std::views::values(pins), [&](const StoredPin& pin) {
    return pin.Keeps(file.id) && pin.KeepsColumn(file.table, column);
  });
}

// About.
uint64_t UnpinnedExcerptBytes(const SparseFile& file, const PinSet& pins) {
  const format::FooterPtr excerpt = file.footer();
  const uint64_t unpinned = std::ranges::count_if(excerpt->columns(), [&](const auto& column) {
    return !IsPinnedColumn(pins, file.name(), column.name);
  });
  return unpinned == 0 ? 0 : excerpt->excerpt_bytes().size() * unpinned / excerpt->columns().size();
}

// The files of a scope, the coldest first, read a few at a time.
class ColdFiles {
 public:
  ColdFiles(Presence& presence, const Evictor::Scope& scope) : presence_(presence), scope_(scope) {}

  // Null at the end. Valid until the next call.
  Result<const ColdFile*> Next() {
    while (next_ < batch_.size() || !ended_) {
      if (next_ == batch_.size()) {
        LACUNA_TRY(scope_.table.empty() ? ReadOn() : ReadTable());
        continue;
      }
      const ColdFile& file = batch_[next_++];
      if (scope_.files != nullptr && !scope_.files->contains(file.name.id)) continue;
      // A file whose heat is saved meanwhile comes again.
      if (given_.insert(file.key).second) return &file;
    }
    return nullptr;
  }

 private:
  Status ReadOn() {
    constexpr size_t kBatchFiles = 64;
    LACUNA_ASSIGN(batch_,
                  presence_.ListColdest(batch_.empty() ? ColdFile() : batch_.back(), kBatchFiles));
    next_ = 0;
    ended_ = batch_.size() < kBatchFiles;
    return {};
  }

  Status ReadTable() {
    std::vector<FileRow> rows;
    if (scope_.files == nullptr) {
      LACUNA_ASSIGN(rows, presence_.ListFiles(scope_.table));
    } else {
      for (const Digest& id : *scope_.files) {
        LACUNA_ASSIGN(std::optional<FileRow> row, presence_.FindFile({scope_.table, id}));
        if (row) Add(*row);
      }
    }
    for (const FileRow& row : rows) Add(row);
    std::ranges::sort(batch_);
    ended_ = true;
    return {};
  }

  void Add(const FileRow& row) {
    batch_.push_back({row.coldest, row.key, row.name, row.footer_size});
  }

  Presence& presence_;
  const Evictor::Scope& scope_;
  std::vector<ColdFile> batch_;
  size_t next_ = 0;
  bool ended_ = false;
  std::unordered_set<int64_t> given_;
};

}  // namespace

// A chunk stays wherever a pin has read it. It may have moved from there to another file, so
// failing that, one other copy stays. If that one has moved since the plan met it, all stay: any
// may be its new place.
Result<bool> Evictor::Stays(const SparseFile& file, const HeldSlot& slot, const PinSet& pins,
                            const EvictionPlan& plan, Keepers& keepers) {
  const auto& [table, id] = file.name();
  const auto any_pin = [&](const auto& test) {
    return std::ranges::any_of(std::views::values(pins), test);
  };
  const Digest hash =
      slot.index == file.footer_slot() ? id : file.footer()->chunk(slot.index).sha256;
  if (!any_pin([&](const StoredPin& pin) { return pin.Keeps(hash); })) return false;
  if (slot.index == file.footer_slot()) return true;
  const Keeper here{
      {slot.rank, static_cast<uint32_t>(plan.files.size() - 1), slot.index, slot.length},
      any_pin([&](const StoredPin& pin) { return pin.Read(hash, file.name().id, slot.index); })};
  const auto [found, is_first] = keepers.by_chunk.try_emplace(FastHash(table, hash.Prefix()), here);
  Keeper& keeper = found->second;
  const Place kept{plan.files[keeper.copy.file], keeper.copy.index};
  if (is_first || kept.file.table != table || (here.read_by_pin && keeper.read_by_pin)) return true;
  LACUNA_ASSIGN(const SparseFilePtr other, ConfirmPlace(files_, kept, hash));
  if (!other || !other->Held(kept.index)) return true;
  if (here.read_by_pin) keepers.relieved.push_back(std::exchange(keeper, here).copy);
  return here.read_by_pin;
}

// The lengths in the result are scaled to add up to the file's allocated bytes.
std::vector<HeldSlot> Evictor::Candidates(SparseFile& file, std::span<const HeldSlot> held,
                                          const std::vector<bool>& pinned, double used_before) {
  uint64_t held_bytes = 0;
  for (const HeldSlot& slot : held) held_bytes += slot.length;
  const double scale =
      static_cast<double>(file.allocated_bytes()) / static_cast<double>(held_bytes);
  std::vector<HeldSlot> candidates;
  Rank warmest = std::numeric_limits<Rank>::min();
  for (size_t i = 0; i < held.size(); ++i) {
    HeldSlot slot = held[i];
    // So that the next evictions need not look at it again.
    if (pinned[i]) file.Warm(slot.index, static_cast<float>(clock_.now()));
    if (pinned[i] && slot.visitor) file.SettleVisitors({&slot.index, 1}, HUGE_VAL);
    if (pinned[i] || slot.in_use || (slot.rank >= 0 && slot.used_at >= used_before)) continue;
    if (slot.visitor && slot.used_at < clock_.visits_began())
      slot.rank = std::min(slot.rank, kVisitorRank);
    warmest = std::max(warmest, slot.rank);
    if (slot.index == file.footer_slot()) {
      // The footer goes last, and only if every chunk can.
      if (candidates.size() < i) continue;
      slot.rank = warmest;
    }
    slot.length = static_cast<uint64_t>(static_cast<double>(slot.length) * scale);
    candidates.push_back(slot);
  }
  return candidates;
}

Result<EvictionPlan> Evictor::Plan(uint64_t bytes, const Scope& scope) {
  LACUNA_TRY(recorder_.Save(files_.Active(), Recorder::Heat::kSave));
  EvictionPlan plan;
  Keepers keepers;
  const std::shared_ptr<const PinSet> pins = pins_.Current();
  for (ColdFiles coldest(presence_, scope);;) {
    LACUNA_ASSIGN(const ColdFile* const next, coldest.Next());
    if (next == nullptr) break;
    const ColdFile& row = *next;
    const bool enough =
        plan.bytes >= bytes && (plan.victims.empty() || plan.victims.front().rank <= row.coldest);
    if (enough || row.coldest >= scope.rank_below) break;
    recorder_.TrimCache();
    LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(row.name, FileSet::Unplaced::kRemove));
    if (!file) continue;
    const auto place = static_cast<uint32_t>(plan.files.size());
    plan.files.push_back(row.name);
    file->SettleUses();
    const std::vector<HeldSlot> held = file->HeldSlots();
    std::vector<bool> pinned;
    for (const HeldSlot& slot : held) {
      LACUNA_ASSIGN(const bool stays, Stays(*file, slot, *pins, plan, keepers));
      pinned.push_back(stays);
    }
    for (const EvictionPlan::Victim& spare : std::exchange(keepers.relieved, {})) {
      if (spare.rank < scope.rank_below) Offer(spare, bytes, plan);
    }
    const std::vector<HeldSlot> candidates = Candidates(*file, held, pinned, scope.used_before);
    if (!candidates.empty() && pinned.back())
      plan.excerpt_bytes += UnpinnedExcerptBytes(*file, *pins);
    for (const HeldSlot& slot : candidates) {
      if (slot.rank >= scope.rank_below) continue;
      Offer({slot.rank, place, slot.index, slot.length}, bytes, plan);
      if (slot.index == file->footer_slot() && file->marked())
        plan.excerpt_bytes += row.footer_size;
    }
  }
  return plan;
}

Result<Rank> Evictor::ColdestResident() {
  constexpr size_t kFilesMax = 8;
  std::optional<Rank> coldest;
  // The row of a file with a visitor does not tell how cold its other chunks are.
  for (const Rank from : {kVisitorRank, kVisitorRank + 1}) {
    LACUNA_ASSIGN(const std::vector<ColdFile> rows,
                  presence_.ListColdest({.coldest = from}, kFilesMax));
    for (const ColdFile& row : rows) {
      if (coldest && row.coldest >= *coldest) break;
      LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(row.name));
      if (!file) continue;
      file->SettleUses();
      for (const HeldSlot& slot : file->HeldSlots()) {
        if (slot.visitor || slot.rank <= kVisitorRank || slot.index == file->footer_slot())
          continue;
        coldest = std::min(coldest.value_or(slot.rank), slot.rank);
      }
    }
  }
  return coldest.value_or(0);
}

Status Evictor::NarrowPinnedFiles(const Scope& scope) {
  const std::shared_ptr<const PinSet> pins = pins_.Current();
  if (pins->empty()) return {};
  for (ColdFiles files(presence_, scope);;) {
    LACUNA_ASSIGN(const ColdFile* const row, files.Next());
    if (row == nullptr) break;
    if (!pins_.Keeps(row->name.id)) continue;
    recorder_.TrimCache();
    LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(row->name, FileSet::Unplaced::kKeep));
    if (file) files_.Narrow(file, std::bind_front(IsPinnedColumn, std::cref(*pins), row->name));
  }
  return recorder_.Save(files_.Active(), Recorder::Heat::kSkip);
}

Status Evictor::Apply(EvictionPlan plan, EvictReport& report, Punch punch) {
  std::ranges::sort(plan.victims, {}, [](const EvictionPlan::Victim& victim) {
    return std::pair(victim.file, victim.index);
  });
  Batch batch;
  size_t memory_bytes = 0;
  for (auto victim = plan.victims.begin(); victim != plan.victims.end();) {
    const uint32_t place = victim->file;
    std::vector<uint32_t> indexes;
    for (; victim != plan.victims.end() && victim->file == place; ++victim) {
      indexes.push_back(victim->index);
    }
    LACUNA_ASSIGN(const SparseFilePtr file, files_.Find(plan.files[place]));
    if (!file) continue;
    // The file may have been dropped and fetched again, for other columns, since the plan.
    std::erase_if(indexes, [&](uint32_t index) { return !file->Held(index); });
    batch[file].evict = std::move(indexes);
    batch[file].spared = plan.spared;
    memory_bytes += file->memory_bytes();
    if (memory_bytes < kBatchMemoryBytesMax) continue;
    LACUNA_TRY(EvictBatch(std::exchange(batch, {}), report, punch));
    memory_bytes = 0;
    recorder_.TrimCache();
  }
  return EvictBatch(batch, report, punch);
}

Status Evictor::EvictBatch(const Batch& batch, EvictReport& report, Punch punch) {
  // The bits go first, durably. A crash before the punch leaves rows that are marked loose.
  LACUNA_TRY(recorder_.Commit(batch));
  std::vector<SparseFilePtr> files;
  for (const auto& [key, item] : batch.items()) {
    files.push_back(item.file);
    const MutexLock lock(mutex_);
    for (const uint32_t index : item.file->Unheld(item.change.evict)) {
      if (index == item.file->footer_slot()) {
        ++report.files_removed;
        continue;
      }
      const uint64_t length = item.file->footer()->chunk_range(index).length;
      report.evicted.Add(length);
      evicted_.Add(length);
    }
  }
  return punch == Punch::kNow ? recorder_.Reclaim(files) : Status();
}

ChunkCount Evictor::evicted() const {
  const MutexLock lock(mutex_);
  return evicted_;
}

}  // namespace lacuna::mirror
