#include "origin/server/previews.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "base/parallel.h"
#include "format/root.h"
#include "format/tree/page.h"
#include "net/column_wire.h"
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
constexpr size_t kOutlinedFootersMax = 8;
constexpr uint64_t kOutlinedBytesMax = 16 << 20;  // Likewise, of those that are taken apart.
constexpr uint64_t kCompressionMax = 3;           // Of a proof, a third of which is hashes.
constexpr Duration kGatherWaitMax = 100ms;        // Half of the time after which hosts hedge.
constexpr Duration kGatherPoll = 1ms;
constexpr Duration kRetryPause = 5s;

struct Reference {
  Digest id;
  uint64_t written_at = 0;
  uint64_t bytes = 0;  // Of a footer.
  bool outlined = false;
};

// `links` are in the table's order, where of two that are equally new the later is likelier read.
std::vector<Reference> Newest(std::vector<Reference> links, size_t count) {
  std::ranges::reverse(links);
  std::ranges::stable_sort(links, std::greater(), &Reference::written_at);
  links.resize(std::min(links.size(), count));
  return links;
}

std::vector<Reference> FootersThatFit(const std::vector<Reference>& files, size_t count,
                                      uint64_t room) {
  std::vector<Reference> fitting;
  for (const Reference& file : Newest(files, count)) {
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
  Blobs blobs;                      // Not to be read before `gathered`.
  std::vector<Reference> outlined;  // Likewise. The newest files whose columns can go alone.
  std::atomic<bool> gathered = false;
  bool whole = true;  // Not to be read before `ended`. False if some blob could not be had.
  std::atomic<bool> ended = false;

  bool DueAgain() const { return ended && !whole && Clock::now() > wait_until + kRetryPause; }
};

Previews::Previews(Fetcher& fetcher, ProofCache& proofs)
    : fetcher_(fetcher), proofs_(proofs), by_table_(kTablesMax), gatherers_(kGatherersMax) {}

bool Previews::Gather(Fetcher& fetcher, Preview& preview) {
  const format::Token& head = preview.head;
  bool whole = true;
  uint64_t room = net::PreviewBytesMax(0, true);
  const auto add = [&](std::string_view bytes, Blob blob) {
    net::AppendMetadataItem(blob.item, {net::ItemState::kHere, net::Compress(bytes)});
    if (blob.item.size() > room) return;
    room -= blob.item.size();
    preview.blobs.push_back(std::move(blob));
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
        files.insert(files.begin(),
                     {file.id, file.written_at, file.footer_size, file.outline.has_value()});
      }
    }
    level = Newest(std::move(below), kPagesPerLevelMax);
  }

  std::ranges::copy_if(files, std::back_inserter(preview.outlined), &Reference::outlined);
  preview.outlined = FootersThatFit(preview.outlined, kOutlinedFootersMax, kOutlinedBytesMax);
  files = FootersThatFit(files, kFootersMax, kFooterBytesMax);
  found = fetcher.Metadata(head.table, BlobKind::kFile, IdsOf(files));
  for (const Reference& file : files) {
    if (!found.contains(file.id)) continue;
    add(found[file.id], {"", file.written_at, file.id == files[0].id, file.outlined});
  }
  return whole &&
         std::ranges::all_of(files, [&](const Reference& file) { return found.contains(file.id); });
}

bool Previews::TakeFootersApart(const Preview& preview) {
  const std::string& table = preview.head.table;
  std::atomic<bool> whole = true;
  std::ignore = ParallelFor(preview.outlined.size(), kGatherersMax, [&](size_t i) {
    const Digest& id = preview.outlined[i].id;
    const auto read = [&] {
      return std::move(fetcher_.Metadata(table, BlobKind::kFile, {&id, 1})[id]);
    };
    if (!proofs_.LoadParts(table, id, read)) whole = false;
    return Status();
  });
  return whole;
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
    const bool whole = Gather(fetcher_, *own);
    own->gathered = true;
    own->whole = TakeFootersApart(*own) && whole;
    own->ended = true;
  });
  return preview;
}

net::Task<std::string> Previews::ItemsOf(const Preview& preview,
                                         const net::HeadsRequest::Wanted& wanted,
                                         uint64_t bytes_max) {
  while (!preview.gathered && Clock::now() < preview.wait_until) {
    co_await net::SleepUntil(After(kGatherPoll), {});
  }
  if (!preview.gathered) co_return "";
  const uint64_t since = *wanted.preview_since;
  const auto& columns = wanted.preview_columns;
  const bool by_column = columns && columns->size() <= net::kColumnNamesMax;
  std::string items;
  for (const Blob& blob : preview.blobs) {
    if (blob.written_at <= since || (since == 0 && !blob.for_newcomers)) continue;
    if (blob.outlined && by_column) continue;
    // Without a page, what lies below it saves no round trip.
    if (items.size() + blob.item.size() > bytes_max) co_return items;
    items += blob.item;
  }
  if (!by_column) co_return items;
  const std::string& table = preview.head.table;
  for (const Reference& file : preview.outlined) {
    if (file.written_at <= since) break;
    while (!preview.ended && !proofs_.FindParts(table, file.id) &&
           Clock::now() < preview.wait_until) {
      co_await net::SleepUntil(After(kGatherPoll), {});
    }
    const uint64_t room = bytes_max - items.size();
    const ProofCache::Parts parts = proofs_.FindParts(table, file.id);
    const auto item =
        parts ? proofs_.Make(table, *parts, *columns, room * kCompressionMax) : nullptr;
    if (!item || item->size() > room) break;
    items += *item;
    if (since == 0) break;
  }
  co_return items;
}

net::Task<std::string> Previews::For(const net::HeadsRequest& request, const net::HeadsReply& reply,
                                     uint64_t bytes_max) {
  if (bytes_max == 0) co_return "";
  std::vector<std::pair<std::shared_ptr<const Preview>, size_t>> wanted;
  for (size_t i = 0; i < request.tables.size() && wanted.size() < kTablesPerReplyMax; ++i) {
    const std::optional<uint64_t>& since = request.tables[i].preview_since;
    const std::optional<net::Version>& head = reply.tables[i].version;
    if (since && head && head->token.number > *since) wanted.emplace_back(Begin(head->token), i);
  }
  std::string items;
  for (size_t i = 0; i < wanted.size(); ++i) {
    const uint64_t share = (bytes_max - items.size()) / (wanted.size() - i);
    items += co_await ItemsOf(*wanted[i].first, request.tables[wanted[i].second], share);
  }
  co_return items.empty() ? items : net::kPreviewMark + items;
}

}  // namespace lacuna::origin
