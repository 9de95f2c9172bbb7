// The copy-on-write B-tree under both the files and the name index.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/schema.h"
#include "format/tree/page.h"
#include "format/tree/page_search.h"

namespace lacuna::format {

// By key: the item to put there, or nothing to remove it.
template <typename Item>
using Changes = std::map<std::string, std::optional<Item>>;

struct Rewritten {
  std::optional<Digest> top;
  Summary summary;
  std::vector<PagePtr> pages;  // those that are new
};

// Applies at least one change to the tree under `top`. Item is Page::File or Page::Name.
template <typename Item>
Result<Rewritten> RewritePages(const std::optional<Digest>& top, const Changes<Item>& changes,
                               std::span<const Column> columns, PageSearch& search);

}  // namespace lacuna::format
