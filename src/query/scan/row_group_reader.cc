#include "query/scan/row_group_reader.h"

#include <algorithm>
#include <deque>
#include <exception>
#include <optional>
#include <utility>

#include "duckdb/planner/filter/conjunction_filter.hpp"
#include "duckdb/planner/table_filter_state.hpp"
#include "query/scan/chunk_decoders.h"
#include "query/scan/file_names.h"
#include "query/scan/held_rows.h"
#include "query/scan/key_filters.h"
#include "query/scan/marked_rows.h"
#include "query/scan/side_tasks.h"
#include "query/types/slice_rows.h"
#include "query/types/stored_values.h"

namespace lacuna::query {
namespace {

using duck::idx_t;

// A row group that is decoded ahead has enough stored bytes to pay for waking a thread, and is
// small enough to hold decoded, even with many such queries at once.
constexpr uint64_t kAheadStoredBytesMin = uint64_t{128} << 10;
constexpr uint64_t kAheadDecodedBytesMax = uint64_t{32} << 20;
constexpr uint64_t kAheadPartsOfMemory = 128;
// So many vectors must have had a row that passes the filters.
constexpr int kAheadTrialVectors = 4;
// A join's keys are no longer tested once they have let this share of so many rows pass.
constexpr double kKeyFilterShareMax = 0.8;
constexpr uint64_t kKeyFilterTrialRows = 16'384;

// The value in every row of a file that does not store the column.
duck::Value ImpliedValue(duck::ClientContext& context, const format::FileEntry& file,
                         const Slot& slot) {
  const std::optional<std::string> text = FolderText(file, *slot.column);
  return text ? duck::Value(*text).CastAs(context, slot.type) : duck::Value(slot.type);
}

// Many functions that can fail don't say so.
bool MayFail(const duck::TableFilter& filter) {
  if (filter.filter_type != duck::TableFilterType::CONJUNCTION_AND)
    return filter.filter_type == duck::TableFilterType::EXPRESSION_FILTER;
  return std::ranges::any_of(filter.Cast<duck::ConjunctionAndFilter>().child_filters,
                             [](const auto& child) { return MayFail(*child); });
}

}  // namespace

class RowGroupReader::Impl {
 public:
  Impl(duck::ClientContext& context, const ScanShape& shape)
      : context_(context),
        query_(QueryState::Of(context)),
        shape_(shape),
        allocator_(duck::BufferAllocator::Get(context)),
        decoders_(context, shape),
        columns_(shape.slots.size()) {
    duck::vector<duck::LogicalType> types;
    for (const Slot& slot : shape.slots) types.push_back(slot.type);
    rows_.Initialize(allocator_, types);
    for (size_t i = 0; i < shape.filters.size(); ++i) {
      if (!shape.filters[i].enforced()) continue;
      has_failing_filter_ |= MayFail(*shape.filters[i].filter);
      filters_.push_back(
          {i, duck::TableFilterState::Initialize(context, *shape.filters[i].filter)});
    }
    for (KeyFilter& keys : KeyFiltersOf(shape))
      key_filters_.push_back({.index = keys.slot, .select = std::move(keys.select)});
  }

  void Open(RowGroup row_group, std::shared_ptr<SharedFill> fill) {
    held_.reset();
    if (row_group.strands.empty()) return OpenStored(std::move(row_group), std::move(fill));
    const auto last = std::ranges::max_element(row_group.strands, {}, [](const RowGroup& strand) {
      return std::ranges::is_sorted(*strand.numbers, {}, &format::Marks::Run::first) ? strand.rows
                                                                                     : 0;
    });
    RowGroup streamed{.ruled_out = true};
    if (std::ranges::is_sorted(*last->numbers, {}, &format::Marks::Run::first))
      std::swap(streamed, *last);
    HeldRows& held = held_.emplace(allocator_, rows_.GetTypes(), row_group.rows - streamed.rows);
    for (RowGroup& strand : row_group.strands) {
      if (strand.ruled_out) continue;
      OpenStored(std::move(strand), fill);
      while (NextStored()) held.Hold(rows_, numbers_);
    }
    held.Sort();
    OpenStored(std::move(streamed), std::move(fill));
  }

  duck::DataChunk* Next() {
    if (!held_) return NextStored() ? &rows_ : nullptr;
    if (duck::DataChunk* rows = held_->Next()) return rows;
    if (!NextStored()) return held_->Rest();
    held_->Meet(rows_, numbers_);
    return held_->Next();
  }

  // A filter that few vectors pass lets the other columns skip whole pages, which is quicker still.
  void DecodeAhead() {
    const auto may_drop = [&](const Filter& filter) { return !row_group_.Proves(filter.index); };
    if (std::ranges::any_of(filters_, may_drop)) {
      vectors_until_ahead_ = kAheadTrialVectors;
    } else {
      DecodeRest();
    }
  }

 private:
  void OpenStored(RowGroup row_group, std::shared_ptr<SharedFill> fill) {
    if (row_group.file && row_group.file != file_) OpenFile(row_group.file);
    row_group_ = std::move(row_group);
    fill_ = std::move(fill);
    marked_.Open(row_group_);
    rows_left_ = marked_.stored_rows();
    vectors_until_ahead_ = 0;
    is_ahead_due_ = false;
    decoders_.OpenRowGroup(row_group_, fill_.get());
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      columns_[slot].decoded = row_group_.file && shape_.Decodes(row_group_, slot);
      columns_[slot].ahead.clear();
      if (shape_.slots[slot].file_names && columns_[slot].decoded && !columns_[slot].stored)
        columns_[slot].implied = file_->published_names[row_group_.index];
    }
    std::ranges::stable_sort(filters_, {}, &Filter::SharePassed);
    std::ranges::stable_sort(key_filters_, {}, &Filter::SharePassed);
  }

  bool NextStored() {
    if (std::exchange(is_ahead_due_, false)) DecodeRest();
    while (marked_.has_live_rows_left()) {
      query_.ThrowIfStopped();
      const idx_t count = std::min<uint64_t>(rows_left_, STANDARD_VECTOR_SIZE);
      rows_left_ -= count;
      marked_.Advance(count);
      if (!ReadRows(count)) continue;
      is_ahead_due_ = vectors_until_ahead_ == 1;
      vectors_until_ahead_ = std::max(vectors_until_ahead_ - 1, 0);
      return true;
    }
    fill_.reset();
    return false;
  }

  struct Column {
    // For the present schema.
    bool stored = false;
    std::unique_ptr<duck::DataChunk> narrow;  // for values that must be widened
    // For the present file, or for file names the present row group.
    duck::Value implied;
    // For the present row group.
    bool decoded = false;
    std::deque<duck::Vector> ahead;  // its remaining values, if they were decoded ahead
    duck::AllocatedData ahead_values;
    // For the present rows.
    bool filled = false;
  };
  struct Filter {
    size_t index = 0;
    duck::unique_ptr<duck::TableFilterState> state;
    uint64_t rows_seen = 1;
    uint64_t rows_passed = 1;
    decltype(KeyFilter::select) select;  // for a key filter, whose `index` is a slot
    uint64_t applied_at = 0;

    double SharePassed() const {
      return static_cast<double>(rows_passed) / static_cast<double>(rows_seen);
    }
  };

  void OpenFile(std::shared_ptr<const ScanFile> file) {
    file_ = std::move(file);
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      const Slot& own = shape_.slots[slot];
      if (file_->columns[slot] || own.column == nullptr || own.file_names) continue;
      columns_[slot].implied = ImpliedValue(context_, *file_->node.file(), own);
    }
    if (!decoders_.OpenFile(file_)) return;
    for (size_t slot = 0; slot < columns_.size(); ++slot) PrepareType(slot);
  }

  void PrepareType(size_t slot) {
    Column& column = columns_[slot];
    column.stored = file_->columns[slot].has_value();
    column.narrow.reset();
    if (!column.stored) return;
    const duck::LogicalType type = decoders_.TypeOf(slot);
    if (type == shape_.slots[slot].type) return;
    column.narrow = std::make_unique<duck::DataChunk>();
    column.narrow->Initialize(allocator_, {type});
  }

  // For a column of one leaf. Strings point into their decompressed pages, which are kept too.
  uint64_t DecodedBytes(size_t slot) {
    const duck::PhysicalType type = shape_.slots[slot].type.InternalType();
    const uint64_t values = marked_.stored_rows() * duck::GetTypeIdSize(type);
    if (type != duck::PhysicalType::VARCHAR) return values;
    return values + std::min<uint64_t>(decoders_.UncompressedBytes(slot), UINT32_MAX);
  }

  void DecodeRest() {
    if (context_.db->GetScheduler().NumberOfThreads() == 1 || rows_left_ == 0) return;
    if (row_group_.rows < marked_.stored_rows() / 2) return;
    if (!fill_ || fill_->fill->Progress().chunks_missing > 0) return;
    std::vector<size_t> slots;
    uint64_t stored_bytes = 0;
    uint64_t decoded_bytes = 0;
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      const Column& column = columns_[slot];
      if (!column.decoded || !column.stored || column.narrow ||
          shape_.slots[slot].type.IsNested()) {
        continue;
      }
      slots.push_back(slot);
      stored_bytes += decoders_.StoredBytes(slot) * rows_left_ / marked_.stored_rows();
      decoded_bytes += DecodedBytes(slot);
    }
    const uint64_t room =
        std::min(kAheadDecodedBytesMax, query_.options().memory_bytes_max / kAheadPartsOfMemory);
    if (slots.size() < 2 || stored_bytes < kAheadStoredBytesMin || decoded_bytes > room) return;
    RunSideTasks(*context_.db, slots.size(), [&](size_t i) { DecodeWhole(slots[i]); });
  }

  // May run for several slots at once.
  void DecodeWhole(size_t slot) {
    Column& column = columns_[slot];
    const duck::LogicalType& type = shape_.slots[slot].type;
    const idx_t width = duck::GetTypeIdSize(type.InternalType());
    column.ahead_values = allocator_.Allocate((rows_left_ + STANDARD_VECTOR_SIZE) * width);
    for (uint64_t row = 0; row < rows_left_; row += STANDARD_VECTOR_SIZE) {
      const idx_t count = std::min<uint64_t>(rows_left_ - row, STANDARD_VECTOR_SIZE);
      duck::Vector& values =
          column.ahead.emplace_back(type, column.ahead_values.get() + (row * width));
      ReadAll(slot, count, values);
      // This copies a dictionary's selection, which the next read would overwrite.
      if (values.GetVectorType() == duck::VectorType::DICTIONARY_VECTOR) {
        values.Slice(duck::SelectionVector(0, count), count);
      }
    }
  }

  // Returns whether any of the next `count` rows pass the filters.
  bool ReadRows(idx_t count) {
    ++vectors_read_;
    rows_.Reset();
    rows_.SetCardinality(count);
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      Column& column = columns_[slot];
      column.filled = !column.ahead.empty();
      if (!column.filled) continue;
      rows_.data[slot].Reference(column.ahead.front());
      column.ahead.pop_front();
    }
    duck::SelectionVector passed;
    const idx_t passed_count = SelectRows(count, passed);
    for (size_t slot = 0; slot < columns_.size(); ++slot) {
      Column& column = columns_[slot];
      if (column.filled) continue;
      if (passed_count == 0) {
        if (column.decoded && column.stored) decoders_.Skip(slot, count);
      } else if (column.decoded) {
        Fill(slot, count, passed, passed_count);
      } else if (shape_.slots[slot].row_numbers) {
        marked_.Number(duck::FlatVector::GetData<int64_t>(rows_.data[slot]));
      } else {
        rows_.data[slot].SetVectorType(duck::VectorType::CONSTANT_VECTOR);
        duck::ConstantVector::SetNull(rows_.data[slot], true);
      }
    }
    if (passed_count != 0 && row_group_.numbers) {
      numbers_.resize(count);
      marked_.Number(numbers_.data());
      for (idx_t i = 0; i < passed_count; ++i) numbers_[i] = numbers_[passed.get_index(i)];
      numbers_.resize(passed_count);
    }
    if (passed_count != 0 && passed_count != count) SliceRows(rows_, passed, passed_count);
    return passed_count != 0;
  }

  // A filter is quickest on a whole vector, but none may fail on a row that the version lacks.
  idx_t SelectRows(idx_t count, duck::SelectionVector& passed) {
    if (marked_.live_count() == 0) return 0;
    if (!row_group_.file) return marked_.Drop(passed, count);
    if (has_failing_filter_) return ApplyFilters(count, passed, marked_.Drop(passed, count));
    return marked_.Drop(passed, ApplyFilters(count, passed, count));
  }

  idx_t ApplyFilters(idx_t count, duck::SelectionVector& passed, idx_t passed_count) {
    bool first = true;
    const auto is_open = [&](const Filter& entry) { return !row_group_.Proves(entry.index); };
    const bool has_guards = std::ranges::count_if(filters_, is_open) > 1;
    std::vector<Filter*> failed;
    for (Filter& entry : filters_) {
      if (row_group_.Proves(entry.index)) continue;
      const auto& [slot, filter] = shape_.filters[entry.index];
      // A join's keys leave few rows to be tested against their range.
      passed_count = ApplyKeyFilters(count, passed, passed_count, slot);
      if (passed_count == 0) break;
      Column& column = columns_[slot];
      entry.rows_seen += passed_count;
      if (has_guards && MayFail(*filter)) {
        if (!column.filled) Fill(slot, count, passed, passed_count);
        if (TryFilter(entry, count, passed, passed_count)) failed.push_back(&entry);
      } else if (column.stored && !column.narrow && !column.filled) {
        // The decoder can test a dictionary's entries in place of the rows.
        passed_count =
            decoders_.Loaded(slot).Filter(count, rows_.data[slot], *filter, *entry.state, passed,
                                          passed_count, first && passed_count == count);
      } else {
        if (!column.filled) Fill(slot, count, passed, passed_count);
        duck::ColumnReader::ApplyFilter(rows_.data[slot], *filter, *entry.state, count, passed,
                                        passed_count);
      }
      entry.rows_passed += passed_count;
      column.filled = true;
      first = false;
    }
    // A filter's failure counts only if the others keep the row, whatever order they ran in.
    while (!failed.empty() && passed_count > 0) {
      std::exception_ptr failure;
      const size_t applied = std::erase_if(failed, [&](Filter* entry) {
        failure = TryFilter(*entry, count, passed, passed_count);
        return !failure;
      });
      if (applied == 0) std::rethrow_exception(failure);
    }
    return ApplyKeyFilters(count, passed, passed_count, std::nullopt);
  }

  // Its column must be filled. After a failure, which it returns, the same rows have passed.
  std::exception_ptr TryFilter(Filter& entry, idx_t count, duck::SelectionVector& passed,
                               idx_t& passed_count) {
    if (passed_count == 0) return nullptr;
    const auto& [slot, filter] = shape_.filters[entry.index];
    duck::SelectionVector kept(passed);
    idx_t kept_count = passed_count;
    try {
      duck::ColumnReader::ApplyFilter(rows_.data[slot], *filter, *entry.state, count, kept,
                                      kept_count);
    } catch (const std::exception&) {
      return std::current_exception();
    }
    passed.Initialize(kept);
    passed_count = kept_count;
    return nullptr;
  }

  // Drops rows that a join would drop, before their other columns are decoded.
  idx_t ApplyKeyFilters(idx_t count, duck::SelectionVector& passed, idx_t passed_count,
                        std::optional<size_t> only_slot) {
    for (Filter& entry : key_filters_) {
      if (passed_count == 0) break;
      Column& column = columns_[entry.index];
      const bool idle =
          entry.rows_seen > kKeyFilterTrialRows && entry.SharePassed() > kKeyFilterShareMax;
      if (!column.decoded || idle || only_slot.value_or(entry.index) != entry.index) continue;
      if (std::exchange(entry.applied_at, vectors_read_) == vectors_read_) continue;
      if (!std::exchange(column.filled, true)) Fill(entry.index, count, passed, passed_count);
      duck::SelectionVector kept(passed_count);
      entry.rows_seen += passed_count;
      passed_count = entry.select(rows_.data[entry.index], count, passed, passed_count, kept);
      entry.rows_passed += passed_count;
      passed.Initialize(kept);
    }
    return passed_count;
  }

  // Gives a value to at least those of the `count` rows that have passed.
  void Fill(size_t slot, idx_t count, const duck::SelectionVector& passed, idx_t passed_count) {
    Column& column = columns_[slot];
    duck::Vector& values = rows_.data[slot];
    if (!column.stored) {
      values.Reference(column.implied);
    } else if (column.narrow) {
      column.narrow->Reset();
      ReadAll(slot, count, column.narrow->data[0]);
      if (shape_.slots[slot].file_names) {
        NameParts(*file_, column.narrow->data[0], values, count);
      } else {
        ConvertStored(context_, column.narrow->data[0], values, count);
      }
    } else if (passed_count == count) {
      ReadAll(slot, count, values);
    } else {
      decoders_.Loaded(slot).Select(count, values, passed, passed_count);
    }
  }

  void ReadAll(size_t slot, idx_t count, duck::Vector& values) {
    if (decoders_.Loaded(slot).Read(count, values)) return;
    throw duck::IOException("column %s of %s has fewer values than its row group has rows",
                            shape_.slots[slot].column->name, file_->node.file()->name);
  }

  duck::ClientContext& context_;
  QueryState& query_;
  const ScanShape& shape_;
  duck::Allocator& allocator_;
  std::vector<Filter> filters_;  // the most selective first
  std::vector<Filter> key_filters_;
  bool has_failing_filter_ = false;

  std::shared_ptr<const ScanFile> file_;
  ChunkDecoders decoders_;
  std::vector<Column> columns_;  // by slot

  RowGroup row_group_;
  std::shared_ptr<SharedFill> fill_;
  MarkedRows marked_;
  uint64_t rows_left_ = 0;  // marked or not
  uint64_t vectors_read_ = 0;
  int vectors_until_ahead_ = 0;
  bool is_ahead_due_ = false;
  duck::DataChunk rows_;
  std::vector<int64_t> numbers_;  // of those, in a strand
  std::optional<HeldRows> held_;  // in a braid
};

RowGroupReader::RowGroupReader(duck::ClientContext& context, const ScanShape& shape)
    : impl_(std::make_unique<Impl>(context, shape)) {}

RowGroupReader::~RowGroupReader() = default;

void RowGroupReader::Open(RowGroup row_group, std::shared_ptr<SharedFill> fill) {
  impl_->Open(std::move(row_group), std::move(fill));
}

void RowGroupReader::DecodeAhead() { impl_->DecodeAhead(); }

duck::DataChunk* RowGroupReader::Next() { return impl_->Next(); }

}  // namespace lacuna::query
