#include "net/frames/receiver.h"

#include <algorithm>
#include <utility>

#include "net/frames/relay_tree.h"

namespace lacuna::net::frames {
namespace {

// Less than this is within the jitter of a busy machine.
constexpr Duration kPatienceMin = std::chrono::milliseconds(40);
constexpr Duration kTimePerByte = std::chrono::nanoseconds(8);  // At 1 Gbit/s.

// Each relay above the host may have to send the frame to all its other children first.
Duration TimeToRelay(uint64_t bytes) {
  const uint64_t copies = RelayTree::kChildrenMax * (RelayTree::kLevelsMax - 1);
  return kTimePerByte * static_cast<int64_t>(std::min(bytes, kFrameBytesMax) * copies);
}

}  // namespace

void Receiver::SetTables(const std::set<std::string>& tables) {
  std::erase_if(tables_, [&](const auto& entry) {
    if (tables.contains(entry.first)) return false;
    window_.Forget(entry.first);
    return true;
  });
  for (const std::string& table : tables) tables_.try_emplace(table);
}

void Receiver::OnOriginLost() {
  for (auto& [name, table] : tables_) table = {.last_number = table.last_number};
}

void Receiver::On(const Parent& parent) {
  const auto found = tables_.find(parent.table);
  if (found == tables_.end()) return;
  Table& table = found->second;
  if (std::exchange(table.relay, parent.relay) != parent.relay) table.has_served = false;
  if (table.failure) table.failure->blamed.reset();
  for (Awaited& awaited : table.awaited) awaited.of_this_relay = false;
}

void Receiver::On(const Made& made, Deadline now) {
  const auto found = tables_.find(made.token.table);
  if (found == tables_.end() || window_.Has(made.token)) return;
  const Duration patience = std::max(round_trip_, kPatienceMin) + TimeToRelay(made.bytes);
  found->second.awaited.push_back({made.token, now + patience, found->second.relay.has_value()});
}

bool Receiver::On(const FramePtr& frame, const std::optional<Address>& relay, Deadline now) {
  const auto found = tables_.find(frame->token().table);
  if (found == tables_.end() || (relay && relay != found->second.relay)) return false;
  Table& table = found->second;
  if (relay) table.has_served = true;
  // Only the origin's copy may replace one, which a relay may have forged.
  if (relay && window_.Has(frame->token())) return false;
  std::erase_if(table.awaited, [&](const Awaited& one) { return one.token == frame->token(); });
  table.last_number = frame->token().number;
  window_.Add(frame, now);
  return true;
}

void Receiver::NoteFailure(const std::string& name, uint64_t after) {
  std::optional<Late>& failure = tables_.at(name).failure;
  failure = Late{name, failure ? std::min(failure->after, after) : after, tables_.at(name).relay};
}

void Receiver::OnRelayLost(const Address& relay) {
  for (auto& [name, table] : tables_) {
    if (table.relay == relay) NoteFailure(name, table.last_number);
  }
}

void Receiver::OnBadFrame(const format::Token& token) {
  const auto found = tables_.find(token.table);
  if (found == tables_.end() || !found->second.relay) return;
  NoteFailure(token.table, token.number - 1);
}

std::vector<Late> Receiver::TakeLate(Deadline now) {
  std::vector<Late> lates;
  for (auto& [name, table] : tables_) {
    const auto is_due = [&](const Awaited& awaited) { return awaited.due <= now; };
    if (!table.failure && std::ranges::none_of(table.awaited, is_due)) continue;
    Late late = std::exchange(table.failure, std::nullopt).value_or(Late{name, UINT64_MAX});
    for (const Awaited& awaited : std::exchange(table.awaited, {})) {
      late.after = std::min(late.after, awaited.token.number - 1);
      if (is_due(awaited) && awaited.of_this_relay) late.blamed = table.relay;
    }
    late.had_served = table.has_served;
    // The origin will name another. Until then, this one is neither heard nor blamed again.
    if (late.blamed) table.relay.reset();
    lates.push_back(std::move(late));
  }
  return lates;
}

Deadline Receiver::next_due() const {
  Deadline due = Deadline::max();
  for (const auto& [name, table] : tables_) {
    if (table.failure) return {};
    for (const Awaited& awaited : table.awaited) due = std::min(due, awaited.due);
  }
  return due;
}

std::optional<Address> Receiver::RelayOf(const std::string& table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? std::nullopt : found->second.relay;
}

uint64_t Receiver::LastNumber(const std::string& table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? 0 : found->second.last_number;
}

}  // namespace lacuna::net::frames
