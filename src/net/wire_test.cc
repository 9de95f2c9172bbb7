#include "net/wire.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"

namespace lacuna::net {
namespace {

TEST(Wire, EveryCallParsesFromItsOwnPath) {
  for (int i = 0; i <= static_cast<int>(Call::kSuspect); ++i) {
    const auto call = static_cast<Call>(i);
    const auto route = ParseRoute(MethodOf(call), PathOf(call, "ticks", Sha256("x")));
    ASSERT_OK(route);
    EXPECT_EQ(route->call, call);
  }
  EXPECT_EQ(ParseRoute("GET", PathOf(Call::kGetFile, "t", Sha256("x")))->file, Sha256("x"));
}

TEST(Wire, PathsThatNameNoCallOrLeaveTheFolderAreRefused) {
  for (const char* path : {"", "/", "/v2/tables", "/v1/tables/", "/v1/tables/t", "/v1/tables/t/",
                           "/v1/tables/../head", "/v1/tables/t/files/", "/v1/tables/t/files/.."}) {
    EXPECT_FALSE(ParseRoute("GET", path).ok()) << path;
    EXPECT_FALSE(ParseRoute("POST", path).ok()) << path;
  }
}

TEST(Wire, EveryTruncationOfABatchIsRefused) {
  const std::vector<BlobId> blobs = {{BlobKind::kFile, Sha256("a")}, {BlobKind::kPage, Sha256("")}};
  const std::string encoded_blobs = EncodeBlobs(blobs);
  const std::string ranges = EncodeRanges({{Sha256("a"), 4, 100}, {Sha256("b"), 0, 0}});
  EXPECT_EQ(*DecodeBlobs(encoded_blobs), blobs);
  EXPECT_EQ(DecodeRanges(ranges)->front().length, 100);
  for (size_t size = 0; size < encoded_blobs.size(); ++size) {
    EXPECT_FALSE(DecodeBlobs(encoded_blobs.substr(0, size)).ok());
    EXPECT_FALSE(DecodeRanges(ranges.substr(0, size)).ok());
  }
  EXPECT_FALSE(DecodeRanges(EncodeRanges({{Sha256("a"), ~uint64_t{0}, 2}})).ok());
}

TEST(Wire, PresenceMustAnswerEveryItem) {
  const std::string encoded = EncodePresence({true, false, true});
  EXPECT_EQ(encoded.size(), PresenceBytes(3));
  EXPECT_EQ(*DecodePresence(encoded, 3), (std::vector<bool>{true, false, true}));
  EXPECT_FALSE(DecodePresence(encoded, 2).ok());
  EXPECT_FALSE(DecodePresence(std::string(encoded.size(), '\0'), 3).ok());
}

TEST(Wire, MetadataIsCompressedAndBounded) {
  const std::string page(100'000, 'p');
  std::string message;
  AppendMetadataItem(message, {ItemState::kHere, Compress(page)});
  AppendMetadataItem(message, {ItemState::kAskAgain, {}});
  EXPECT_LT(message.size(), 100);
  const auto items = DecodeMetadataItems(message);
  ASSERT_OK(items);
  ASSERT_EQ(items->size(), 2);
  EXPECT_EQ(*Decompress(items->front().compressed), page);
  EXPECT_FALSE(Decompress(items->front().compressed, page.size() - 1).ok());
  EXPECT_FALSE(Decompress("<html>").ok());
}

TEST(Wire, ErrorsKeepTheirCodeAndAForeignPageIsUnavailable) {
  const Error full = Fail(Code::kNoSpace, Reason::kDiskFull, "no room on /data");
  const Error decoded = DecodeError(HttpStatusOf(full), EncodeError(full));
  EXPECT_EQ(decoded.code, Code::kNoSpace);
  EXPECT_EQ(decoded.message, full.message);
  EXPECT_EQ(DecodeError(404, "<html>Not Found</html>").code, Code::kUnavailable);
}

TEST(Wire, ANumberThatIsNotWholeIsRefused) {
  EXPECT_OK(Decode<ExpireReply>(R"({"expired":[7],"remaining":1})"));
  EXPECT_FALSE(Decode<ExpireReply>(R"({"expired":[0.9],"remaining":1})").ok());
  EXPECT_FALSE(Decode<ExpireReply>(R"({"expired":[7],"remaining":7e92})").ok());
}

TEST(Wire, OnlyHarmlessRequestsHaveDefaults) {
  EXPECT_OK(Decode<HeadRequest>("{}"));
  EXPECT_FALSE(Decode<ExpireRequest>("{}").ok());
  EXPECT_FALSE(Decode<HeadReply>("{}").ok());
  const format::Token floor{"ticks", 42, Sha256("root")};
  EXPECT_EQ(Decode<HeadRequest>(Encode(HeadRequest{floor}))->floor, floor);
}

}  // namespace
}  // namespace lacuna::net
