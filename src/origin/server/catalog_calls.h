// The calls that read or change the catalog, from a request's body to the reply's.
#pragma once

#include <string>
#include <string_view>

#include "net/http/http.h"
#include "net/moment_wire.h"
#include "net/tls/identity.h"
#include "net/wire.h"
#include "origin/core.h"

namespace lacuna::origin {

struct CatalogCall {
  net::Route route;  // The grant for its table has been checked.
  const net::Identity& client;
  const net::RequestHead& request;
};

// For kTables, kTags, kHead and kHistory. Refresh the catalog first. It waits for nothing, unless
// it needs old records from the disk.
Result<std::string> AnswerFromLedger(Core& core, const CatalogCall& call, std::string_view body);

// kHeads, in two steps. Between them, settle any time and refresh the catalog.
Result<net::HeadsRequest> AdmitHeads(const net::Identity& client, std::string_view body);
Result<net::HeadsReply> AnswerHeads(Core& core, const net::Identity& client,
                                    const net::HeadsRequest& request);

// For the calls that change the catalog, and kFindCommit. Blocks.
Result<std::string> AnswerChange(Core& core, const CatalogCall& call, std::string_view body);

// For kRecordsPath.
Result<std::string> AnswerRecords(const Ledger& ledger, std::string_view body);

// Shows operators the publish that this request has ended.
void NotePublish(Core& core, const net::RequestHead& commit, Deadline arrived,
                 const net::Version& version);

}  // namespace lacuna::origin
