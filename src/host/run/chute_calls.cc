#include "host/run/chute_calls.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/descriptors.h"

namespace lacuna::host {

void ChuteCalls::Open(uint64_t count_max, Outbox& outbox, WorkerLink& worker) {
  const Timeline::Wait wait(activity_.timeline, Phase::kClient);
  if (std::exchange(was_asked_, true) || count_max == 0 || !outbox.AwaitClient()) return;
  const size_t count =
      std::min<size_t>({count_max, outbox.observer().ChutesWanted(), kPassedDescriptorsMax});
  std::vector<net::Socket> workers_ends;
  std::vector<net::Socket> clients_ends;
  std::vector<int> descriptors;
  while (descriptors.size() < count) {
    auto ends = WorkerLink::MakePair();
    if (!ends.ok()) return;
    workers_ends.push_back(std::move(ends->first));
    descriptors.push_back(clients_ends.emplace_back(std::move(ends->second)).fd());
  }
  if (outbox.observer().GiveChutes(descriptors)) worker.SendSockets(workers_ends);
}

void ChuteCalls::TakeNote(const Message& note) {
  if (note.kind == Kind::kChuteWait) {
    wait_.emplace(activity_.timeline, Phase::kClient);
    return;
  }
  wait_.reset();
  const uint64_t bytes = ByteReader(note.body).U64();
  activity_.bytes_sent += bytes - std::exchange(bytes_sent_, bytes);
}

}  // namespace lacuna::host
