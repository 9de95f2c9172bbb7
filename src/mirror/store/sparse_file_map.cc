// A sparse file's presence map and heat, and how they become a row of the database.
#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "mirror/store/sparse_file.h"

namespace lacuna::mirror {

void SparseFile::RestoreHeat(std::string_view saved) {
  const MutexLock lock(mutex_);
  ByteReader reader(saved);
  for (uint64_t index = 0; !reader.rest().empty();) {
    const uint64_t step = reader.Varint();
    const auto signed_heat = std::bit_cast<float>(reader.U32());
    const float heat = std::abs(signed_heat);
    index += step / 2;
    constexpr float kHeatMax = 1e12;
    if (index > footer_slot_ || std::isnan(heat) || heat > kHeatMax) break;
    Slot& slot = slots_[static_cast<uint32_t>(index)];
    slot.heat = heat;
    slot.visitor = signed_heat < 0;
    slot.dead = step % 2 == 1;
  }
  retired_ = footer_.dead;
}

std::string SparseFile::HeatLocked() const {
  ByteWriter heats;
  uint32_t last = 0;
  for (const auto& [index, slot] : slots_) {
    // The heat of an evicted chunk is kept, so that it counts if the chunk comes back.
    if (slot.heat > 0 || slot.dead) {
      heats.Varint((uint64_t{index - std::exchange(last, index)} * 2) + (slot.dead ? 1 : 0));
      heats.U32(std::bit_cast<uint32_t>(slot.visitor ? -slot.heat : slot.heat));
    }
  }
  return heats.Take();
}

std::string SparseFile::SaveHeat() const {
  const MutexLock lock(mutex_);
  return HeatLocked();
}

void SparseFile::Load(const FileRow& row, std::optional<FileInfo> found) {
  RestoreHeat(row.heat);
  const MutexLock lock(mutex_);
  for (const uint32_t index : row.HeldChunks(footer_slot_)) slots_[index].state = State::kHeld;
  excerpt_stale_ = row_stale_ = row.excerpt != excerpt_->excerpt_bytes();
  if (!excerpt_stale_) recorded_excerpt_ = excerpt_;
  footer_.state = State::kHeld;
  marked_ = row.footer_size != footer_range_.length;
  retired_ = row.retired;
  recorded_bytes_ = allocated_bytes_ = row.allocated_bytes;
  has_row_ = ended_ = true;
  if (!marked_ || HasChunksLocked()) {
    for (const auto& [index, slot] : slots_) {
      if (slot.state != State::kHeld) continue;
      const format::ByteRange range = RangeLocked(index);
      file_->NoteStored(range.offset, range.length);
    }
  }
  if (found && !in_segment()) {
    allocated_bytes_ = found->allocated_bytes;
  } else {
    MeasureLocked();
  }
  // A mark that no held chunk vouches for may not be durable.
  ended_ = !marked_ || HasChunksLocked();
  // A crash left bytes of a fill that never committed, or of an eviction that never punched.
  dirty_holes_ = row.loose || allocated_bytes_ != (ended_ ? recorded_bytes_ : 0);
  row_stale_ = row_stale_ || allocated_bytes_ != recorded_bytes_;
}

FileRow SparseFile::RowLocked() const {
  FileRow row;
  row.key = key_;
  row.name = name_;
  row.file_size = footer_range_.end();
  row.footer_size = footer_range_.length;
  if (marked_) row.footer_size = std::min(excerpt_->excerpt_bytes().size(), row.footer_size - 1);
  row.row_groups = excerpt_->row_group_count();
  row.leaves = excerpt_->leaf_count();
  row.window = file_->window();
  row.allocated_bytes = allocated_bytes_;
  row.loose = dirty_holes_;
  row.retired = retired_;
  row.coldest = std::numeric_limits<Rank>::max();
  row.map.resize((footer_slot() + 7) / 8);
  for (const auto& [index, slot] : slots_) {
    if (!slot.recorded()) {
      row.loose = row.loose || slot.state != State::kHole || slot.claims > 0;
      continue;
    }
    if (index < footer_slot()) {
      row.map[index / 8] = static_cast<char>(row.map[index / 8] | (1 << (index % 8)));
      row.held.Add(RangeLocked(index).length);
    }
    if (index < footer_slot() || row.held.chunks == 0) {
      row.coldest = std::min(row.coldest, RankOf(slot.heat, slot.dead));
      if (slot.visitor) row.coldest = std::min(row.coldest, kVisitorRank);
    }
  }
  row.layout = LayoutOf(*excerpt_);
  row.heat = HeatLocked();
  if (excerpt_stale_) row.excerpt = excerpt_->excerpt_bytes();
  return row;
}

SparseFile::State SparseFile::StateLocked(uint32_t index) const {
  const auto slot = slots_.find(index);
  return slot == slots_.end() ? State::kHole : slot->second.state;
}

void SparseFile::SetLocked(uint32_t index, State state) {
  const State from = StateLocked(index);
  if (from == state) return;
  // A slot is held only by way of a write, a sync and a transaction, in that order.
  const bool in_transaction = from == State::kEntering || from > State::kHeld;
  LACUNA_CHECK(state != State::kWritten || from == State::kHole);
  LACUNA_CHECK(state != State::kSyncing || from == State::kWritten);
  LACUNA_CHECK(state != State::kDurable || from >= State::kSyncing);
  LACUNA_CHECK(state != State::kEntering || from == State::kDurable);
  LACUNA_CHECK(state != State::kHeld || in_transaction);
  // A hole may be punched, and a transaction may yet leave the slot's bit set.
  LACUNA_CHECK(state != State::kHole || !in_transaction);
  const auto unheld = [&](State of) {
    return index < footer_slot() && of != State::kHole && of != State::kHeld ? 1U : 0U;
  };
  unheld_chunks_ += unheld(state) - unheld(from);
  LACUNA_CHECK(unheld_chunks_ <= footer_slot_);
  if (IsHeld(from) && !IsHeld(state)) disk_.claims.NoteLoss(name_.id);
  slots_[index].state = state;
}

void SparseFile::ReplaceLocked(State from, State to) {
  for (const auto& [index, slot] : slots_) {
    if (slot.state == from) SetLocked(index, to);
  }
}

bool SparseFile::Readable(uint32_t index) const {
  const MutexLock lock(mutex_);
  return StateLocked(index) != State::kHole || RangeLocked(index).length == 0;
}

bool SparseFile::Held(uint32_t index) const {
  const MutexLock lock(mutex_);
  return IsHeld(StateLocked(index));
}

std::vector<uint32_t> SparseFile::Holes(std::span<const uint32_t> indexes) const {
  const MutexLock lock(mutex_);
  std::vector<uint32_t> holes;
  std::ranges::copy_if(indexes, std::back_inserter(holes),
                       [&](uint32_t index) LACUNA_REQUIRES(mutex_) {
                         return StateLocked(index) == State::kHole && RangeLocked(index).length > 0;
                       });
  return holes;
}

std::vector<uint32_t> SparseFile::Unheld(std::span<const uint32_t> indexes) const {
  const MutexLock lock(mutex_);
  std::vector<uint32_t> unheld;
  std::ranges::copy_if(indexes, std::back_inserter(unheld),
                       [&](uint32_t index) LACUNA_REQUIRES(mutex_) {
                         return !IsHeld(StateLocked(index)) && RangeLocked(index).length > 0;
                       });
  return unheld;
}

std::vector<HeldSlot> SparseFile::HeldSlots() const {
  const MutexLock lock(mutex_);
  std::vector<HeldSlot> held;
  for (const auto& [index, slot] : slots_) {
    if (slot.state != State::kHeld) continue;
    held.push_back({index, RankOf(slot.heat, slot.dead), RangeLocked(index).length, slot.claims > 0,
                    slot.used_at, slot.visitor});
  }
  return held;
}

std::vector<uint32_t> SparseFile::ReadableChunks() {
  const std::scoped_lock no_writes(layout_mutex_);
  const MutexLock lock(mutex_);
  std::vector<uint32_t> readable;
  for (const auto& [index, slot] : slots_) {
    if (index != footer_slot_ && slot.state != State::kHole) readable.push_back(index);
  }
  return readable;
}

void SparseFile::MoveLocked(uint32_t index, State to, Update& update) {
  const State from = to == State::kEntering ? State::kDurable : State::kHeld;
  if (StateLocked(index) != from) return;
  SetLocked(index, to);
  row_stale_ = true;
  if (index == footer_slot()) return;
  update.places.push_back(
      {excerpt_->chunk(index).sha256.Prefix(), key_, index, to == State::kEntering});
}

void SparseFile::EvictLocked(std::span<const uint32_t> indexes, Update& update) {
  for (const uint32_t index : indexes) {
    if (slots_[index].claims > 0) continue;
    if (index == footer_slot()) {
      const auto chunks = slots_ | std::views::values | std::views::take(slots_.size() - 1);
      if (std::ranges::any_of(chunks, &Slot::recorded)) continue;
      footer_evicted_ = true;
    }
    MoveLocked(index, State::kLeaving, update);
  }
}

Status SparseFile::Stage(const MapChange& change, Update& update) {
  const MutexLock lock(mutex_);
  LACUNA_CHECK(!staged_bytes_);  // The last transaction was finished.
  std::vector<uint32_t> hold = change.hold;
  if (change.hold_footer || !hold.empty()) hold.push_back(footer_slot());
  for (const uint32_t index : hold) {
    if (StateLocked(index) < State::kDurable) {
      return Fail(Code::kMissing, Reason::kFillIncomplete,
                  "part {} of {} has not been written, or was lost; run the query again", index,
                  name_.ToString());
    }
    MoveLocked(index, State::kEntering, update);
  }
  if (!hold.empty()) footer_evicted_ = false;
  for (const uint32_t index : change.release) MoveLocked(index, State::kMoving, update);
  if (change.spared == nullptr || !change.spared->Has(name_.id)) EvictLocked(change.evict, update);

  const bool changed = std::exchange(row_stale_, false);
  const bool used = std::exchange(heat_stale_, false);
  if (footer_.recorded() && (changed || used)) {
    if (changed) MeasureLocked();
    update.files.push_back(RowLocked());
    if (std::exchange(excerpt_stale_, false)) staged_excerpt_ = excerpt_;
    staged_bytes_ = allocated_bytes_;
  } else if (!footer_.recorded() && has_row_) {
    update.removed_files.push_back(key_);
    recorded_excerpt_.reset();
    excerpt_stale_ = true;
    staged_bytes_ = 0;
  }
  staged_name_ = new_name_ && !in_segment() && !(marked_ ? change.hold : hold).empty();
  update.new_names = update.new_names || staged_name_;
  return {};
}

void SparseFile::Finish(bool committed) {
  const MutexLock lock(mutex_);
  const uint32_t unheld_before = unheld_chunks_;
  ReplaceLocked(State::kEntering, committed ? State::kHeld : State::kDurable);
  ReplaceLocked(State::kMoving, State::kLeaving);
  const bool left =
      std::ranges::count(std::views::values(slots_), State::kLeaving, &Slot::state) > 0;
  ReplaceLocked(State::kLeaving, committed ? State::kDurable : State::kHeld);
  if (committed && left) leftovers_since_ = {};
  const std::optional<uint64_t> staged_bytes = std::exchange(staged_bytes_, std::nullopt);
  if (committed && staged_excerpt_) recorded_excerpt_ = staged_excerpt_;
  staged_excerpt_.reset();
  if (std::exchange(staged_name_, false) && committed) new_name_ = false;
  if (footer_.state == State::kHeld) unheld_whole_.reset();
  ChargeMemoryLocked();
  if (!committed) {
    excerpt_stale_ = excerpt_stale_ || staged_bytes.has_value();
    row_stale_ = row_stale_ || staged_bytes.has_value() || unheld_before != unheld_chunks_;
    footer_evicted_ = footer_evicted_ && footer_.state != State::kHeld;
  } else if (staged_bytes) {
    has_row_ = footer_.state == State::kHeld;
    recorded_bytes_ = has_row_ ? *staged_bytes : 0;
    ChargeLocked();
  }
}

void SparseFile::Unrecord() {
  const MutexLock lock(mutex_);
  ReplaceLocked(State::kHeld, State::kDurable);
  leftovers_since_ = Clock::now();
  has_row_ = false;
  recorded_bytes_ = 0;
  recorded_excerpt_.reset();
  excerpt_stale_ = true;
  ChargeLocked();
}

SparseFile::Chores SparseFile::chores() const {
  const MutexLock lock(mutex_);
  const State footer = footer_.state;
  const bool footer_unheld = footer != State::kHole && footer != State::kHeld;
  Chores chores;
  chores.hold_footer = footer_lost_ || (footer_unheld && !footer_evicted_);
  chores.save_row = row_stale_ && has_row_;
  chores.save_excerpt = marked_ && footer == State::kHeld && (excerpt_stale_ || staged_excerpt_);
  chores.save_heat = heat_stale_ && has_row_;
  if (unheld_chunks_ > 0) chores.leftovers_since = leftovers_since_;
  chores.punch = dirty_holes_;
  if (footer_unheld && footer_evicted_) chores.leftovers_since = Deadline();
  return chores;
}

void SparseFile::Use(std::span<const uint32_t> indexes, const HeatClock::Use& use) {
  const MutexLock lock(mutex_);
  // Chunks that are read together have equal heats, so the logarithm is seldom needed.
  std::pair<float, float> last(-1, 0);
  for (const uint32_t index : indexes) {
    Slot& slot = slots_[index];
    float& heat = slot.heat;
    if (std::exchange(slot.only_expected, false)) heat = 0;
    if (heat != last.first) last = {heat, use.After(heat)};
    heat = last.second;
    slot.used_at = static_cast<float>(use.now());
    footer_.heat = std::max(footer_.heat, heat);
  }
  heat_stale_ = true;
}

void SparseFile::Expect(std::span<const uint32_t> indexes, double now) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) {
    Slot& slot = slots_[index];
    slot.used_at = static_cast<float>(now);
    slot.only_expected = slot.only_expected || slot.heat == 0;
    slot.heat = std::max(slot.heat, static_cast<float>(now));
  }
  heat_stale_ = true;
}

void SparseFile::SettleUses() {
  constexpr double kCountMax = 16;  // More would add no heat.
  for (const auto& [indexes, uses] : disk_.claims.TakeUses(name_.table, name_.id)) {
    for (int64_t left = std::lround(std::min(uses.count, kCountMax)); left > 0; --left)
      Use(indexes, HeatClock::Use(uses.last_at, uses.budget_share));
    if (uses.expected_at > uses.last_at) Expect(indexes, uses.expected_at);
    Warm(footer_slot_, static_cast<float>(std::max(uses.last_at, uses.expected_at)));
  }
}

void SparseFile::ChooseVisitors(std::span<const uint32_t> indexes, Rank coldest_resident) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) {
    Slot& slot = slots_[index];
    slot.visitor =
        slot.heat > 0 && !slot.only_expected && RankOf(slot.heat, false) < coldest_resident;
  }
}

void SparseFile::SettleVisitors(std::span<const uint32_t> indexes, double used_before) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) {
    const auto slot = slots_.find(index);
    if (slot == slots_.end() || !slot->second.visitor || slot->second.used_at >= used_before)
      continue;
    slot->second.visitor = false;
    heat_stale_ = true;
  }
}

void SparseFile::ForgetUses(std::span<const uint32_t> indexes) {
  const MutexLock lock(mutex_);
  for (const uint32_t index : indexes) slots_[index].heat = 0;
  heat_stale_ = true;
}

std::vector<std::pair<uint32_t, double>> SparseFile::Uses(double now) const {
  const MutexLock lock(mutex_);
  std::vector<std::pair<uint32_t, double>> uses;
  for (const auto& [index, slot] : slots_) {
    if (index == footer_slot_ || slot.state != State::kHeld || slot.only_expected) continue;
    uses.emplace_back(index, std::exp2(slot.heat - now));
  }
  return uses;
}

void SparseFile::Warm(uint32_t index, float heat) {
  const MutexLock lock(mutex_);
  heat_stale_ = heat_stale_ || heat > slots_[index].heat;
  slots_[index].heat = std::max(slots_[index].heat, heat);
}

float SparseFile::heat(uint32_t index) const {
  const MutexLock lock(mutex_);
  return slots_.contains(index) ? slots_.at(index).heat : 0;
}

void SparseFile::Retire(std::span<const uint32_t> dead) {
  const MutexLock lock(mutex_);
  for (Slot& slot : std::views::values(slots_)) slot.dead = false;
  for (const uint32_t index : dead) slots_[index].dead = true;
  footer_.dead = retired_ = row_stale_ = true;
  ChargeMemoryLocked();
}

void SparseFile::Revive() {
  const MutexLock lock(mutex_);
  if (!retired_) return;
  for (Slot& slot : std::views::values(slots_)) slot.dead = false;
  retired_ = false;
  row_stale_ = true;
}

}  // namespace lacuna::mirror
