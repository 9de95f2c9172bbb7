#include "publish/head/run.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "format/request.h"

namespace lacuna::publish {
namespace {

constexpr size_t kWordsDigits = 16;
constexpr size_t kRandomBytes = 8;
constexpr auto kSettlePatience = std::chrono::seconds(10);

std::string RandomId() { return HexEncode(RandomBytes(kRandomBytes)); }

std::string InId(const Digest& job) { return "j" + job.Hex().substr(0, kWordsDigits); }

Result<net::ReceiptsReply> Ask(Table& table, const net::ReceiptsRequest& request) {
  Result<net::ReceiptsReply> reply = table.tier().Receipts(table.name(), request);
  if (reply.ok()) return reply;
  const Error& error = reply.error();
  if (error.reason == Reason::kNoSuchCall) {
    return Fail(Code::kInvalid, Reason::kUnknownFormat,
                "an origin is of an earlier release; upgrade the origins before the publishers");
  }
  if (error.reason != Reason::kOutcomeUnknown) return reply;
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "can't tell what an earlier run of this command did, if there was one ({}). Run the "
              "same command again: it will not be applied twice",
              error.message);
}

}  // namespace

Run::Run(std::string verb, const std::string& given_id, const Digest& words, const Digest& contents)
    : verb_(std::move(verb)),
      is_named_(!given_id.empty()),
      command_(Sha256(words.Hex() + contents.Hex()).Hex().substr(0, format::kRequestDigits)),
      words_(words.Hex().substr(0, kWordsDigits)),
      id_(is_named_
              ? given_id
              : std::format("{}{}-{}{}", net::kSeriesIdPrefix, command_, words_, RandomId())) {}

void Run::AlsoKnowAs(const Digest& words, const Digest& contents) {
  const Run other(verb_, "", words, contents);
  if (other.command_ != command_) other_series_.emplace(net::SeriesOf(other.id_));
}

void Run::JoinJob(const Digest& job, std::vector<std::string> interrupted) {
  if (!is_named_) id_ += InId(job);
  taken_over_ = std::move(interrupted);
}

Result<std::optional<net::Receipt>> Run::FindEarlier(Table& table, uint64_t since) {
  const std::string series = std::string(net::kSeriesIdPrefix) + command_;
  LACUNA_ASSIGN(net::ReceiptsReply reply,
                Ask(table, {.verb = verb_,
                            .id = id_,
                            .open_with = other_series_.empty() ? series : "-" + words_,
                            .with_dropped = true}));
  std::erase_if(reply.open, [&](const net::Receipt& open) {
    return net::SeriesOf(open.id) != series && !other_series_.contains(net::SeriesOf(open.id));
  });
  if (reply.receipt && reply.receipt->number < since && net::SeriesOf(id_).empty())
    reply.receipt.reset();
  // The retry of a named run says nothing of the runs that came after it.
  const uint64_t last = reply.receipt && is_named_ ? reply.receipt->number : UINT64_MAX;
  std::erase_if(reply.open, [&](const net::Receipt& open) { return open.number > last; });
  std::vector<std::string>& open = open_[table.name()];
  open.clear();
  for (const net::Receipt& receipt : reply.open) open.push_back(receipt.id);
  if (reply.receipt) return std::move(reply.receipt);
  if (is_named_ || reply.open.empty()) return std::nullopt;
  return std::optional(std::move(reply.open.back()));
}

Result<std::optional<net::Receipt>> Run::FindRepeated(Table& table) {
  LACUNA_ASSIGN(std::optional<net::Receipt> earlier, FindEarlier(table));
  if (earlier && earlier->request != command_) return IdInUse(table, *earlier);
  return earlier;
}

Result<bool> Run::MayBeRetry(Table& table) const {
  net::ReceiptsRequest request{.verb = verb_, .with_dropped = true};
  (is_named_ ? request.id : request.open_with) = is_named_ ? id_ : "-" + words_;
  LACUNA_ASSIGN(const net::ReceiptsReply reply, Ask(table, request));
  return reply.receipt || !reply.open.empty();
}

std::vector<std::string> Run::ToSettle(const Table& table, bool changed) const {
  const auto found = open_.find(table.name());
  std::vector<std::string> ids = found == open_.end() ? std::vector<std::string>() : found->second;
  ids.insert(ids.end(), taken_over_.begin(), taken_over_.end());
  if (changed && !net::SeriesOf(id_).empty() && std::ranges::count(ids, id_) == 0)
    ids.push_back(id_);
  return ids;
}

Result<std::vector<std::string>> FindOpenRuns(Table& table, const Digest& job, uint64_t since) {
  LACUNA_ASSIGN(const net::ReceiptsReply reply,
                Ask(table, {.verb = net::kCommitVerb, .open_with = InId(job)}));
  std::vector<std::string> ids;
  for (const net::Receipt& open : reply.open) {
    if (open.number >= since) ids.push_back(open.id);
  }
  return ids;
}

void Settle(Table& table, std::string_view verb, std::vector<std::string> ids,
            const Workspace& workspace) {
  if (ids.empty()) return;
  const net::ReceiptsRequest request{.verb = std::string(verb), .settle = std::move(ids)};
  const auto settled = table.tier().Receipts(table.name(), request, {After(kSettlePatience)});
  if (settled.ok()) return;
  workspace.note(
      std::format("the change is made, but the origins were not told that you saw it ({}); to "
                  "make this very change again, add --id",
                  settled.error().message));
}

Error RetryInDoubt(const net::Receipt& earlier, std::string_view did) {
  return Fail(Code::kConflict, Reason::kRetryUndone,
              "nothing was changed: an earlier run of this command {} at {} and was interrupted, "
              "and there have been changes since. To do it again, add `--id {}`. If this is that "
              "run's retry, add `--id {}`, which only prints its outcome [retry_undone]",
              did, FormatWallMicros(earlier.time_ms * 1000), RandomId(), earlier.id);
}

Error IdInUse(const Table& table, const net::Receipt& earlier) {
  return Fail(Code::kConflict, Reason::kCommitIdInUse,
              "the id '{}' belongs to a different command, whose outcome was {}@{}; choose another "
              "--id",
              earlier.id, table.name(), earlier.number);
}

}  // namespace lacuna::publish
