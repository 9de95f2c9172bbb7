// Decodes one column of a row group, with a PageReader for as long as that will, and from there on
// with the engine's decoder. So a chunk that is unusual or not sound gives the engine's values or
// the engine's error.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "column_reader.hpp"
#include "duckdb/planner/table_filter_state.hpp"
#include "query/duck.h"
#include "query/pages/page_reader.h"

namespace lacuna::query {

// For one thread. Each call takes the next `count` rows, which are a vector's worth at most, and
// `out` has been reset. A dictionary vector's codes last until the next call.
class ColumnDecoder {
 public:
  // Starts a row group, whose rows may be skipped before its chunks are there.
  void Reset();
  // `engine` has been given the column's chunks. If there is only one, Offer() may follow.
  void Open(duck::ColumnReader& engine) { engine_ = &engine; }
  // The arguments are those of PageReader::Open.
  void Offer(duck::Allocator& allocator, std::string_view chunk, uint8_t codec, uint64_t serial);
  bool is_open() const { return engine_ != nullptr; }

  void Skip(size_t count) { row_ += count; }
  // Returns false if the column has fewer values.
  [[nodiscard]] bool Read(size_t count, duck::Vector& out);
  // Gives a value to at least the rows that have passed.
  void Select(size_t count, duck::Vector& out, const duck::SelectionVector& passed,
              size_t passed_count);
  // Also drops from those the rows that fail the filter, which can be tested on a dictionary's
  // entries in place of the rows. Returns how many are left.
  size_t Filter(size_t count, duck::Vector& out, const duck::TableFilter& filter,
                duck::TableFilterState& state, duck::SelectionVector& passed, size_t passed_count,
                bool is_first_filter);

 private:
  // What a filter makes of the dictionary.
  struct Verdicts {
    const duck::TableFilter* filter = nullptr;
    uint64_t rows_tested = 0;
    bool was_tried = false;
    std::vector<uint8_t> passes;  // by code; empty if they are not known
    bool any_passes = false;
  };

  bool ReadPages(size_t count, duck::Vector& out);
  // Brings it to the present row, and counts the next rows as read.
  duck::ColumnReader& EngineFor(size_t count);
  void TestEntries(duck::TableFilterState& state);

  duck::ColumnReader* engine_ = nullptr;
  std::unique_ptr<PageReader> pages_;
  bool reads_pages_ = false;
  uint64_t row_ = 0;
  uint64_t engines_row_ = 0;
  Verdicts verdicts_;
  // The engine's room for levels.
  std::array<uint8_t, STANDARD_VECTOR_SIZE> defines_{};
  std::array<uint8_t, STANDARD_VECTOR_SIZE> repeats_{};
};

}  // namespace lacuna::query
