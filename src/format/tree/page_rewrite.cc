#include "format/tree/page_rewrite.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "base/text.h"

namespace lacuna::format {
namespace {

// An append rewrites one page a level, and each item of the file tree carries bounds for every
// column. So its pages are narrow: see journal/version-tree.md.
constexpr size_t kFilesPerPageMax = 16;
constexpr size_t kNamesPerPageMax = 64;

class Summarizer {
 public:
  explicit Summarizer(std::span<const Column> columns) : columns_(columns) {
    for (const Column& column : columns) bounds_.emplace_back(column.id, Bounds::NoRows());
  }

  void Add(const Summary& part) {
    total_.files += part.files;
    total_.bytes += part.bytes;
    total_.rows += part.rows;
    total_.marked_rows += part.marked_rows;
    total_.row_groups += part.row_groups;
    total_.written_at_max = std::max(total_.written_at_max, part.written_at_max);
    // Summary::BoundsOf for every column, but decoding the set once.
    const auto known = part.bounds.All();
    const Bounds all_null = Bounds::AllNull();
    const Bounds unknown;
    for (size_t i = 0; i < columns_.size(); ++i) {
      const auto found =
          std::ranges::lower_bound(known, columns_[i].id, {}, &std::pair<uint32_t, Bounds>::first);
      const Bounds* bounds =
          found != known.end() && found->first == columns_[i].id ? &found->second : &unknown;
      if (part.written_at_max < columns_[i].added_at) bounds = &all_null;
      bounds_[i].second = Union(bounds_[i].second, *bounds);
    }
  }

  Summary Finish() && {
    total_.bounds = BoundsSet(std::move(bounds_));
    return std::move(total_);
  }

 private:
  std::span<const Column> columns_;
  Summary total_;
  std::vector<std::pair<uint32_t, Bounds>> bounds_;
};

Summary Summarize(const Page& page, std::span<const Column> columns) {
  if (page.kind() == Page::Kind::kNames) return {};
  Summarizer summarizer(columns);
  for (const Page::Child& child : page.children()) summarizer.Add(child.summary);
  for (const auto& [position, file] : page.files()) {
    summarizer.Add({1, file.size, file.live_rows(), file.row_groups, file.written_at, file.bounds,
                    file.marks.count()});
  }
  return std::move(summarizer).Finish();
}

template <typename Item>
class Rewriter {
 public:
  Rewriter(std::span<const Column> columns, PageSearch& search)
      : columns_(columns), search_(search) {}

  Result<Rewritten> Run(const std::optional<Digest>& top, const Changes<Item>& changes) && {
    std::vector<const Page*> run;
    uint8_t level = 0;
    if (top) {
      const auto keys = std::views::keys(changes);
      LACUNA_TRY(search_.Leaves(*top, kKindOf<Item>, std::vector(keys.begin(), keys.end())));
      run.push_back(&search_.Loaded(*top));
      level = run.front()->level();
    }
    LACUNA_ASSIGN(Children tops, Rewrite(run, level, changes, Edge::kLast));
    while (tops.size() > 1) tops = Pack(std::move(tops), ++level, Edge::kLast);
    if (tops.empty()) return Rewritten{};
    return Finish(std::move(tops.front()));
  }

 private:
  using Children = std::vector<Page::Child>;
  using ChangeRange = std::ranges::subrange<typename Changes<Item>::const_iterator>;
  // Whether a run of pages includes the last of its level.
  enum class Edge : uint8_t { kInner, kLast };

  static constexpr size_t kItemsMax =
      kKindOf<Item> == Page::Kind::kFiles ? kFilesPerPageMax : kNamesPerPageMax;

  // Replaces a run of neighbouring pages, each of which has a change below it. Packing the whole
  // run at once is what merges the pages that a compaction leaves nearly empty.
  // NOLINTNEXTLINE(misc-no-recursion): once a level.
  Result<Children> Rewrite(std::span<const Page* const> run, uint8_t level, ChangeRange changes,
                           Edge edge) {
    if (level == 0) return Pack(Apply(run, changes), 0, edge);
    Children old;
    for (const Page* page : run) std::ranges::copy(page->children(), std::back_inserter(old));
    if (!std::ranges::is_sorted(old, {}, &Page::Child::first_key)) {
      return BadTree("its pages are out of order");
    }

    Children children;
    auto change = changes.begin();
    for (size_t next = 0; next < old.size();) {
      const auto first_change = change;
      std::vector<const Page*> touched;
      for (; change != changes.end() && ChildFor(old, change->first) == next; ++next) {
        LACUNA_ASSIGN(const Page* page, Touched(old[next], level - 1));
        touched.push_back(page);
        while (change != changes.end() && ChildFor(old, change->first) == next) ++change;
      }
      if (touched.empty()) {
        children.push_back(old[next++]);
        continue;
      }
      LACUNA_ASSIGN(Children made, Rewrite(touched, level - 1, {first_change, change},
                                           next == old.size() ? edge : Edge::kInner));
      std::ranges::move(made, std::back_inserter(children));
    }
    return Pack(std::move(children), level, edge);
  }

  Result<const Page*> Touched(const Page::Child& child, int level) const {
    if (!search_.IsLoaded(child.page) || search_.Loaded(child.page).level() != level) {
      return BadTree("its pages are out of order");
    }
    return &search_.Loaded(child.page);
  }

  static std::vector<Item> Apply(std::span<const Page* const> leaves, ChangeRange changes) {
    std::map<std::string, const Item*> by_key;
    for (const Page* leaf : leaves) {
      for (const Item& item : ItemsOf<Item>(*leaf)) by_key.emplace(KeyOf(item), &item);
    }
    for (const auto& [key, item] : changes) by_key[key] = item ? &*item : nullptr;
    std::vector<Item> items;
    for (const auto& [key, item] : by_key) {
      if (item != nullptr) items.push_back(*item);
    }
    return items;
  }

  // The last pages of a level are filled in turn, so that appends leave full pages behind and
  // never touch them again. Others share evenly, to leave room.
  template <typename Packed>
  Children Pack(std::vector<Packed> items, uint8_t level, Edge edge) {
    const size_t page_count = (items.size() + kItemsMax - 1) / kItemsMax;
    const auto start_of = [&](size_t page) {
      const size_t start = edge == Edge::kLast ? std::min(page * kItemsMax, items.size())
                                               : page * items.size() / page_count;
      return std::make_move_iterator(items.begin() + static_cast<ptrdiff_t>(start));
    };
    Children children;
    for (size_t index = 0; index < page_count; ++index) {
      std::vector<Packed> share(start_of(index), start_of(index + 1));
      std::string first_key = KeyOf(share.front());
      PagePtr page;
      if constexpr (std::is_same_v<Packed, Page::Child>) {
        page = Page::Make(kKindOf<Item>, level, std::move(share));
      } else {
        page = Page::Make(std::move(share));
      }
      children.push_back({std::move(first_key), page->id(), Summarize(*page, columns_)});
      if (!search_.IsLoaded(page->id())) made_.push_back(std::move(page));
    }
    return children;
  }

  // Takes off the top any page that has a single child.
  Result<Rewritten> Finish(Page::Child top) {
    while (true) {
      const auto made = std::ranges::find(made_, top.page, &Page::id);
      if (made == made_.end()) {
        LACUNA_TRY(search_.Load({top.page}));
      }
      const Page& page = made == made_.end() ? search_.Loaded(top.page) : **made;
      if (page.children().size() != 1) break;
      top.page = page.children().front().page;
      if (made != made_.end()) made_.erase(made);
    }
    for (const PagePtr& page : made_) {
      if (page->bytes().size() <= kPageBytesMax) continue;
      return Fail(Code::kInvalid, Reason::kTooManyColumns,
                  "a page of the version would take {}, over the limit of {}; use fewer columns",
                  FormatSize(page->bytes().size()), FormatSize(kPageBytesMax));
    }
    return Rewritten{top.page, std::move(top.summary), std::move(made_)};
  }

  std::span<const Column> columns_;
  PageSearch& search_;
  std::vector<PagePtr> made_;
};

}  // namespace

template <typename Item>
Result<Rewritten> RewritePages(const std::optional<Digest>& top, const Changes<Item>& changes,
                               std::span<const Column> columns, PageSearch& search) {
  LACUNA_CHECK(!changes.empty());
  return Rewriter<Item>(columns, search).Run(top, changes);
}

template Result<Rewritten> RewritePages(const std::optional<Digest>&, const Changes<Page::File>&,
                                        std::span<const Column>, PageSearch&);
template Result<Rewritten> RewritePages(const std::optional<Digest>&, const Changes<Page::Name>&,
                                        std::span<const Column>, PageSearch&);

}  // namespace lacuna::format
