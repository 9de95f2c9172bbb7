#include "host/run/queries.h"

#include <arrow/c/bridge.h>
#include <arrow/record_batch.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "host/arrow_status.h"
#include "host/output/encoder.h"
#include "host/run/query_run.h"

namespace lacuna::host {
namespace {

// Releases the answer when the engine has its first rows, and encodes them into the reply.
class AnswerSink final : public query::Sink {
 public:
  AnswerSink(Attempt& attempt, Listener& listener, const Format& format,
             const EncoderOptions& options)
      : attempt_(attempt), listener_(listener), format_(format), options_(options) {}

  Status Begin(ArrowSchema* schema) override {
    LACUNA_ASSIGN(answer_.schema, FromArrow(arrow::ImportSchema(schema)));
    answer_.versions = attempt_.versions().Tokens();
    LACUNA_ASSIGN(answer_.releases, attempt_.Release());
    listener_.BeginAnswer(format_.content_type, answer_.versions, answer_.releases);
    LACUNA_ASSIGN(encoder_, format_.open(answer_, options_, [this](std::string_view piece) {
      return listener_.Data(piece);
    }));
    return {};
  }

  Status Write(ArrowArray* array) override {
    LACUNA_ASSIGN(const auto batch, FromArrow(arrow::ImportRecordBatch(array, answer_.schema)));
    return encoder_->Write(*batch);
  }

  Result<Json> Finish(uint64_t rows) {
    // A query with several fills goes on loading footers after its release.
    LACUNA_TRY(attempt_.source().FlushMetadata());
    Json stats = attempt_.Stats(rows);
    LACUNA_TRY(encoder_->Finish(stats));
    return stats;
  }

 private:
  Attempt& attempt_;
  Listener& listener_;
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

Result<Json> AnswerQuery(const Parts& parts, const QuerySpec& spec, const AnswerFormat& format,
                         const Asker& asker) {
  return RunAttempts({parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    LACUNA_ASSIGN(const Format* found, FindFormat(format.name));
    AnswerSink sink(attempt, asker.listener, *found,
                    {parts.threads, format.rows_max, format.width_max});
    LACUNA_ASSIGN(const query::Outcome outcome, attempt.Execute(query::Mode::kRun, &sink));
    return sink.Finish(outcome.rows);
  });
}

Result<Json> ExplainQuery(const Parts& parts, const QuerySpec& spec, const Asker& asker) {
  return RunAttempts({parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    LACUNA_ASSIGN(const query::Outcome outcome, attempt.Execute(query::Mode::kExplain));
    return Json{{"versions", attempt.versions().Tokens()},
                {"estimate", NameOf(outcome.foresight)},
                {"tables", attempt.source().Explanation()}};
  });
}

Result<Json> FetchQuery(const Parts& parts, const QuerySpec& spec, const std::string& pin,
                        const Asker& asker) {
  const Run run{parts, spec, asker, !pin.empty()};
  return RunAttempts(run, [&](Attempt& attempt) -> Result<Json> {
    LACUNA_TRY(attempt.Execute(query::Mode::kFetch));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    if (run.will_pin) {
      LACUNA_TRY(attempt.source().Pin(pin));
    }
    return Json{{"versions", attempt.versions().Tokens()},
                {"releases", releases},
                {"pin", run.will_pin ? Json(pin) : Json()},
                {"stats", attempt.Stats(0)}};
  });
}

Result<Json> ResolveVersions(const Parts& parts, std::vector<std::string> tables,
                             const NamedVersions& named, const Asker& asker) {
  std::ranges::transform(tables, tables.begin(), format::FoldCase);
  const QuerySpec spec{.named = named};
  return RunAttempts({parts, spec, asker}, [&](Attempt& attempt) -> Result<Json> {
    if (tables.empty()) {
      LACUNA_ASSIGN(tables, attempt.source().ListTables());
    }
    LACUNA_TRY(attempt.source().Resolve(tables));
    LACUNA_ASSIGN(const Json releases, attempt.Release());
    return Json{{"versions", attempt.versions().Tokens()}, {"releases", releases}};
  });
}

}  // namespace lacuna::host
