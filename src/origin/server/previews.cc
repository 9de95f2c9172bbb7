#include "origin/server/previews.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "format/root.h"
#include "format/tree/page.h"
#include "net/preview.h"

namespace lacuna::origin {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTablesMax = 256;  // So 64 MB at most.
constexpr size_t kTablesPerReplyMax = 16;
constexpr size_t kGatherersMax = 4;
constexpr size_t kPagesPerLevelMax = 4;
constexpr size_t kFootersMax = 16;
constexpr uint64_t kFooterBytesMax = 512 << 10;  // All together, before they are compressed.
constexpr Duration kGatherWaitMax = 100ms;       // Half of the time after which hosts hedge.
constexpr Duration kGatherPoll = 1ms;
constexpr Duration kRetryPause = 5s;

struct Reference {
  Digest id;
  uint64_t written_at = 0;
  uint64_t bytes = 0;  // Of a footer.
};

// `links` are in the table's order, where of two that are equally new the later is likelier read.
std::vector<Reference> Newest(std::vector<Reference> links, size_t count) {
  std::ranges::reverse(links);
  std::ranges::stable_sort(links, std::greater(), &Reference::written_at);
  links.resize(std::min(links.size(), count));
  return links;
}

std::vector<Reference> FootersThatFit(const std::vector<Reference>& files) {
  std::vector<Reference> fitting;
  uint64_t room = kFooterBytesMax;
  for (const Reference& file : Newest(files, kFootersMax)) {
    if (file.bytes > room) continue;
    room -= file.bytes;
    fitting.push_back(file);
  }
  return fitting;
}

std::vector<Digest> IdsOf(const std::vector<Reference>& links) {
  std::vector<Digest> ids(links.size());
  std::ranges::transform(links, ids.begin(), &Reference::id);
  return ids;
}

}  // namespace

struct Previews::Preview {
  format::Token head;
  Deadline wait_until = After(kGatherWaitMax);
  Blobs blobs;        // Not to be read before `gathered`.
  bool whole = true;  // Likewise. False if some blob could not be had.
  std::atomic<bool> gathered = false;

  bool DueAgain() const { return gathered && !whole && Clock::now() > wait_until + kRetryPause; }
};

Previews::Previews(Fetcher& fetcher)
    : fetcher_(fetcher), by_table_(kTablesMax), gatherers_(kGatherersMax) {}

bool Previews::Gather(Fetcher& fetcher, const format::Token& head, Blobs& blobs) {
  bool whole = true;
  uint64_t room = net::PreviewBytesMax(0, true);
  const auto add = [&](std::string_view bytes, Blob blob) {
    net::AppendMetadataItem(blob.item, {net::ItemState::kHere, net::Compress(bytes)});
    if (blob.item.size() > room) return;
    room -= blob.item.size();
    blobs.push_back(std::move(blob));
  };
  auto found = fetcher.Pages(head.table, {&head.root, 1});
  const Result<format::Root> root = format::Root::Parse(found[head.root], head);
  if (!root) return false;
  add(found[head.root], {.written_at = head.number});

  std::vector<Reference> level;
  if (root->tree.files) level.push_back({*root->tree.files, head.number});
  std::vector<Reference> files;
  while (!level.empty()) {
    found = fetcher.Pages(head.table, IdsOf(level));
    std::vector<Reference> below;
    for (const Reference& link : level) {
      const auto page = format::Page::Parse(std::move(found[link.id]));
      whole = whole && page.ok();
      if (!page) continue;
      add((*page)->bytes(), {"", link.written_at, link.id == level.front().id});
      // The pages come newest first, so each one's links go before those of the last.
      for (const auto& child : (*page)->children() | std::views::reverse) {
        below.insert(below.begin(), {child.page, child.summary.written_at_max});
      }
      for (const auto& [position, file] : (*page)->files() | std::views::reverse) {
        files.insert(files.begin(), {file.id, file.written_at, file.footer_size});
      }
    }
    level = Newest(std::move(below), kPagesPerLevelMax);
  }

  files = FootersThatFit(files);
  found = fetcher.Metadata(head.table, BlobKind::kFile, IdsOf(files));
  for (const Reference& file : files) {
    if (found.contains(file.id)) add(found[file.id], {"", file.written_at, file.id == files[0].id});
  }
  return whole &&
         std::ranges::all_of(files, [&](const Reference& file) { return found.contains(file.id); });
}

std::shared_ptr<const Previews::Preview> Previews::Begin(const format::Token& head) {
  const MutexLock lock(mutex_);
  const auto* const known = by_table_.Find(head.table);
  if (known != nullptr && (*known)->head == head && !(*known)->DueAgain()) return *known;
  auto preview = std::make_shared<Preview>(head);
  by_table_.Put(head.table, preview, 1);
  gatherers_.Run([this, wanted = std::weak_ptr(preview)] {
    // A newer head may have taken its place while it waited for a turn.
    const std::shared_ptr<Preview> own = wanted.lock();
    if (!own) return;
    own->whole = Gather(fetcher_, own->head, own->blobs);
    own->gathered = true;
  });
  return preview;
}

net::Task<std::string> Previews::For(const net::HeadsRequest& request, const net::HeadsReply& reply,
                                     uint64_t bytes_max) {
  if (bytes_max == 0) co_return "";
  std::vector<std::pair<std::shared_ptr<const Preview>, uint64_t>> wanted;
  for (size_t i = 0; i < request.tables.size() && wanted.size() < kTablesPerReplyMax; ++i) {
    const std::optional<uint64_t>& since = request.tables[i].preview_since;
    const std::optional<net::Version>& head = reply.tables[i].version;
    if (since && head && head->token.number > *since)
      wanted.emplace_back(Begin(head->token), *since);
  }
  std::string items;
  uint64_t room = bytes_max;
  for (size_t i = 0; i < wanted.size(); ++i) {
    const auto& [preview, since] = wanted[i];
    while (!preview->gathered && Clock::now() < preview->wait_until) {
      co_await net::SleepUntil(After(kGatherPoll), {});
    }
    if (!preview->gathered) continue;
    uint64_t share = room / (wanted.size() - i);
    for (const Blob& blob : preview->blobs) {
      if (blob.written_at <= since || (since == 0 && !blob.for_newcomers)) continue;
      // Without a page, what lies below it saves no round trip.
      if (blob.item.size() > share) break;
      share -= blob.item.size();
      room -= blob.item.size();
      items += blob.item;
    }
  }
  co_return items.empty() ? items : net::kPreviewMark + items;
}

}  // namespace lacuna::origin
