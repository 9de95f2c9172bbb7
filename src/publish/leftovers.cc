#include "publish/leftovers.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/text.h"
#include "net/leftovers_wire.h"

namespace lacuna::publish {
namespace {

constexpr auto kEndPatience = std::chrono::seconds(5);
// A publish or a live merge that is under way ends its stage by itself.
constexpr auto kCommitPatience = std::chrono::seconds(3);
constexpr auto kCommitPatienceOfNote = std::chrono::milliseconds(400);
constexpr auto kLookInterval = std::chrono::milliseconds(200);

Result<net::LeftoversReply> Ask(Table& table, const net::LeftoversRequest& request,
                                const net::Limit& limit = {}) {
  const std::string path = std::string(net::kLeftoversPrefix) + table.name();
  LACUNA_ASSIGN(const std::string reply, table.tier().Post({}, path, net::ToJson(request), limit));
  return net::FromJson<net::LeftoversReply>(reply);
}

// Without the stages that end within `patience`, and those that begin meanwhile.
Result<net::LeftoversReply> FindLeftovers(Table& table, bool lists_objects, Duration patience,
                                          const net::Limit& limit = {}) {
  LACUNA_ASSIGN(auto found,
                Ask(table, {.lists_stages = true, .lists_objects = lists_objects}, limit));
  for (const Deadline end = After(patience); !found.staged.empty() && Clock::now() < end;) {
    SleepFor(kLookInterval, {});
    LACUNA_ASSIGN(auto now, Ask(table, {.lists_stages = true}, limit));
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

std::string DescribeStaged(const std::string& table, const net::LeftoversReply& found) {
  std::set<Digest> staged;
  for (const auto& [stage, files] : found.staged) staged.insert(files.begin(), files.end());
  return std::format(
      "{} that the origins keep for staged lists, or for publishes that are running or were "
      "interrupted. Commit those that you need, and then run `lacuna erase {} --discard-staged`",
      Count(staged.size(), "file"), table);
}

std::set<Digest> FilesOf(const StagedList& list) {
  std::set<Digest> ids;
  for (const StagedFile& file : list.files) {
    for (const Digest& id : file.entry.sealed_ids()) ids.insert(id);
  }
  return ids;
}

void Request(Table& table, const net::LeftoversRequest& request) {
  if (request.end_stages.empty() && request.abandon_stages.empty()) return;
  std::ignore = Ask(table, request, {After(kEndPatience)});
}

std::string Describe(const std::string& table, const net::LeftoversReply& found) {
  std::string text;
  if (!found.staged.empty()) text += "\n  " + DescribeStaged(table, found);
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

void EndStagesOf(Table& table, std::span<const GivenList> lists) {
  net::LeftoversRequest request;
  for (const GivenList& list : lists) request.end_stages.insert(list.id);
  Request(table, request);
}

void AbandonStages(Table& table, std::set<std::string> stages) {
  Request(table, {.abandon_stages = std::move(stages)});
}

void GiveUpOpenStages(net::Tier& tier, const Status& outcome) {
  // The origins are out of reach, and a commit may still be on its way. The run that resumes this
  // one takes its stage over.
  if (!outcome && outcome.error().code == Code::kUnavailable) return;
  for (const auto& [name, stage] : tier.TakeOpenStages()) {
    Table table(tier, name, "");
    net::LeftoversRequest request;
    (outcome ? request.end_stages : request.abandon_stages).insert(stage);
    Request(table, request);
  }
}

void EndReplacedList(Table& table, const StagedList& old, const StagedList& replacement) {
  if (old.table == table.name() && std::ranges::includes(FilesOf(replacement), FilesOf(old)))
    Request(table, {.end_stages = {old.id}});
}

void TellOfStagedFiles(Table& table, const Workspace& workspace) {
  const Result<net::LeftoversReply> found =
      FindLeftovers(table, /*lists_objects=*/false, kCommitPatienceOfNote, {After(kEndPatience)});
  if (!found) {
    workspace.note(std::format(
        "could not look for staged copies of the removed rows ({}); `lacuna erase {}` looks again",
        found.error().message, table.name()));
  } else if (!found->staged.empty()) {
    workspace.note("removed rows may stay in " + DescribeStaged(table.name(), *found));
  }
}

Result<bool> HasStagedFiles(Table& table) {
  LACUNA_ASSIGN(const net::LeftoversReply found, Ask(table, {.lists_stages = true}));
  return !found.staged.empty();
}

Status EndAllStages(Table& table) { return Ask(table, {.ends_all_stages = true}).status(); }

Status CheckNoLeftovers(Table& table) {
  const Result<net::LeftoversReply> found =
      FindLeftovers(table, /*lists_objects=*/true, kCommitPatience);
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
