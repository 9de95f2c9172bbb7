#include "origin/catalog/versions.h"

#include <algorithm>

namespace lacuna::origin {

net::Version Describe(const std::string& table, const History& history, uint64_t number) {
  const Record& record = history.records.at(number - 1);
  const Retention& retention = history.state.retention;
  return {.token = {table, number, record.root},
          .uuid = record.uuid,
          .time_ms = record.time_ms,
          .operation = record.operation,
          .publisher = record.publisher,
          .commit_id = record.commit_id,
          .expired = retention.Expired(number),
          .kept = retention.kept.contains(number)};
}

Status CheckExists(const std::string& table, const History& history,
                   std::optional<uint64_t> number) {
  const uint64_t head = history.state.head;
  if (head == 0) {
    return Fail(Code::kNotFound, net::reason::kNoSuchTable,
                "there is no table {}; `lacuna tables` lists them", table);
  }
  if (number && (*number == 0 || *number > head)) {
    return Fail(Code::kNotFound, net::reason::kNoSuchVersion,
                "there is no version {0}@{1}; the latest is {0}@{2}", table, *number, head);
  }
  return {};
}

net::TableList ListTables(const Ledger& ledger, const net::Identity& reader) {
  net::TableList list;
  for (const auto& [table, state] : ledger.Summarize().tables) {
    if (!reader.MayRead(table)) continue;
    if (const auto reply = ReadHead(ledger, table, {})) list.heads.push_back(reply->head);
  }
  return list;
}

Result<net::HeadReply> ReadHead(const Ledger& ledger, const std::string& table,
                                const net::HeadRequest& request) {
  return ledger.Read(table, [&](const History& history) -> Result<net::HeadReply> {
    LACUNA_TRY(CheckExists(table, history));
    const auto& floor = request.floor;
    return net::HeadReply{.head = Describe(table, history, history.state.head),
                          .descends = !floor || history.Contains(floor->number, floor->root)};
  });
}

Result<net::HistoryReply> ReadHistory(const Ledger& ledger, const std::string& table,
                                      const net::HistoryRequest& request) {
  return ledger.Read(table, [&](const History& history) -> Result<net::HistoryReply> {
    LACUNA_TRY(CheckExists(table, history, request.newest));
    const uint64_t newest = request.newest.value_or(history.state.head);
    const uint64_t count = std::min({request.limit, uint64_t{net::kHistoryPageMax}, newest});
    net::HistoryReply reply;
    for (uint64_t i = 0; i < count; ++i) {
      reply.versions.push_back(Describe(table, history, newest - i));
    }
    return reply;
  });
}

}  // namespace lacuna::origin
