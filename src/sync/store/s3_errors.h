// What an error of S3 or STS means. Its code decides, and its HTTP status only if the code is not
// known.
#pragma once

#include <aws/core/client/AWSError.h>
#include <aws/core/client/CoreErrors.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace lacuna::sync {

using AwsError = Aws::Client::AWSError<Aws::Client::CoreErrors>;

enum class Access : uint8_t { kRead, kWrite };

// Makes the SDK try again after just those errors that may pass.
void DecideOnRetry(AwsError& error);

// The error's code, or else its status. Nothing else of the server's words is passed on, since they
// can quote a request's signature and key.
std::string NameOf(const AwsError& error);
bool MayPass(const AwsError& error);

Error ExplainError(const AwsError& error, const std::string& url, Access access);
Error Changed(const std::string& url);
// Whether ExplainError() made it of an answer such as 503 SlowDown.
bool IsThrottled(const Error& error);

}  // namespace lacuna::sync
