// Answers a request that was answered before, on the same versions, without the engine.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "host/worker/protocol.h"
#include "host/worker/remote_store.h"
#include "host/worker/trail.h"

namespace lacuna::host {

// As the user sent them.
struct JobInputs {
  std::string params_json;
  std::string params_stream;
  std::vector<std::string> tables;
};

// For one job, and one thread. Its arguments must outlive it.
class KnownAnswer {
 public:
  KnownAnswer(const Job& job, const JobInputs& inputs, RemoteStore& store, query::Source& source);

  // The rows, if they are known. The query's versions are then pinned, and its fills durable.
  Result<std::shared_ptr<arrow::RecordBatchReader>> Recall();
  // For Mode::kExplain: counts what Recall() would. Returns whether that is the answer.
  Result<bool> Foresee();

  // Otherwise the engine must use this source. Give Add() each batch, and call Keep() at the end.
  query::Source& source() { return trailing_; }
  void Add(const std::shared_ptr<arrow::RecordBatch>& batch);
  void Keep(const std::shared_ptr<arrow::Schema>& schema);

 private:
  struct Entry {
    query::Reused reused;
    std::vector<Digest> relied_on;  // The claims on what the trail leaves out.
    std::string trail;
    std::string rows;  // Arrow IPC
  };
  Result<std::optional<Entry>> FindCurrent();

  RemoteStore& store_;
  query::Source& source_;
  TrailingSource trailing_;
  std::optional<Digest> key_;  // Empty once it is clear that no answer will be kept.
  std::vector<std::shared_ptr<arrow::RecordBatch>> batches_;
  uint64_t bytes_ = 0;  // of those
};

}  // namespace lacuna::host
