#include "publish/leftovers.h"

#include <fmt/ranges.h>

#include <utility>

#include "base/clock.h"
#include "base/text.h"
#include "net/leftovers_wire.h"

namespace lacuna::publish {
namespace {

constexpr auto kEndPatience = std::chrono::seconds(5);
// A publish or a live merge that is under way ends its stage by itself.
constexpr auto kCommitPatience = std::chrono::seconds(3);
constexpr auto kLookInterval = std::chrono::milliseconds(200);

Result<net::LeftoversReply> Ask(Table& table, const net::LeftoversRequest& request,
                                const net::Limit& limit = {}) {
  const std::string path = std::string(net::kLeftoversPrefix) + table.name();
  LACUNA_ASSIGN(const std::string reply, table.tier().Post({}, path, net::ToJson(request), limit));
  return net::FromJson<net::LeftoversReply>(reply);
}

// Without the stages that end within moments, and those that begin meanwhile.
Result<net::LeftoversReply> FindLeftovers(Table& table) {
  LACUNA_ASSIGN(auto found, Ask(table, {.lists_stages = true, .lists_objects = true}));
  for (const Deadline end = After(kCommitPatience); !found.staged.empty() && Clock::now() < end;) {
    SleepFor(kLookInterval, {});
    LACUNA_ASSIGN(auto now, Ask(table, {.lists_stages = true}));
    found.silent.merge(now.silent);
    std::erase_if(found.staged, [&](const auto& each) { return !now.staged.contains(each.first); });
  }
  return found;
}

std::string Lines(const net::ObjectList& objects) {
  std::string lines;
  for (const std::string& url : objects.first_urls) lines += "\n    " + Printable(url);
  return objects.count > objects.first_urls.size() ? lines + "\n    and others" : lines;
}

std::string Describe(const std::string& table, const net::LeftoversReply& found) {
  std::string text;
  std::set<Digest> staged;
  for (const auto& [stage, files] : found.staged) staged.insert(files.begin(), files.end());
  if (!staged.empty()) {
    text += std::format(
        "\n  {} that the origins keep for staged lists, or for publishes that are running or did "
        "not commit. Commit those that you need, and then run `lacuna erase {} --discard-staged`",
        Count(staged.size(), "file"), table);
  }
  if (found.shared_objects.count > 0) {
    text += std::format(
        "\n  {} that another tier may keep. Erase and expire the rows there too, or if every other "
        "tier is gone, set `bucket_taken_over` as docs/bucket.md says:{}",
        Count(found.shared_objects.count, "object"), Lines(found.shared_objects));
  }
  if (found.unknown_objects.count > 0) {
    text += std::format(
        "\n  {} of which this tier has no record. If no other tier uses the bucket's folder, "
        "expire the earlier versions, and then delete these with any S3 tool:{}",
        Count(found.unknown_objects.count, "object"), Lines(found.unknown_objects));
  }
  if (!found.silent.empty()) {
    text += fmt::format(
        "\n  the disks of {}, which did not answer. Start or `lacuna cluster forget` them, and run "
        "this again",
        fmt::join(found.silent, ", "));
  }
  return text;
}

}  // namespace

Status EndStages(Table& table, std::set<std::string> stages) {
  return Ask(table, {.end_stages = std::move(stages)}, {After(kEndPatience)}).status();
}

Status EndAllStages(Table& table) { return Ask(table, {.ends_all_stages = true}).status(); }

Status CheckNoLeftovers(Table& table) {
  const Result<net::LeftoversReply> found = FindLeftovers(table);
  if (!found && found.error().code == Code::kCancelled) return found.error();
  const std::string places =
      found ? Describe(table.name(), *found)
            : std::format(
                  "\n  the origins or their bucket, which could not be searched ({}). Run "
                  "this again",
                  found.error().message);
  if (places.empty()) return {};
  return Fail(Code::kMissing, Reason::kCouldNotTell,
              "even once the earlier versions of {} have expired, erased rows may stay in these "
              "places [could_not_tell]:{}",
              table.name(), places);
}

}  // namespace lacuna::publish
