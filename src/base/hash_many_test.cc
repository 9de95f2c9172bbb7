#include "base/hash_many.h"

#include <gtest/gtest.h>

#include <random>

namespace lacuna {
namespace {

void ExpectSameAsOneByOne(const std::vector<std::string>& messages) {
  std::vector<HashedBytes> hashed = HashedBytes::Each(messages);
  ASSERT_EQ(hashed.size(), messages.size());
  for (size_t i = 0; i < messages.size(); ++i) {
    EXPECT_EQ(hashed[i].sha256(), Sha256(messages[i]))
        << "message " << i << " of " << messages.size() << " has " << messages[i].size();
    EXPECT_EQ(std::move(hashed[i]).Take(), messages[i]);
  }
}

TEST(HashManyTest, EveryLengthAroundThePaddingIsRightAtEveryWidth) {
  for (const size_t count : {0, 1, 2, 3, 9, 16, 17}) {
    for (size_t length = 0; length <= 200; ++length) {
      std::vector<std::string> messages(count);
      for (std::string& message : messages) message = RandomBytes(length);
      ExpectSameAsOneByOne(messages);
    }
  }
}

TEST(HashManyTest, MessagesOfUnlikeLengthsKeepTheirOwnDigests) {
  for (size_t count = 1; count <= 50; ++count) {
    std::minstd_rand random(count);
    std::vector<std::string> messages(count);
    for (std::string& message : messages) {
      const size_t length_max = size_t{1} << (random() % 18);
      message = RandomBytes(random() % length_max);
    }
    ExpectSameAsOneByOne(messages);
  }
}

}  // namespace
}  // namespace lacuna
