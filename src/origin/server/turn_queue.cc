#include "origin/server/turn_queue.h"

#include <tuple>

#include "base/result.h"

namespace lacuna::origin {

TurnQueue::Ticket::Ticket(TurnQueue& admission, std::string client,
                          std::function<void()> on_decided)
    : admission_(admission), client_(std::move(client)) {
  const MutexLock lock(admission_.mutex_);
  Client& ours = admission_.clients_[client_];
  if (ours.waiting.empty()) ours.waiting_since = ++admission_.clock_;
  ours.waiting.push_back(this);
  ++admission_.load_.waiting;
  // Every other waiter is one that may not take a turn, so this jumps no queue.
  if (admission_.MayTakeLocked(ours)) {
    admission_.DecideLocked(ours, *this, State::kAdmitted);
  } else if (admission_.load_.waiting > admission_.queue_max_) {
    admission_.ShedLocked(ours);
  }
  on_decided_ = std::move(on_decided);
}

TurnQueue::Ticket::~Ticket() {
  const MutexLock lock(admission_.mutex_);
  Client& ours = admission_.clients_[client_];
  on_decided_ = nullptr;
  if (state_ == State::kWaiting) admission_.DecideLocked(ours, *this, State::kRefused);
  if (state_ == State::kAdmitted) {
    const bool has_turn = std::erase(admission_.holders_, this) > 0;
    size_t& running = has_turn ? admission_.load_.admitted : admission_.load_.in_overtime;
    LACUNA_CHECK(ours.admitted > 0 && running > 0);
    --ours.admitted;
    --running;
    admission_.AdmitWaitersLocked();
  }
  if (ours.admitted == 0 && ours.waiting.empty()) admission_.clients_.erase(client_);
}

TurnQueue::Ticket::State TurnQueue::Ticket::state() const {
  const MutexLock lock(admission_.mutex_);
  return state_;
}

void TurnQueue::Ticket::TakeOverTurn(Deadline since) {
  const MutexLock lock(admission_.mutex_);
  Client& ours = admission_.clients_[client_];
  if (state_ != State::kWaiting || ours.admitted > 0 || admission_.holders_.empty() ||
      admission_.holders_.front()->admitted_at_ > since ||
      admission_.load_.in_overtime == admission_.overtime_max()) {
    return;
  }
  admission_.holders_.pop_front();
  --admission_.load_.admitted;
  ++admission_.load_.in_overtime;
  admission_.DecideLocked(ours, *this, State::kAdmitted);
}

TurnQueue::Load TurnQueue::load() const {
  const MutexLock lock(mutex_);
  return load_;
}

bool TurnQueue::IsServing(const std::string& client) const {
  const MutexLock lock(mutex_);
  const auto found = clients_.find(client);
  return found != clients_.end() && found->second.admitted > 0;
}

bool TurnQueue::MayTakeLocked(const Client& client) const {
  return client.admitted < 2 * (turns_ - load_.admitted);
}

void TurnQueue::DecideLocked(Client& client, Ticket& ticket, Ticket::State state) {
  LACUNA_CHECK(ticket.state_ == Ticket::State::kWaiting && load_.waiting > 0);
  const size_t places = std::erase(client.waiting, &ticket);
  LACUNA_CHECK(places == 1);
  --load_.waiting;
  if (state == Ticket::State::kAdmitted) {
    LACUNA_CHECK(load_.admitted < turns_);
    ++client.admitted;
    ++load_.admitted;
    ticket.admitted_at_ = Clock::now();
    holders_.push_back(&ticket);
    client.waiting_since = ++clock_;
  }
  ticket.state_ = state;
  if (ticket.on_decided_) ticket.on_decided_();
}

void TurnQueue::AdmitWaitersLocked() {
  while (load_.waiting > 0 && load_.admitted < turns_) {
    Client* next = nullptr;
    for (auto& [name, client] : clients_) {
      if (client.waiting.empty()) continue;
      if (next == nullptr || std::tie(client.admitted, client.waiting_since) <
                                 std::tie(next->admitted, next->waiting_since)) {
        next = &client;
      }
    }
    if (next == nullptr || !MayTakeLocked(*next)) return;
    DecideLocked(*next, *next->waiting.front(), Ticket::State::kAdmitted);
  }
}

void TurnQueue::ShedLocked(Client& newcomer) {
  Client* longest = &newcomer;
  for (auto& [name, client] : clients_) {
    if (client.waiting.size() > longest->waiting.size()) longest = &client;
  }
  DecideLocked(*longest, *longest->waiting.back(), Ticket::State::kRefused);
}

}  // namespace lacuna::origin
