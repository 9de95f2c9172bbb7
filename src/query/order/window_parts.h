// The rows of a window: those of its input, in the same parts and order, with its calls' results.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "query/order/partitions.h"
#include "query/order/parts.h"
#include "query/order/shared_steps.h"

namespace lacuna::query {

// Whether a window would decline the first part that has rows. False if that can't be told.
bool SampleHasNoRuns(duck::ClientContext& context, const BlockShape& shape, Parts& input);

class WindowParts : public Parts {
 public:
  // Makes blocks of a thread's rows.
  class Loader {
   public:
    explicit Loader(WindowParts& window);

    // Rows must come in the order of their `number`.
    void Add(uint64_t number, duck::DataChunk& rows);
    void Expect(size_t rows) { builder_.Expect(rows); }
    size_t size() const { return builder_.size(); }
    // Null if there has been no row since the last call.
    std::unique_ptr<Partitions::Rows> Finish();

   private:
    WindowParts& window_;
    BlockBuilder builder_;
    std::unique_ptr<Partitions::Rows> rows_;
  };

  // It holds a part of `input` only from when the bounds say that it may be needed until it has
  // been read. With no input, all rows must be given to Adopt before any is read. `shape` and
  // `types` must outlive it.
  WindowParts(duck::ClientContext& context, const WindowShape& shape,
              const duck::vector<duck::LogicalType>& types, std::unique_ptr<Parts> input);

  void Adopt(std::vector<std::unique_ptr<Partitions::Rows>> all);

  std::vector<format::Bounds> ColumnBounds(size_t column) const override;
  std::unique_ptr<Reader> NewReader() override;

 private:
  class OwnReader;

  enum class Stage : uint8_t { kTrying, kGiving, kDeclined };

  // Throws if the window has declined, now or before.
  void Decide(Stage wanted);
  void PlanLoads();
  void FitMemory();

  duck::ClientContext& context_;
  duck::Allocator& allocator_;
  const WindowShape& shape_;
  const duck::vector<duck::LogicalType>& types_;
  std::unique_ptr<Parts> input_;
  std::vector<uint32_t> loads_;       // the parts, in the order in which they are needed
  std::vector<size_t> loads_needed_;  // by part
  size_t parts_apart_ = 0;            // how many have hardly a partition in common
  SharedSteps loading_;
  std::atomic<Stage> stage_ = Stage::kTrying;
  std::vector<std::unique_ptr<Partitions::Rows>> held_;  // by part
  Partitions partitions_;
};

}  // namespace lacuna::query
