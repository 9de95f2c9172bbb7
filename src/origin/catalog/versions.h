// Answers about versions from the ledger. Refresh the catalog first.
#pragma once

#include <string>

#include "net/tls/identity.h"
#include "net/wire.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

// `number` must be in the history.
net::Version Describe(const std::string& table, const History& history, uint64_t number);

// Fails with kNoSuchTable, or kNoSuchVersion if there is a number and no version has it.
Status CheckExists(const std::string& table, const History& history,
                   std::optional<uint64_t> number = {});

net::TableList ListTables(const Ledger& ledger, const net::Identity& reader);
Result<net::HeadReply> ReadHead(const Ledger& ledger, const std::string& table,
                                const net::HeadRequest& request);
Result<net::HistoryReply> ReadHistory(const Ledger& ledger, const std::string& table,
                                      const net::HistoryRequest& request);

}  // namespace lacuna::origin
