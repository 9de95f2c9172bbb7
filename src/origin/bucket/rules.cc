#include "origin/bucket/rules.h"

#include <algorithm>
#include <charconv>

#include "base/bytes.h"

namespace lacuna::origin {
namespace {

std::set<ObjectName> WithTakenOver(const ObjectName& object, const ObjectState& state,
                                   int64_t taken_over_ms) {
  std::set names{object};
  if (NamedAtMs(object.url) < taken_over_ms) names.insert(ObjectName{object.url, ""});
  for (const std::string& loan : state.loans) {
    if (NamedAtMs(loan) < taken_over_ms) names.insert(ObjectName{object.url, loan});
  }
  return names;
}

}  // namespace

std::string UniqueName(int64_t now_ms, std::string_view random_bytes) {
  return std::format("{}-{}", now_ms, HexEncode(random_bytes));
}

int64_t NamedAtMs(std::string_view url) {
  const std::string_view name = url.substr(url.rfind('/') + 1);
  int64_t time_ms = 0;
  const auto parsed = std::from_chars(name.data(), name.data() + name.size(), time_ms);
  return parsed.ec == std::errc() ? time_ms : INT64_MAX;
}

std::string FolderOfFile(const std::string& bucket, const std::string& table, const Digest& file) {
  return std::format("{}/{}/{}", bucket, table, file.Hex());
}

ObjectState ObjectState::Of(const std::string& url, std::span<const ListedObject> listing) {
  const std::string loan_prefix = LoanMark({url, ""});
  const std::string ending_prefix = EndingMark({url, ""});
  ObjectState state;
  for (const ListedObject& listed : listing) {
    if (listed.url == url) state.object = listed;
    if (listed.url == ReleaseMark(url)) state.released = true;
    if (listed.url.starts_with(loan_prefix)) {
      state.loans.insert(listed.url.substr(loan_prefix.size()));
    }
    if (listed.url.starts_with(ending_prefix)) {
      state.ending.insert(listed.url.substr(ending_prefix.size()));
    }
  }
  return state;
}

bool IsKeptFor(const ObjectName& object, const ObjectState& state) {
  return state.object &&
         (object.loan.empty() ? !state.released : state.loans.contains(object.loan));
}

bool IsEnding(const ObjectName& object, const ObjectState& state) {
  return IsKeptFor(object, state) && state.ending.contains(object.loan);
}

bool MayRelyOn(const Stub& stub, const ObjectState& state) {
  return IsKeptFor(stub.object, state) && !IsEnding(stub.object, state) && state.object &&
         state.object->size == stub.size && state.object->tag == stub.tag;
}

bool IsLent(const ObjectName& object, const ObjectState& state) {
  return IsKeptFor(object, state) && !state.released;
}

// The answers are of different moments, between which a stub may have moved to an origin that had
// already answered. But the origin that it left would then have been idle for less than `took_ms`.
ObjectFate FateOf(const ObjectName& object, const TierUse& use, int64_t grace_ms) {
  const auto names_it = [&](const std::optional<FileUse>& origin) {
    return origin && origin->stub && origin->stub->object == object;
  };
  if (std::ranges::any_of(use.origins, names_it)) return ObjectFate::kForget;
  const auto is_done_with_it = [&](const std::optional<FileUse>& origin) {
    return origin && !origin->busy && !origin->stubbed &&
           std::ranges::none_of(origin->formers, [&](const FileUse::Former& former) {
             return former.object.url == object.url && former.idle_ms < grace_ms;
           });
  };
  const bool is_free =
      !use.wanted && use.took_ms < grace_ms && std::ranges::all_of(use.origins, is_done_with_it);
  return is_free ? ObjectFate::kLetGo : ObjectFate::kKeep;
}

std::set<ObjectName> ToEnd(const ObjectName& object, const ObjectState& state,
                           int64_t taken_over_ms) {
  std::set<ObjectName> names = WithTakenOver(object, state, taken_over_ms);
  std::erase_if(names, [&](const ObjectName& name) {
    return !IsKeptFor(name, state) || IsEnding(name, state);
  });
  return names;
}

std::set<ObjectName> ToLetGo(const ObjectName& object, const ObjectState& state,
                             int64_t taken_over_ms) {
  std::set<ObjectName> names = WithTakenOver(object, state, taken_over_ms);
  std::erase_if(names,
                [&](const ObjectName& name) { return name != object && !IsEnding(name, state); });
  return names;
}

void ForeseeLettingGo(const ObjectName& object, int64_t taken_over_ms, ObjectState& state) {
  for (const ObjectName& name : WithTakenOver(object, state, taken_over_ms)) {
    state.released = state.released || name.loan.empty();
    state.loans.erase(name.loan);
  }
}

}  // namespace lacuna::origin
