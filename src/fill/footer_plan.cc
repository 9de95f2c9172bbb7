#include "fill/footer_plan.h"

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "format/outline.h"
#include "format/token.h"
#include "net/column_wire.h"

namespace lacuna::fill {

FooterPlan::FooterPlan(mirror::Mirror& mirror, const std::string& table,
                       std::span<const format::FileEntry> files, format::ColumnNames columns)
    : mirror_(mirror), table_(table), files_(files), columns_(columns) {
  for (const format::FileEntry& file : files) {
    format::FooterPtr held = mirror.GetExcerpt(table, file.id, columns);
    if (!held) {
      lacking_.push_back(held_.size());
      held = mirror.GetExcerpt(table, file.id, {});
    }
    held_.push_back(std::move(held));
  }
}

std::vector<Piece> FooterPlan::Pieces() const {
  // In one order and case, so that hosts which read the same columns can trade their proofs.
  std::set<std::string> wanted;
  for (const std::string& name : columns_) {
    const auto lacks = [&](size_t i) {
      return !held_[i] || !format::Covers(*held_[i], {&name, 1});
    };
    if (std::ranges::any_of(lacking_, lacks)) wanted.insert(format::FoldCase(name));
  }
  const auto names = std::make_shared<const std::vector<std::string>>(wanted.begin(), wanted.end());
  const bool can_ask = net::EncodeColumnNames(*names).has_value();
  std::vector<Piece> pieces;
  for (const size_t i : lacking_) {
    const format::FileEntry& file = files_[i];
    // An origin may send the whole in place of a proof, so that must be within a page's limit.
    if (file.outline && can_ask && file.footer_size <= format::kPageBytesMax / 2 &&
        !mirror_.NeedsWholeFooter(table_, file.id)) {
      pieces.push_back({.hash = format::ProofName(file.id, *names),
                        .columns = std::make_shared<WantedColumns>(file.id, *file.outline, names)});
    } else {
      pieces.push_back({.hash = file.id, .length = file.footer_size});
    }
  }
  return pieces;
}

Result<std::vector<format::FooterPtr>> FooterPlan::Finish(
    std::span<const format::FooterPtr> fetched) && {
  for (size_t at = 0; at < lacking_.size(); ++at) {
    format::FooterPtr& footer = held_[lacking_[at]];
    if (format::FooterPtr stored = mirror_.GetExcerpt(table_, fetched[at]->id(), columns_)) {
      footer = std::move(stored);
    } else if (!footer) {
      footer = fetched[at];
    } else {
      // The file was evicted meanwhile, with the columns that it had.
      footer = format::JoinExcerpts(footer, fetched[at]);
      LACUNA_TRY(mirror_.PutFooters(table_, {&footer, 1}));
    }
  }
  return std::move(held_);
}

}  // namespace lacuna::fill
