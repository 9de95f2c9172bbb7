#include "query/order/merge_sweep.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <ranges>
#include <utility>

#include "query/order/shared_steps.h"

namespace lacuna::query {
namespace {

// A piece is sorted within a core's cache.
constexpr size_t kPieceRowsMax = 32'768;
constexpr size_t kPieceRowsMin = 8192;
constexpr size_t kSamplesPerPiece = 32;
constexpr size_t kRowsPerSample = 509;
// So many parts are read to guess how the rows of all are spread.
constexpr size_t kSurveyedPartsMin = 8;
// A block with more runs than this is sorted.
constexpr size_t kRunsPerBlockMax = 32;

uint64_t PlaceOf(uint64_t part, uint64_t row) { return (part << 32U) | row; }

// `first_row` is the number of the first of `keys` in its part.
void AddSamples(const KeyColumns& keys, size_t first_row, KeyColumns& samples) {
  for (size_t row = (samples.size() * kRowsPerSample) - first_row; row < keys.size();
       row += kRowsPerSample)
    samples.AppendFrom(keys, row, row + 1);
  samples.ShedText();
}

// About what the rows would take in a block, going by the text of a few.
uint64_t HeldBytes(duck::DataChunk& rows, const BlockShape& shape) {
  constexpr size_t kStep = 61;
  uint64_t bytes = rows.size() * shape.RowBytes();
  for (duck::Vector& column : rows.data) {
    if (column.GetType().InternalType() != duck::PhysicalType::VARCHAR) continue;
    duck::UnifiedVectorFormat texts;
    column.ToUnifiedFormat(rows.size(), texts);
    for (size_t row = 0; row < rows.size(); row += kStep) {
      const size_t index = texts.sel->get_index(row);
      const auto& text = duck::UnifiedVectorFormat::GetData<duck::string_t>(texts)[index];
      if (texts.validity.RowIsValid(index) && !text.IsInlined())
        bytes += text.GetSize() * std::min(kStep, rows.size() - row);
    }
  }
  return bytes;
}

}  // namespace

// A point in the result.
struct MergeSweep::Cut {
  bool IsAfter(const KeyColumns& rows, size_t row, uint64_t row_place) const {
    const auto order = rows.Compare(row, keys, 0, key_count);
    return order != 0 ? order < 0 : row_place < place;
  }

  // IsAfter for all the rows, whose places count up from `first_place`.
  void MarkEarlier(const KeyColumns& rows, uint64_t first_place, bool* is_earlier) const {
    const int64_t* theirs = rows.plain_ordinals();
    const int64_t* own = keys.plain_ordinals();
    const size_t count = rows.size();
    if (theirs != nullptr && own != nullptr) {
      const int64_t limit = *own;
      for (size_t row = 0; row < count; ++row)
        is_earlier[row] =
            theirs[row] == limit ? IsAfter(rows, row, first_place + row) : theirs[row] < limit;
    } else {
      for (size_t row = 0; row < count; ++row)
        is_earlier[row] = IsAfter(rows, row, first_place + row);
    }
  }

  KeyColumns keys;  // of one row
  size_t key_count = KeyColumns::kAllKeys;
  uint64_t place = 0;  // among the rows with those keys
};

struct MergeSweep::Run {
  // Its first row that is not before the cut.
  size_t Find(const Cut& cut) const {
    const auto rows = std::views::iota(begin, end);
    const auto is_before = [&](size_t row) {
      return cut.IsAfter(block->keys, row, PlaceOf(part, row));
    };
    return begin +
           static_cast<size_t>(std::ranges::partition_point(rows, is_before) - rows.begin());
  }

  std::shared_ptr<const Block> block;
  uint32_t part = 0;
  size_t begin = 0;
  size_t end = 0;
};

// A part that the sweep has reached, and that may have rows which it has not kept.
struct MergeSweep::Pending {
  uint32_t part = 0;
  std::shared_ptr<const KeyColumns> samples;  // of evenly spaced rows, once it has been read
  uint64_t bytes = 0;                         // likewise
  // From this pass.
  std::vector<Run> kept;
  bool has_more = true;
};

// One reading of the pending parts, and the pieces that can then be given.
struct MergeSweep::Pass {
  std::vector<Pending> pending;
  std::vector<size_t> reads;            // places in `pending`
  std::shared_ptr<const Cut> from;      // Earlier passes have kept the rows before it.
  std::shared_ptr<const Cut> to;        // If set, it keeps only the rows before it.
  std::shared_ptr<const Cut> frontier;  // of its round
  bool only_samples = false;
  std::atomic<uint64_t> bytes_kept = 0;
  uint64_t bytes_max = UINT64_MAX;
  SharedSteps steps;

  // The last step sets these.
  std::vector<Run> held;  // beyond what can be given
  std::vector<Run> due;
  std::vector<Cut> dividers;
  size_t pieces = 0;
  uint64_t first_number = 0;
  std::atomic<size_t> next_piece = 0;
};

MergeSweep::MergeSweep(duck::ClientContext& context, const BlockShape& shape,
                       std::unique_ptr<Parts> input)
    : context_(context),
      allocator_(duck::BufferAllocator::Get(context)),
      shape_(shape),
      input_(std::move(input)),
      plan_(PlanSweep(context, shape, *input_)),
      pass_(std::make_shared<Pass>()) {
  for (const duck::BoundOrderByNode& key : shape.order) only_keys_.order.push_back(key.Copy());
}

MergeSweep::~MergeSweep() = default;

std::optional<MergeSweep::Piece> MergeSweep::Next(Hands& hands) {
  for (std::shared_ptr<Pass> pass;;) {
    MutexLock lock(mutex_);
    if (pass && pass == pass_) pass_ = NextPass(*pass);
    pass = pass_;
    lock.unlock();
    if (!pass) return std::nullopt;
    const size_t reads = pass->reads.size();
    pass->steps.Reach(reads, reads, [&](size_t step) { Load(*pass, step, hands); });
    pass->steps.Reach(reads + 1, reads + 1, [&](size_t) { Settle(*pass); });
    if (const size_t index = pass->next_piece++; index < pass->pieces) return Merge(*pass, index);
  }
}

std::shared_ptr<MergeSweep::Pass> MergeSweep::NextPass(const Pass& last) {
  auto pass = std::make_shared<Pass>();
  pass->pending = last.pending;
  pass->held = last.held;
  if (!last.pending.empty()) pass->from = last.to && !last.only_samples ? last.to : last.from;
  pass->frontier = last.frontier;
  pass->first_number = last.first_number + last.pieces;
  if (!last.only_samples && (!last.to || last.to == last.frontier)) {
    if (rounds_begun_ == plan_.rounds.size()) return nullptr;
    for (const uint32_t part : plan_.rounds[rounds_begun_].parts) pass->pending.push_back({part});
    std::ranges::sort(pass->pending, {}, &Pending::part);
    pass->frontier = Frontier(rounds_begun_++);
  }
  if (input_->repeatable) Narrow(*pass);
  const size_t count = pass->pending.size();
  const size_t reads =
      pass->only_samples ? std::min(count, std::max(kSurveyedPartsMin, plan_.threads)) : count;
  for (size_t i = 0; i < reads; ++i) pass->reads.push_back(i * count / reads);
  return pass;
}

std::shared_ptr<const MergeSweep::Cut> MergeSweep::Frontier(size_t round) const {
  const std::optional<duck::Value>& value = plan_.rounds[round].frontier;
  if (!value) return nullptr;
  auto cut = std::make_shared<Cut>(KeyColumns(allocator_, std::span(shape_.order).first(1)), 1);
  duck::Vector vector(*value);
  cut->keys.Append({&vector, 1}, 1);
  return cut;
}

// If the pending rows would not fit, has the pass keep only the first of them, or only take
// samples.
void MergeSweep::Narrow(Pass& pass) const {
  double rows = 0;
  double sampled_rows = 0;
  size_t sampled_parts = 0;
  KeyColumns samples(allocator_, shape_.order);
  std::vector<std::pair<uint64_t, uint64_t>> places_and_bytes;
  for (const Pending& one : pass.pending) {
    rows += static_cast<double>(input_->rows_max[one.part]);
    if (!one.samples) continue;
    ++sampled_parts;
    sampled_rows += static_cast<double>(input_->rows_max[one.part]);
    samples.AppendFrom(*one.samples, 0, one.samples->size());
    for (size_t i = 0; i < one.samples->size(); ++i)
      places_and_bytes.emplace_back(PlaceOf(one.part, i * kRowsPerSample),
                                    one.bytes / one.samples->size());
  }
  const auto room = static_cast<double>(plan_.room_bytes);
  if (sampled_parts < pass.pending.size()) pass.bytes_max = plan_.room_bytes / 4 * 5;
  if (sampled_parts < std::min(kSurveyedPartsMin, pass.pending.size())) {
    pass.only_samples = rows * static_cast<double>(shape_.RowBytes()) > room;
    return;
  }
  const RowList order = AllRows(allocator_, samples.size());
  samples.Sort(order.rows());
  double bytes = 0;
  for (const uint32_t sample : order.rows()) {
    const auto [place, own_bytes] = places_and_bytes[sample];
    if (pass.from && pass.from->IsAfter(samples, sample, place)) continue;
    if (bytes <= room) {
      bytes += static_cast<double>(own_bytes) * rows / sampled_rows;
      continue;
    }
    const bool is_early = !pass.frontier || pass.frontier->IsAfter(samples, sample, place);
    pass.to = is_early ? std::make_shared<Cut>(CutAt(samples, sample, place)) : pass.frontier;
    return;
  }
}

MergeSweep::Cut MergeSweep::CutAt(const KeyColumns& keys, size_t row, uint64_t place) const {
  Cut cut = {.keys = KeyColumns(allocator_, shape_.order), .place = place};
  cut.keys.AppendFrom(keys, row, row + 1);
  cut.keys.ShedText();
  return cut;
}

void MergeSweep::Load(Pass& pass, size_t step, Hands& hands) const {
  Pending& own = pass.pending[pass.reads[step]];
  if (!hands.reader) hands.reader = input_->NewReader();
  hands.reader->Open(own.part);
  const auto samples =
      own.samples ? nullptr : std::make_shared<KeyColumns>(allocator_, shape_.order);
  const bool trims = pass.from || pass.to || pass.only_samples;
  hands.builder.Expect(trims ? 0 : input_->rows_max[own.part]);
  own.has_more = false;
  uint64_t count = 0;
  while (duck::DataChunk* rows = hands.reader->Next()) {
    if (trims) {
      own.has_more |= AddSome(pass, *rows, PlaceOf(own.part, count), hands, samples.get());
    } else {
      hands.builder.Add(*rows);
    }
    if (samples) own.bytes += HeldBytes(*rows, shape_);
    count += rows->size();
  }
  const auto block = std::make_shared<Block>(hands.builder.Take());
  if (samples && !trims) AddSamples(block->keys, 0, *samples);
  if (samples) own.samples = samples;
  if (pass.only_samples) return;
  // This frees the room that it does not use.
  if (block->size() < input_->rows_max[own.part])
    block->Arrange(AllRows(allocator_, block->size()).rows());
  pass.bytes_kept += block->bytes();
  if (pass.bytes_kept > pass.bytes_max) return;
  for (size_t begin = 0; begin < block->size() && own.kept.size() <= kRunsPerBlockMax;
       begin = own.kept.back().end)
    own.kept.push_back({block, own.part, begin, block->keys.EndOfRun(begin, block->size())});
  if (own.kept.size() <= kRunsPerBlockMax) return;
  const RowList order = AllRows(allocator_, block->size());
  block->keys.Sort(order.rows());
  block->Arrange(order.rows());
  own.kept = {{block, own.part, 0, block->size()}};
}

// Adds the rows that the pass keeps. `place` is the first row's. Returns whether there were later
// ones.
bool MergeSweep::AddSome(const Pass& pass, duck::DataChunk& rows, uint64_t place, Hands& hands,
                         KeyColumns* samples) const {
  if (!hands.keys) hands.keys.emplace(context_, only_keys_);
  hands.keys->Add(rows);
  const KeyColumns keys = hands.keys->Take().keys;
  if (samples != nullptr) AddSamples(keys, static_cast<uint32_t>(place), *samples);
  if (pass.only_samples) return true;
  std::array<bool, STANDARD_VECTOR_SIZE> is_early{};
  std::array<bool, STANDARD_VECTOR_SIZE> is_due{};
  if (pass.from) pass.from->MarkEarlier(keys, place, is_early.data());
  if (pass.to) pass.to->MarkEarlier(keys, place, is_due.data());
  if (!pass.to) is_due.fill(true);
  duck::SelectionVector kept(rows.size());
  size_t count = 0;
  for (size_t row = 0, size = rows.size(); row < size; ++row) {
    kept.set_index(count, row);
    count += is_due[row] > is_early[row] ? 1 : 0;
  }
  if (count > 0) {
    duck::DataChunk some;
    some.InitializeEmpty(rows.GetTypes());
    some.Slice(rows, kept, count);
    hands.builder.Add(some);
  }
  return std::memchr(is_due.data(), 0, rows.size()) != nullptr;
}

void MergeSweep::Settle(Pass& pass) const {
  // The guess was wrong. The next one has samples of every part.
  if (pass.bytes_kept > pass.bytes_max) pass.only_samples = true;
  std::vector<Run> fresh;
  for (Pending& one : pass.pending)
    std::ranges::move(std::exchange(one.kept, {}), std::back_inserter(fresh));
  if (pass.only_samples) return;
  std::erase_if(pass.pending, [](const Pending& one) { return !one.has_more; });
  // Trimmed rows have lost the places that `to` goes by, but are all before it.
  std::ranges::move(fresh, std::back_inserter(pass.to ? pass.due : pass.held));
  const Cut* limit = pass.to ? pass.to.get() : pass.frontier.get();
  for (Run& run : pass.held) {
    const size_t end = limit == nullptr ? run.end : run.Find(*limit);
    if (end > run.begin)
      pass.due.push_back({run.block, run.part, std::exchange(run.begin, end), end});
  }
  std::erase_if(pass.held, [](const Run& run) { return run.begin == run.end; });
  std::ranges::sort(pass.due, {}, [](const Run& run) { return PlaceOf(run.part, run.begin); });
  Divide(pass);
}

void MergeSweep::Divide(Pass& pass) const {
  size_t rows = 0;
  for (const Run& run : pass.due) rows += run.end - run.begin;
  if (rows == 0) return;
  const size_t step =
      (std::clamp(rows / plan_.threads, kPieceRowsMin, kPieceRowsMax) / kSamplesPerPiece) | 1U;
  KeyColumns samples(allocator_, shape_.order);
  std::vector<uint64_t> places;
  for (size_t row = 0; const Run& run : pass.due) {
    for (row += run.begin; row < run.end; row += step) {
      samples.AppendFrom(run.block->keys, row, row + 1);
      places.push_back(PlaceOf(run.part, row));
    }
    row -= run.end;
  }
  const RowList order = AllRows(allocator_, samples.size());
  samples.Sort(order.rows());
  for (size_t i = kSamplesPerPiece; i < samples.size(); i += kSamplesPerPiece)
    pass.dividers.push_back(CutAt(samples, order.rows()[i], places[order.rows()[i]]));
  pass.pieces = pass.dividers.size() + 1;
}

MergeSweep::Piece MergeSweep::Merge(const Pass& pass, size_t index) const {
  struct Share {
    const Run* run;
    size_t begin;
    size_t end;
  };
  std::vector<Share> shares;
  Piece piece = {.number = pass.first_number + index};
  for (const Run& run : pass.due) {
    const size_t begin = index == 0 ? run.begin : run.Find(pass.dividers[index - 1]);
    const size_t end = index == pass.dividers.size() ? run.end : run.Find(pass.dividers[index]);
    if (begin < end) shares.push_back({&run, begin, end});
    piece.end += end - begin;
  }
  if (shares.size() == 1)
    return {piece.number, shares[0].run->block, {}, shares[0].begin, shares[0].end};
  auto merged = std::make_shared<Block>(allocator_, shape_);
  merged->Reserve(piece.end);
  for (const Share& share : shares) merged->AppendFrom(*share.run->block, share.begin, share.end);
  // So that a slow reader of this piece does not keep the whole pass in memory.
  merged->ShedText();
  if (merged->keys.EndOfRun(0, piece.end) < piece.end) {
    piece.order = AllRows(allocator_, piece.end);
    merged->keys.Sort(piece.order.rows());
  }
  piece.block = std::move(merged);
  return piece;
}

}  // namespace lacuna::query
