#include <arrow/c/bridge.h>
#include <arrow/record_batch.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "host/arrow_status.h"
#include "host/calls.h"
#include "host/output/encoder.h"
#include "host/run/query_run.h"

namespace lacuna::host {
namespace {

constexpr size_t kPinNameBytesMax = 256;

// Releases the answer when the engine has its first rows, and encodes them into the reply.
class AnswerSink final : public query::Sink {
 public:
  AnswerSink(Attempt& attempt, Reply& reply, const Format& format, const EncoderOptions& options)
      : attempt_(attempt), reply_(reply), format_(format), options_(options) {}

  Status Begin(ArrowSchema* schema) override {
    LACUNA_ASSIGN(answer_.schema, FromArrow(arrow::ImportSchema(schema)));
    answer_.versions = attempt_.versions().Tokens();
    LACUNA_ASSIGN(answer_.releases, attempt_.Release());
    reply_.BeginAnswer(format_.content_type, answer_.versions, answer_.releases);
    LACUNA_ASSIGN(encoder_, format_.open(answer_, options_, [this](std::string_view piece) {
      return reply_.Data(piece);
    }));
    return {};
  }

  Status Write(ArrowArray* array) override {
    LACUNA_ASSIGN(const auto batch, FromArrow(arrow::ImportRecordBatch(array, answer_.schema)));
    return encoder_->Write(*batch);
  }

  Status Finish(uint64_t rows) {
    // A query with several fills goes on loading footers after its release.
    LACUNA_TRY(attempt_.source().FlushMetadata());
    const Json stats = attempt_.Stats(rows);
    LACUNA_TRY(encoder_->Finish(stats));
    return reply_.EndAnswer(stats);
  }

 private:
  Attempt& attempt_;
  Reply& reply_;
  const Format& format_;
  const EncoderOptions options_;
  Answer answer_;
  std::unique_ptr<Encoder> encoder_;
};

const char* NameOf(query::Foresight foresight) {
  switch (foresight) {
    case query::Foresight::kAtMost:
      return "at_most";
    case query::Foresight::kAtLeast:
      return "at_least";
    default:
      return "exact";
  }
}

}  // namespace

Status Query(const Call& call) {
  const std::string format_name = call.request.Text("format", "json");
  const EncoderOptions options{call.parts.threads, call.request.Count("max_rows"),
                               call.request.Count("max_width")};
  LACUNA_ASSIGN(const QuerySpec spec, ReadQuerySpec(call));
  LACUNA_ASSIGN(const Format* format, FindFormat(format_name));
  return RunAttempts(call, spec, [&](Attempt& attempt) -> Status {
    AnswerSink sink(attempt, call.reply, *format, options);
    LACUNA_ASSIGN(const query::Outcome outcome, attempt.Execute(query::Mode::kRun, &sink));
    return sink.Finish(outcome.rows);
  });
}

Status Explain(const Call& call) {
  LACUNA_ASSIGN(const QuerySpec spec, ReadQuerySpec(call));
  return RunAttempts(call, spec, [&](Attempt& attempt) -> Status {
    LACUNA_ASSIGN(const query::Outcome outcome, attempt.Execute(query::Mode::kExplain));
    return call.reply.EndWith({{"versions", attempt.versions().Tokens()},
                               {"estimate", NameOf(outcome.foresight)},
                               {"tables", attempt.source().Explanation()}});
  });
}

Status Fetch(const Call& call) {
  const std::string pin = call.request.Text("pin");
  LACUNA_ASSIGN(QuerySpec spec, ReadQuerySpec(call));
  if (pin.size() > kPinNameBytesMax) {
    return BadRequest("a pin's name may have {} bytes, not {}", kPinNameBytesMax, pin.size());
  }
  spec.will_pin = !pin.empty();
  return RunAttempts(call, spec, [&](Attempt& attempt) -> Status {
    LACUNA_TRY(attempt.Execute(query::Mode::kFetch));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    if (spec.will_pin) {
      LACUNA_TRY(attempt.source().Pin(pin));
    }
    return call.reply.EndWith({{"versions", attempt.versions().Tokens()},
                               {"releases", releases},
                               {"pin", spec.will_pin ? Json(pin) : Json()},
                               {"stats", attempt.Stats(0)}});
  });
}

Status Resolve(const Call& call) {
  std::vector<std::string> tables = call.request.Texts("tables");
  const std::vector<std::string> at = call.request.Texts("at");
  LACUNA_TRY(call.request.Check());
  std::ranges::transform(tables, tables.begin(), format::FoldCase);
  QuerySpec spec;
  LACUNA_ASSIGN(spec.named, ParseNamedVersions(at));
  return RunAttempts(call, spec, [&](Attempt& attempt) -> Status {
    if (tables.empty()) {
      LACUNA_ASSIGN(tables, attempt.source().ListTables());
    }
    LACUNA_TRY(attempt.source().Resolve(tables));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    return call.reply.EndWith({{"versions", attempt.versions().Tokens()}, {"releases", releases}});
  });
}

}  // namespace lacuna::host
