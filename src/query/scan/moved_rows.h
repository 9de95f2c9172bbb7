// The moved rows that one scan may need, and the files that store them: see format/moves/moves.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "format/moves/moves.h"
#include "format/tree/tree.h"

namespace lacuna::query {

class MovedRows {
 public:
  // A file with rows that stand elsewhere.
  struct Lender {
    format::TreeNode node;
    uint64_t first_index = 0;
  };
  struct Loan {
    size_t lender = 0;
    format::Marks::Run rows;  // by index
    uint64_t number = 0;
  };

  // No row is moved.
  MovedRows() = default;
  // It leaves out the rows under nodes that `may_match` rejects.
  static Result<MovedRows> Find(const format::Tree& tree, format::PageSource& pages,
                                const format::NodeFilter& may_match);

  const format::Moves& moves() const { return *moves_; }
  const std::vector<Lender>& lenders() const { return lenders_; }
  // In order. `numbers` are as Moves::NumbersAt gives them.
  std::vector<Loan> LoansAt(format::Marks::Run numbers) const;
  // Their lenders, each once.
  std::vector<size_t> LendersAt(format::Marks::Run numbers) const;

 private:
  void ForEachLoan(format::Marks::Run numbers, const auto& visit) const;

  std::shared_ptr<const format::Moves> moves_ = std::make_shared<const format::Moves>();
  std::vector<Lender> lenders_;   // in the files' order
  std::vector<uint32_t> wanted_;  // ascending places of the moves that take their rows
};

}  // namespace lacuna::query
