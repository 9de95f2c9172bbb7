// Running a job in a worker, and again in another if the first is lost through no fault of the job.
#pragma once

#include "base/result.h"
#include "host/run/queries.h"
#include "host/run/session.h"

namespace lacuna::host {

// It never starts again once the answer has been released. `format` is for Mode::kRun.
Result<query::Outcome> RunInWorker(const SessionParts& session, const QuerySpec& spec,
                                   query::Mode mode, const AnswerFormat& format);

}  // namespace lacuna::host
