#include "fill/transfers.h"

#include <map>
#include <set>
#include <utility>

namespace lacuna::fill {

Order::Order(Transfers& transfers, std::string table, PieceKind kind, std::vector<Piece> pieces)
    : transfers_(transfers), table_(std::move(table)), kind_(kind), pieces_(std::move(pieces)) {}

Status Order::Deliver(size_t piece, std::string bytes, Source source) {
  if (kind_ == PieceKind::kChunk && source == Source::kOrigin) {
    transfers_.chunk_bytes_from_origins_ += bytes.size();
  }
  const auto verified = VerifyPiece(kind_, pieces_[piece], std::move(bytes));
  if (!verified.ok()) {
    ++transfers_.bad_pieces_;
    return verified.error();
  }
  transfers_.Complete(*this, pieces_[piece], *verified, source);
  return {};
}

void Order::Fail(const Error& error) { transfers_.Fail(*this, error); }

void Transfers::Join(const std::shared_ptr<Waiter>& waiter, const std::string& table,
                     PieceKind kind, std::vector<Need> needs) {
  std::shared_ptr<Order> order;
  {
    const std::scoped_lock lock(mutex_);
    std::vector<Piece> pieces;
    for (Need& need : needs) {
      const Key key{table, kind, need.piece.hash};
      if (!transfers_.contains(key)) {
        // A piece is stored before its transfer ends, so this catches one that has just ended.
        if (waiter->Recheck(need.slot)) continue;
        pieces.push_back(need.piece);
      }
      transfers_[key].claims.push_back({waiter, need.slot, std::move(need.piece)});
    }
    order = OrderLocked(table, kind, std::move(pieces), waiter);
  }
  if (order) supplier_->Supply(std::move(order));
}

void Transfers::Leave(const Waiter& waiter) {
  std::set<std::shared_ptr<Order>> given_up;
  std::vector<std::shared_ptr<Order>> remainders;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [key, transfer] : transfers_) {
      std::erase_if(transfer.claims,
                    [&](const Claim& claim) { return claim.waiter.get() == &waiter; });
      if (transfer.order && transfer.claims.empty()) given_up.insert(transfer.order);
    }
    for (const auto& order : given_up) remainders.push_back(ReorderLocked(*order));
  }
  for (const auto& order : given_up) order->stop_.request_stop();
  for (auto& order : remainders) {
    if (order) supplier_->Supply(std::move(order));
  }
}

Transfers::Key Transfers::KeyOf(const Order& order, const Piece& piece) {
  return {order.table(), order.kind(), piece.hash};
}

Transfers::Transfer* Transfers::FindLocked(const Order& order, const Piece& piece) {
  const auto found = transfers_.find(KeyOf(order, piece));
  if (found == transfers_.end() || found->second.order.get() != &order) return nullptr;
  return &found->second;
}

std::shared_ptr<Order> Transfers::OrderLocked(const std::string& table, PieceKind kind,
                                              std::vector<Piece> pieces,
                                              std::weak_ptr<Waiter> orderer) {
  if (pieces.empty()) return nullptr;
  auto order = std::make_shared<Order>(*this, table, kind, std::move(pieces));
  order->orderer_ = std::move(orderer);
  for (const Piece& piece : order->pieces()) transfers_.at(KeyOf(*order, piece)).order = order;
  return order;
}

// An order can't shrink, so what others still need of it moves to a new one.
std::shared_ptr<Order> Transfers::ReorderLocked(const Order& order) {
  std::vector<Piece> needed;
  for (const Piece& piece : order.pieces()) {
    const Transfer* transfer = FindLocked(order, piece);
    if (transfer == nullptr) continue;
    if (transfer->claims.empty()) {
      transfers_.erase(KeyOf(order, piece));
    } else {
      needed.push_back(piece);
    }
  }
  return OrderLocked(order.table(), order.kind(), std::move(needed), order.orderer_);
}

void Transfers::Complete(const Order& order, const Piece& piece, const VerifiedPiece& verified,
                         Source source) {
  std::unique_lock lock(mutex_);
  Transfer* transfer = FindLocked(order, piece);
  if (transfer == nullptr) return;
  transfer->order = nullptr;
  // More waiters may join while the first ones store the piece.
  while (!transfer->claims.empty()) {
    std::vector<Claim> claims = std::exchange(transfer->claims, {});
    lock.unlock();
    for (const Claim& claim : claims) claim.waiter->Arrived(claim.slot, verified, source);
    claims.clear();
    lock.lock();
  }
  transfers_.erase(KeyOf(order, piece));
}

void Transfers::Fail(Order& order, const Error& error) {
  const bool about_one_blob = error.code == Code::kMissing || error.code == Code::kCorrupt;
  std::set<std::shared_ptr<Waiter>> failed;
  std::vector<std::shared_ptr<Order>> remainders;
  {
    const std::scoped_lock lock(mutex_);
    const auto fails = [&](const Claim& claim) {
      // Compared without a lock(), whose result might be the last reference.
      const bool ordered =
          !order.orderer_.owner_before(claim.waiter) && !claim.waiter.owner_before(order.orderer_);
      if (about_one_blob && !ordered) return false;
      failed.insert(claim.waiter);
      return true;
    };
    std::map<std::shared_ptr<Waiter>, std::vector<Piece>> still_needed;
    for (const Piece& piece : order.pieces()) {
      Transfer* const transfer = FindLocked(order, piece);
      if (transfer == nullptr) continue;
      std::erase_if(transfer->claims, fails);
      if (transfer->claims.empty()) {
        transfers_.erase(KeyOf(order, piece));
      } else {
        still_needed[transfer->claims.front().waiter].push_back(transfer->claims.front().piece);
      }
    }
    for (auto& [waiter, pieces] : still_needed) {
      remainders.push_back(OrderLocked(order.table(), order.kind(), std::move(pieces), waiter));
    }
  }
  order.stop_.request_stop();
  for (const auto& waiter : failed) waiter->Failed(error);
  for (auto& remainder : remainders) supplier_->Supply(std::move(remainder));
}

}  // namespace lacuna::fill
