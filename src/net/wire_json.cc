#include "net/wire_json.h"

#include <algorithm>
#include <array>

#include "net/moment_wire.h"
#include "net/receipt_json.h"
#include "net/restore_wire.h"
#include "net/wire.h"

namespace lacuna::net {
namespace {

struct ErrorBody {
  std::string code;
  std::string reason;
  std::string message;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorBody, code, reason, message)

struct CodeOnWire {
  Code code;
  std::string_view name;
  int http_status;
};

constexpr auto kCodes = std::to_array<CodeOnWire>({
    {Code::kInvalid, "invalid", 400},
    {Code::kNotFound, "not_found", 404},
    {Code::kDenied, "denied", 403},
    {Code::kConflict, "conflict", 409},
    {Code::kMissing, "missing", 404},
    {Code::kStale, "stale", 410},
    {Code::kOverloaded, "overloaded", 503},
    {Code::kUnavailable, "unavailable", 503},
    {Code::kCorrupt, "corrupt", 422},
    {Code::kNoSpace, "no_space", 507},
    {Code::kIo, "io", 500},
    {Code::kCancelled, "unavailable", 503},  // It is the origin that stopped, not the caller.
});

const CodeOnWire& OnWire(Code code) {
  const auto* const found = std::ranges::find(kCodes, code, &CodeOnWire::code);
  LACUNA_CHECK(found != kCodes.end());
  return *found;
}

}  // namespace

nlohmann::json ParseMessage(std::string_view text) {
  nlohmann::json message = nlohmann::json::parse(text);
  if (!message.is_object()) throw std::invalid_argument("it is not a JSON object");
  for (std::vector<const nlohmann::json*> unseen = {&message}; !unseen.empty();) {
    const nlohmann::json& value = *unseen.back();
    unseen.pop_back();
    if (value.is_number_float()) throw std::invalid_argument("numbers must be whole, in 64 bits");
    if (!value.is_structured()) continue;
    for (const nlohmann::json& item : value) unseen.push_back(&item);
  }
  return message;
}

void to_json(nlohmann::json& out, const Run& run) {
  out = run.first == run.last ? nlohmann::json(run.first) : nlohmann::json{run.first, run.last};
}

void from_json(const nlohmann::json& in, Run& run) {
  (in.is_array() ? in.at(0) : in).get_to(run.first);
  (in.is_array() ? in.at(1) : in).get_to(run.last);
  if (run.last < run.first) throw std::invalid_argument("a run of versions is backwards");
}

void to_json(nlohmann::json& out, const Labels& labels) {
  out = {{"site", labels.site}, {"rack", labels.rack}, {"capacity_bytes", labels.capacity_bytes}};
}

void from_json(const nlohmann::json& in, Labels& labels) {
  in.at("site").get_to(labels.site);
  in.at("rack").get_to(labels.rack);
  in.at("capacity_bytes").get_to(labels.capacity_bytes);
}

int HttpStatusOf(const Error& error) { return OnWire(error.code).http_status; }

std::string EncodeError(const Error& error) {
  return ToJson(ErrorBody{std::string(OnWire(error.code).name), std::string(error.reason.name()),
                          error.message});
}

Error DecodeError(int http_status, std::string_view body) {
  if (const auto parsed = FromJson<ErrorBody>(body)) {
    const auto* const found = std::ranges::find(kCodes, parsed->code, &CodeOnWire::name);
    if (found != kCodes.end()) return {found->code, Reason::Named(parsed->reason), parsed->message};
  }
  return Fail(Code::kUnavailable, Reason::kBadReply,
              "the reply has HTTP status {} and is not from a Lacuna origin; check the address",
              http_status);
}

template <typename Message>
std::string Encode(const Message& message) {
  return ToJson(message);
}

template <typename Message>
Result<Message> Decode(std::string_view json) {
  return FromJson<Message>(json);
}

#define LACUNA_INSTANTIATE(Type)            \
  template std::string Encode(const Type&); \
  template Result<Type> Decode(std::string_view)
// Every field is required: a default could expire versions, or pass for a head.
#define LACUNA_MESSAGE(Type, ...)                       \
  NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Type, __VA_ARGS__) \
  LACUNA_INSTANTIATE(Type)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeadRequest, floor)
LACUNA_INSTANTIATE(HeadRequest);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HistoryRequest, newest, limit)
LACUNA_INSTANTIATE(HistoryRequest);

LACUNA_GROWN_JSON(Version, (token, uuid, time_ms, operation, publisher, commit_id, expired, kept),
                  dropped, tags, request)
LACUNA_INSTANTIATE(Version);
LACUNA_MESSAGE(TableList, heads);
LACUNA_MESSAGE(HeadReply, head, descends, membership);
LACUNA_MESSAGE(HistoryReply, versions);
LACUNA_MESSAGE(FindCommitRequest, commit_id);
LACUNA_MESSAGE(FindCommitReply, version);
LACUNA_MESSAGE(CommitRequest, token, commit_id);
LACUNA_MESSAGE(CommitReply, version, repeated);
LACUNA_GROWN_JSON(ExpireRequest, (keep_last, older_than_s, dry_run), only)
LACUNA_INSTANTIATE(ExpireRequest);
LACUNA_MESSAGE(ExpireReply, expired, remaining);
LACUNA_GROWN_JSON(KeepRequest, (number, keep), revision)
LACUNA_INSTANTIATE(KeepRequest);
LACUNA_GROWN_JSON(ReceiptsRequest, (verb), store, settle, id, open_with, with_dropped)
LACUNA_INSTANTIATE(ReceiptsRequest);
LACUNA_MESSAGE(ReceiptsReply, receipt, open);
LACUNA_GROWN_JSON(Member, (address, retiring), labels)
LACUNA_INSTANTIATE(Member);
LACUNA_GROWN_JSON(Membership, (members, revision, lone), rules)
LACUNA_INSTANTIATE(Membership);
LACUNA_GROWN_JSON(CatalogMemberStatus, (address, state, version, leads), labels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepairProgress, done_bytes, left_bytes, bytes_per_s)
LACUNA_GROWN_JSON(OriginStatus,
                  (address, retiring, reachable, problem, catalog_ok, blobs, bytes, disk_free_bytes,
                   missing_copies, surplus_copies, unreadable_blobs, membership, surveyed),
                  time_ms, catalog_full, awaited, conflicts, slow, late, scrub_late_s, catalog,
                  rules, labels, fewest_copies, exposed_blobs, survey_age_ms, repair)
LACUNA_INSTANTIATE(OriginStatus);
LACUNA_GROWN_JSON(ClusterStatus, (copies, origins), catalog, rules, survives)
LACUNA_INSTANTIATE(ClusterStatus);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeadsRequest::Wanted, table, floor, preview_since,
                                                preview_columns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HeadsRequest, tables, all, time_ms, tag, unvouched,
                                                with_state)
LACUNA_INSTANTIATE(HeadsRequest);
LACUNA_GROWN_JSON(HeadsReply::Found,
                  (table, version, descends, dropped, freed_through, undos, revision, partners),
                  freed, undoable, state, dropped_ms)
LACUNA_GROWN_JSON(HeadsReply, (tables, membership), accepted_ms)
LACUNA_INSTANTIATE(HeadsReply);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JointCommitRequest::Part, token, stage)
LACUNA_MESSAGE(JointCommitRequest, parts, commit_id);
LACUNA_MESSAGE(JointCommitReply, versions, repeated);
LACUNA_MESSAGE(Tag, name, versions, time_ms, publisher, revision);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TagRequest::Wanted, table, number)
LACUNA_GROWN_JSON(TagRequest, (name, tables, id), revision, receipt)
LACUNA_INSTANTIATE(TagRequest);
LACUNA_GROWN_JSON(TagList, (tags), removed)
LACUNA_INSTANTIATE(TagList);
LACUNA_GROWN_JSON(DropRequest, (number, grace_s, force, undo, undos), exact, insists_on_grace,
                  receipt)
LACUNA_INSTANTIATE(DropRequest);
LACUNA_MESSAGE(DropReply, last, ends_ms, followed);
LACUNA_GROWN_JSON(RestoreRequest::Table, (head, expired_below, spared, kept, dropped_through),
                  dropped, state, partners)
LACUNA_GROWN_JSON(RestoreRequest, (tables, tags), removed_tags)
LACUNA_INSTANTIATE(RestoreRequest);

}  // namespace lacuna::net
