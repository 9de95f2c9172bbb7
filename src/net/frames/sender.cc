#include "net/frames/sender.h"

#include <algorithm>
#include <utility>

namespace lacuna::net::frames {

// The place from which the frames after that version follow.
uint64_t Sender::SerialBefore(const std::string& table, uint64_t after) const {
  const Window::Entries& entries = window_.Of(table);
  if (entries.empty()) return 0;
  const auto first = std::ranges::find_if(
      entries, [&](const Window::Entry& entry) { return entry.frame->token().number > after; });
  return first == entries.end() ? entries.back().serial : first->serial - 1;
}

void Sender::Hear(const Wishes& wishes) {
  std::map<std::string, Place> before = std::exchange(places_, {});
  for (const auto& [table, wish] : wishes) {
    if (!wish.columns || !may_read_(table)) continue;
    Place& place = places_[table];
    const Window::Entries& entries = window_.Of(table);
    if (const auto known = before.find(table); known != before.end()) {
      place = known->second;
    } else if (wish.after > 0) {
      place.sent_through = SerialBefore(table, wish.after);
    } else if (!entries.empty()) {
      place.sent_through = entries.back().serial - 1;
    }
    place.columns = *wish.columns;
  }
}

void Sender::SetRelayed(const std::string& table, bool relayed) {
  if (const auto place = places_.find(table); place != places_.end()) {
    place->second.relayed = relayed;
  }
}

void Sender::Resend(const std::string& table, uint64_t after) {
  const auto found = places_.find(table);
  const Window::Entries& entries = window_.Of(table);
  if (found == places_.end() || entries.empty()) return;
  Place& place = found->second;
  place.sent_through = std::min(place.sent_through, SerialBefore(table, after));
  place.resent_through = entries.back().serial;
}

std::optional<Message> Sender::Next(Deadline now) {
  const Window::Entry* oldest = nullptr;
  for (const auto& [table, place] : places_) {
    const Window::Entries& entries = window_.Of(table);
    const auto next =
        std::ranges::upper_bound(entries, place.sent_through, {}, &Window::Entry::serial);
    if (next == entries.end() || !may_read_(table)) continue;
    if (oldest == nullptr || next->serial < oldest->serial) oldest = &*next;
  }
  if (oldest == nullptr) return std::nullopt;
  const std::string table = oldest->frame->token().table;
  const Window::Entry& entry =
      now - oldest->added_at > kLagMax ? window_.Of(table).back() : *oldest;
  Place& place = places_.at(table);
  place.sent_through = entry.serial;
  if (place.relayed && entry.serial > place.resent_through) {
    return Made{entry.frame->token(), entry.frame->bytes().size()};
  }
  return window_.CutOf(table, entry.serial, place.columns);
}

const Columns* Sender::ColumnsOf(const std::string& table) const {
  const auto place = places_.find(table);
  return place == places_.end() ? nullptr : &place->second.columns;
}

}  // namespace lacuna::net::frames
