#include "host/freshness/drop_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "base/text.h"

namespace lacuna::host {
namespace {

constexpr Duration kMeanDelay = std::chrono::seconds(1);  // Every host hears at the same moment.

// As far as their pages are held. A page that is not held has no file that a query has read.
std::set<Digest> FilesOf(mirror::Mirror& mirror, std::span<const format::Token> versions) {
  std::set<Digest> files;
  std::set<Digest> seen;
  for (const format::Token& token : versions) {
    const auto root = mirror.GetRoot(token.table, token.root);
    if (!root || !root->tree.files) continue;
    for (std::vector<Digest> ahead = {*root->tree.files}; !ahead.empty();) {
      const Digest id = ahead.back();
      ahead.pop_back();
      const format::PagePtr page =
          seen.insert(id).second ? mirror.GetPage(token.table, id) : nullptr;
      if (!page) continue;
      for (const auto& child : page->children()) ahead.push_back(child.page);
      for (const auto& file : page->files()) {
        for (const Digest& sealed : file.entry.sealed_ids()) files.insert(sealed);
      }
    }
  }
  return files;
}

bool IsPinned(const mirror::Mirror& mirror, const Digest& id) {
  return std::ranges::any_of(
      mirror.Pins(), [&](const mirror::PinInfo& pin) { return mirror.PinKeeps(pin.name, id); });
}

}  // namespace

DropWatch::DropWatch(mirror::Mirror& mirror, net::Tier& tier, std::shared_ptr<net::TlsContext> tls)
    : mirror_(mirror), tier_(tier), tls_(std::move(tls)) {}

void DropWatch::Hear(uint64_t mark) {
  if (checking_ || (mark == mark_ && settled_)) return;
  mark_ = mark;
  checking_ = true;
  job_.emplace([this](const std::stop_token& stop) {
    if (!SleepFor(Jitter(kMeanDelay), stop)) return;
    const Result<bool> settled = Check(stop);
    if (!settled.ok()) spdlog::debug("can't look for dropped tables: {}", settled.error().message);
    settled_ = settled.ok() && *settled;
    checking_ = false;
  });
}

Result<bool> DropWatch::Check(const std::stop_token& stop) {
  // A table whose chunks have all gone may still have results among the partials.
  LACUNA_ASSIGN(const std::vector<std::string> held, mirror_.TableNames());
  const net::Identity self = tls_->identity();
  net::HeadsRequest request;
  for (const std::string& table : held) {
    if (format::CheckTableName(table).ok() && self.MayRead(table))
      request.tables.push_back({table});
  }
  if (request.tables.empty()) return true;
  LACUNA_ASSIGN(const net::HeadsReply reply, tier_.Heads(request, {.stop = stop, .spare = true}));
  bool settled = true;
  for (const net::HeadsReply::Found& found : reply.tables) {
    Spans freed = found.freed;
    if (found.freed_through > 0) freed[1] = found.freed_through;
    if (freed.empty() || freed == freed_[found.table]) continue;
    LACUNA_TRY(Free(found, freed));
    settled = false;
  }
  return settled;
}

Status DropWatch::Free(const net::HeadsReply::Found& found, const Spans& freed) {
  // A query may meanwhile read one of the files for a version that is not yet held.
  const mirror::AskLog::Since asked = mirror_.WatchAsks();
  LACUNA_ASSIGN(const std::vector<format::Token> held, mirror_.HeldVersions(found.table));
  std::vector<format::Token> gone;
  std::vector<format::Token> others;
  for (const format::Token& token : held) {
    const auto after = freed.upper_bound(token.number);
    const bool is_gone = after != freed.begin() && token.number <= std::prev(after)->second;
    (is_gone ? gone : others).push_back(token);
  }
  mirror::EvictRequest request{.table = found.table, .spared = &asked};
  if (found.version || found.undoable > 0 || !others.empty()) {
    // The name has another table, which may have some of the same files.
    request.files = FilesOf(mirror_, gone);
    if (!request.files->empty()) {
      for (const Digest& id : FilesOf(mirror_, others)) request.files->erase(id);
    }
    freed_[found.table] = freed;
    if (request.files->empty()) return {};
  }
  // What a pin keeps comes here again at every beat. Its results go when the pin does.
  request.keep_derived = std::ranges::all_of(
      gone, [&](const format::Token& token) { return IsPinned(mirror_, token.root); });
  const Result<mirror::EvictReport> report = mirror_.Evict(request);
  if (report.ok() && request.keep_derived && report->evicted.chunks + report->files_removed > 0) {
    LACUNA_TRY(mirror_.derived().Erase());
  }
  const auto was_asked = [&](const Digest& id) { return asked.Has(id); };
  const bool spared_some = request.files && std::ranges::any_of(*request.files, was_asked);
  if (!report.ok() || spared_some) freed_.erase(found.table);
  if (report.ok() && report->freed_bytes > 0) {
    spdlog::info("freed {} of the dropped table {}", FormatSize(report->freed_bytes), found.table);
  }
  return report.status();
}

}  // namespace lacuna::host
