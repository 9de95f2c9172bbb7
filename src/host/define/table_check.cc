#include "host/define/table_check.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "net/revision.h"

namespace lacuna::host {
namespace {

constexpr Duration kLastChance = std::chrono::seconds(1);

// A drop that has no date of its own raised the revision, but so does the end of its grace.
Result<bool> MayHaveExisted(net::Tier& tier, const net::HeadsReply::Found& dropped, int64_t time_ms,
                            const net::Limit& limit) {
  LACUNA_ASSIGN(const net::Version first, tier.Resolve(dropped.table, 1, limit));
  const int64_t gone_ms =
      dropped.dropped_ms != 0 ? dropped.dropped_ms : net::RevisionTimeMs(dropped.revision);
  const bool is_dated = gone_ms >= first.time_ms;
  return time_ms >= first.time_ms && (!is_dated || time_ms <= gone_ms);
}

}  // namespace

TableCheck::TableCheck(Heads& heads, Names names, const std::stop_token& stop,
                       std::span<const format::Token> dropped, std::string tag,
                       std::optional<int64_t> time_ms)
    : heads_(heads),
      names_(std::move(names)),
      tag_(std::move(tag)),
      time_ms_(time_ms),
      cancel_(stop, [this] { end_.request_stop(); }),
      first_reply_([this] {
        return heads_.brief_asks().Ask(
            end_.get_token(), [this](const net::Limit& limit) { return Ask(limit); },
            BriefAsks::Stake::kVersion);
      }) {
  for (const std::string& name : names_) {
    const std::optional<format::Token> known = heads_.heard().NewestKnown(name);
    if (known && std::ranges::count(dropped, *known) == 0) tables_.insert(name);
  }
}

Result<TableCheck::Names> TableCheck::Ask(const net::Limit& limit) const {
  net::HeadsRequest request;
  for (const std::string& name : names_) request.tables.push_back({name});
  LACUNA_ASSIGN(const net::HeadsReply reply, heads_.tier().Heads(request, limit));
  Names tables;
  for (const net::HeadsReply::Found& found : reply.tables) {
    if (found.version && !found.dropped) tables.insert(found.table);
    if (!found.dropped || !time_ms_) continue;
    LACUNA_ASSIGN(const bool existed, MayHaveExisted(heads_.tier(), found, *time_ms_, limit));
    if (existed) tables.insert(found.table);
  }
  if (tag_.empty() || std::ranges::none_of(reply.tables, &net::HeadsReply::Found::dropped))
    return tables;
  LACUNA_ASSIGN(const net::TagList tags, heads_.tier().Tags(limit));
  for (const net::Tag& tag : tags.tags) {
    for (const format::Token& token : tag.versions) {
      if (tag.name == tag_ && names_.contains(token.table)) tables.insert(token.table);
    }
  }
  return tables;
}

void TableCheck::Take(const Result<Names>& reply) {
  confirmed_ = reply.ok();
  if (confirmed_) tables_ = *reply;
}

void TableCheck::AwaitBriefly() {
  if (!std::exchange(awaited_, true)) Take(first_reply_.Take());
}

Status TableCheck::Await() {
  AwaitBriefly();
  if (confirmed_) return {};
  // The origins may have just confirmed the query's versions, so they get a moment in any case.
  const Result<Names> reply = Ask({std::max(deadline_, After(kLastChance)), end_.get_token()});
  Take(reply);
  if (confirmed_) return {};
  return Fail(Code::kStale, Reason::kLatestUnconfirmed,
              "no origin confirmed within {} that no table has the name of a view that the query "
              "uses ({}); try again, or name versions",
              FormatDuration(kConfirmTimeout), reply.error().message);
}

}  // namespace lacuna::host
