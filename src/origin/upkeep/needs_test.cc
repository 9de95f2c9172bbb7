#include "origin/upkeep/needs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <format>
#include <random>

namespace lacuna::origin {
namespace {

using Blobs = std::set<BlobId>;

class NeedsTest : public ::testing::Test {
 protected:
  Digest NewPage(std::vector<Digest> pages, std::vector<Digest> files) {
    const Digest id = ids_.emplace_back(Sha256(std::format("page {}", ids_.size())));
    pages_[id] = std::make_shared<PageLinks>(0, std::move(pages), std::move(files));
    return id;
  }

  // Returns how many pages that took.
  size_t Read(const std::function<bool()>& fails = [] { return false; }) {
    size_t read = 0;
    const auto reader = [&](const std::vector<Digest>& ids) {
      LinksById links;
      for (const Digest& id : ids) {
        if (!fails()) links[id] = pages_.at(id);
      }
      read += links.size();
      return links;
    };
    needs_.Read(reader, changed_);
    return read;
  }

  void Walk(const Digest& page, Blobs& blobs) {
    if (!blobs.insert({BlobKind::kPage, page}).second) return;
    for (const Digest& child : pages_.at(page)->pages) Walk(child, blobs);
    for (const Digest& file : pages_.at(page)->files) blobs.insert({BlobKind::kFile, file});
  }

  Blobs Needed() const { return {needs_.blobs().begin(), needs_.blobs().end()}; }

  std::vector<Digest> ids_;
  LinksById pages_;
  Needs needs_;
  std::vector<BlobId> changed_;
};

TEST_F(NeedsTest, ItIsExactWheneverItSaysThatItIsCompleteAndReportsEveryChange) {
  std::mt19937 random(1);
  for (uint64_t number = 1; number <= 1'000; ++number) {
    const Blobs before = Needed();
    changed_.clear();
    Digest root;
    for (int page = 0; page < 3; ++page) {
      std::vector<Digest> children(ids_.empty() ? 0 : random() % 3);
      for (Digest& child : children) {
        child = ids_[ids_.size() - 1 - (random() % std::min<size_t>(ids_.size(), 12))];
      }
      root = NewPage(children, std::vector(random() % 3, Sha256(std::to_string(random() % 30))));
    }
    needs_.Add({number, root}, changed_);
    Read([&] { return number % 4 != 0 && random() % 3 == 0; });
    while (needs_.versions().size() > 1 + (random() % 8)) {
      const auto place = static_cast<ptrdiff_t>(random() % needs_.versions().size());
      needs_.Remove(std::next(needs_.versions().begin(), place)->first, changed_);
    }

    Blobs truth;
    for (const auto& [kept, its_root] : needs_.versions()) Walk(its_root, truth);
    const Blobs after = Needed();
    ASSERT_TRUE(needs_.complete() || number % 4 != 0) << number;
    ASSERT_TRUE(needs_.complete() ? after == truth : std::ranges::includes(truth, after)) << number;
    std::vector<BlobId> difference;
    std::ranges::set_symmetric_difference(before, after, std::back_inserter(difference));
    ASSERT_TRUE(std::ranges::includes(Blobs(changed_.begin(), changed_.end()), difference));
  }
}

TEST_F(NeedsTest, AVersionCostsOnlyWhatItDoesNotShare) {
  std::vector<Digest> leaves(100);
  for (Digest& leaf : leaves) leaf = NewPage({}, {Sha256(std::to_string(ids_.size()))});
  const Digest shared = NewPage(leaves, {});
  needs_.Add({1, NewPage({shared, NewPage({}, {Sha256("old")})}, {})}, changed_);
  EXPECT_EQ(Read(), 103);

  changed_.clear();
  needs_.Add({2, NewPage({shared, NewPage({}, {Sha256("new")})}, {})}, changed_);
  EXPECT_EQ(Read(), 2);
  needs_.Remove(1, changed_);
  EXPECT_EQ(changed_.size(), 6);
  EXPECT_FALSE(needs_.Has({BlobKind::kFile, Sha256("old")}));
}

}  // namespace
}  // namespace lacuna::origin
