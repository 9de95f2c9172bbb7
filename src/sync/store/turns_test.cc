#include "sync/store/turns.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace lacuna::sync {
namespace {

TEST(Turns, TheOldestDownloadGoesFirstWheneverItAsked) {
  Turns turns(2);
  const auto stays = turns.Take(9);
  auto ends = turns.Take(9);
  std::vector<uint64_t> order;
  {
    std::vector<std::jthread> threads;
    for (const uint64_t download : {3, 1, 2, 1}) {
      threads.emplace_back([&, download] {
        const auto turn = turns.Take(download);
        order.push_back(download);
      });
      while (turns.waiting() < threads.size()) std::this_thread::yield();
    }
    ends.reset();
  }
  EXPECT_EQ(order, (std::vector<uint64_t>{1, 1, 2, 3}));
}

}  // namespace
}  // namespace lacuna::sync
