// One expression of a RowValues, with what is known of it for the present batch.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "duckdb/execution/expression_executor.hpp"
#include "query/counted.h"
#include "query/groups/row_values.h"
#include "query/groups/steps.h"

namespace lacuna::query {

class RowValues::Node {
 public:
  // Runs an expression in the engine.
  struct Runner {
    Runner(duck::ClientContext& context, const duck::Expression& expression,
           const duck::vector<duck::LogicalType>& input_types)
        : executor(context, expression) {
      if (!input_types.empty()) input.InitializeEmpty(input_types);
      output.Initialize(context, {expression.return_type});
    }
    duck::Vector& Run(duck::DataChunk& rows) {
      output.Reset();
      executor.Execute(rows, output);
      return output.data[0];
    }

    duck::ExpressionExecutor executor;
    duck::DataChunk input;
    duck::DataChunk output;
  };

  // The expression's value for each entry of a dictionary of the one column that it reads.
  struct Entries {
    std::string dictionary;
    size_t count = 0;
    size_t rows_seen = 0;
    bool was_tried = false;
    std::optional<duck::Vector> values;
    std::optional<duck::Vector> shown;  // for the present batch
  };

  Node(duck::ClientContext& context, const duck::Expression& own)
      : expression(own),
        step(StepOf(own)),
        integers_(context),
        doubles_(context),
        valid_(context),
        truth_(context) {}

  // Room for the results, which `batch` then shows.
  int64_t* NewIntegers(size_t count) { return Show(integers_, count, batch.numbers.integers); }
  double* NewDoubles(size_t count) { return Show(doubles_, count, batch.numbers.doubles); }
  uint8_t* NewValid(size_t count) { return Show(valid_, count, batch.numbers.valid); }
  uint8_t* NewTruth(size_t count) { return Show(truth_, count, batch.truth); }

  const duck::Expression& expression;
  Step step;
  std::vector<Node*> operands;  // of the step

  // Set when the engine is first needed. It runs only the topmost call, over the values of
  // `inputs`. If that is null, it runs the whole expression over the rows.
  ExpressionPtr top;
  std::vector<Node*> inputs;
  std::optional<Runner> runner;

  std::optional<size_t> only_column;
  std::optional<Runner> entries_runner;
  Entries entries;

  struct {
    std::optional<bool> is_computed;  // by the step
    duck::Vector* vector = nullptr;
    std::optional<bool> has_numbers;
    bool has_valid = false;  // `numbers.valid` is known
    Numbers numbers;
    std::optional<simd::Range> range;  // No integer is outside it.
    const uint8_t* truth = nullptr;
  } batch;

 private:
  template <typename T>
  static T* Show(CountedVector<T>& room, size_t count, std::span<const T>& shown) {
    if (room.size() < count) room.resize(count);
    shown = {room.data(), count};
    return room.data();
  }
  static uint8_t* Show(CountedVector<uint8_t>& room, size_t count, const uint8_t*& shown) {
    if (room.size() < count) room.resize(count);
    shown = room.data();
    return room.data();
  }

  CountedVector<int64_t> integers_;
  CountedVector<double> doubles_;
  CountedVector<uint8_t> valid_;
  CountedVector<uint8_t> truth_;
};

}  // namespace lacuna::query
