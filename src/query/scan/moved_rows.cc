#include "query/scan/moved_rows.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>

#include "base/lru_map.h"
#include "base/mutex.h"
#include "format/moves/move_pages.h"

namespace lacuna::query {
namespace {

using format::Marks;
using format::Moves;

// One query walks a tree several times, and most versions have the moves of the one before.
class DecodedMoves {
 public:
  // The pages are always asked for, since that is how a pin comes to keep them.
  Result<std::shared_ptr<const Moves>> Of(const format::Tree& tree, format::PageSource& pages) {
    LACUNA_ASSIGN(const auto leaves, format::LoadMovePages(tree, pages));
    const Digest id = tree.moves.value_or(Digest());
    const MutexLock lock(mutex_);
    if (const auto* known = recent_.Find(id)) return *known;
    LACUNA_ASSIGN(Moves decoded, format::DecodeMoves(tree, leaves));
    auto shared = std::make_shared<const Moves>(std::move(decoded));
    recent_.Put(id, shared, 1);
    return shared;
  }

 private:
  static constexpr uint64_t kVersionsMax = 3;

  Mutex mutex_;
  LruMap<Digest, std::shared_ptr<const Moves>> recent_ LACUNA_GUARDED_BY(mutex_){
      kVersionsMax, std::chrono::minutes(1)};
};

// Replaces each subtree with its children.
Status Open(std::vector<MovedRows::Lender>& level, format::PageSource& pages) {
  std::vector<format::TreeNode> nodes;
  nodes.reserve(level.size());
  for (const MovedRows::Lender& parent : level) nodes.push_back(parent.node);
  LACUNA_ASSIGN(nodes, format::OpenNodes(nodes, pages));
  auto child = nodes.begin();
  for (auto& [parent, index] : std::exchange(level, {})) {
    for (uint64_t files = 0; files < parent.files(); files += (child++)->files())
      level.push_back({*child, std::exchange(index, index + child->rows())});
  }
  return {};
}

}  // namespace

Result<MovedRows> MovedRows::Find(const format::Tree& tree, format::PageSource& pages,
                                  const format::NodeFilter& may_match) {
  static DecodedMoves decoded;
  MovedRows found;
  if (!tree.moves || !tree.files) return found;
  LACUNA_ASSIGN(found.moves_, decoded.Of(tree, pages));
  const auto taking = [&](const Lender& one) {
    return found.moves_->Taking({one.first_index, one.node.rows()});
  };
  const auto is_idle = [&](const Lender& one) {
    return one.node.rows() == 0 || taking(one).empty() || !may_match(one.node);
  };
  const auto is_file = [](const Lender& one) { return one.node.file() != nullptr; };
  for (found.lenders_ = {{format::TreeNode(tree)}};;) {
    std::erase_if(found.lenders_, is_idle);
    if (std::ranges::all_of(found.lenders_, is_file)) break;
    LACUNA_TRY(Open(found.lenders_, pages));
  }
  std::vector<bool> is_wanted(found.lenders_.empty() ? 0 : found.moves_->all().size());
  for (const Lender& lender : found.lenders_) {
    for (const uint32_t place : taking(lender)) is_wanted[place] = true;
  }
  for (uint32_t place = 0; place < is_wanted.size(); ++place) {
    if (is_wanted[place]) found.wanted_.push_back(place);
  }
  return found;
}

void MovedRows::ForEachLoan(Marks::Run numbers, const auto& visit) const {
  const auto number_of = [&](uint32_t place) { return moves_->all()[place].number; };
  const auto end_of = [](const Lender& one) { return one.first_index + one.node.rows(); };
  for (auto place = std::ranges::lower_bound(wanted_, numbers.first, {}, number_of);
       place != wanted_.end() && number_of(*place) < numbers.end(); ++place) {
    const Marks::Run rows = moves_->all()[*place].rows;
    for (auto lender = std::ranges::upper_bound(lenders_, rows.first, {}, end_of);
         lender != lenders_.end() && lender->first_index < rows.end(); ++lender) {
      const uint64_t first = std::max(rows.first, lender->first_index);
      if (!visit(Loan{static_cast<size_t>(lender - lenders_.begin()),
                      {first, std::min(rows.end(), end_of(*lender)) - first},
                      number_of(*place) + first - rows.first}))
        return;
    }
  }
}

std::vector<MovedRows::Loan> MovedRows::LoansAt(Marks::Run numbers) const {
  std::vector<Loan> loans;
  ForEachLoan(numbers, [&](const Loan& loan) {
    loans.push_back(loan);
    return true;
  });
  return loans;
}

std::vector<size_t> MovedRows::LendersAt(Marks::Run numbers) const {
  std::set<size_t> found;
  ForEachLoan(numbers, [&](const Loan& loan) {
    found.insert(loan.lender);
    return found.size() < lenders_.size();
  });
  return {found.begin(), found.end()};
}

}  // namespace lacuna::query
