#include "fill/peer/message.h"

#include <gtest/gtest.h>

namespace lacuna::fill::peer {
namespace {

std::vector<Message> OneOfEach() {
  const std::vector<Digest> hashes = {Sha256("a"), Sha256("b")};
  return {Hello{UINT64_MAX, "rack-1"},
          Want{7, "ticks", PieceKind::kFooter, ListId("ticks", PieceKind::kFooter, hashes)},
          List{7, hashes},
          Request{7, 1},
          Done{7},
          AskList{7},
          Offer{7, {0, 1, 2, 9, 11, 12, kListPiecesMax - 1}},
          Data{7, 1, 100, "bytes"},
          Decline{7, 1, true},
          Ready{7},
          Closed{7},
          SiteClaim{7, 99, {3, 4, 8}},
          Revocations{.digest = "digest", .lists = "lists"},
          SiteNote{"note"}};
}

std::string Encoded(const Message& message) {
  std::string bytes;
  AppendMessage(bytes, message);
  return bytes;
}

TEST(PeerMessage, EveryTypeSurvivesARoundTrip) {
  std::string bytes;
  for (const Message& message : OneOfEach()) AppendMessage(bytes, message);
  ASSERT_EQ(OneOfEach().size(), std::variant_size_v<Message>);
  std::string_view rest = bytes;
  for (const Message& message : OneOfEach()) EXPECT_TRUE(*TakeMessage(rest) == message);
  EXPECT_TRUE(rest.empty());
}

TEST(PeerMessage, ADataHeadAndItsBytesMakeTheSameMessage) {
  const std::string bytes(300, 'x');
  const Data data{7, 200, 70'000, bytes};
  std::string head;
  AppendDataHead(head, data);
  EXPECT_EQ(head + bytes, Encoded(data));
}

TEST(PeerMessage, APartOfAMessageIsLeftForLater) {
  for (const Message& message : OneOfEach()) {
    const std::string bytes = Encoded(message);
    for (size_t length = 0; length < bytes.size(); ++length) {
      std::string_view rest(bytes.data(), length);
      EXPECT_FALSE(TakeMessage(rest)->has_value());
      EXPECT_EQ(rest.size(), length);
    }
  }
}

TEST(PeerMessage, UnsoundMessagesAreRejected) {
  std::string other_version = Encoded(Hello{1, ""});
  other_version.replace(other_version.find("LPP1"), 4, "LPP9");
  for (const std::string& bytes :
       {other_version, Encoded(Want{.table = "../etc"}), Encoded(Hello{1, std::string(129, 's')}),
        Encoded(Offer{1, {kListPiecesMax}}), std::string("\x63\0\0\0", 4),
        std::string("\x07\xff\xff\xff")}) {
    std::string_view rest = bytes;
    EXPECT_FALSE(TakeMessage(rest).ok());
  }
}

TEST(PeerMessage, AListIdDependsOnTableAndKind) {
  const std::vector<Digest> hashes = {Sha256("a")};
  EXPECT_NE(ListId("a", PieceKind::kChunk, hashes), ListId("b", PieceKind::kChunk, hashes));
  EXPECT_NE(ListId("a", PieceKind::kChunk, hashes), ListId("a", PieceKind::kPage, hashes));
}

TEST(DataStart, IsSeenAtEveryCutAfterItsHead) {
  const std::string bytes(300, 'x');
  std::string sent;
  AppendMessage(sent, Data{1, 700, 5, bytes});
  const size_t head_bytes = sent.size() - bytes.size();
  for (size_t cut = 0; cut < sent.size(); ++cut) {
    const auto start = PeekDataStart(std::string_view(sent).substr(0, cut));
    ASSERT_EQ(start.has_value(), cut >= head_bytes) << cut;
    if (!start) continue;
    EXPECT_EQ(start->rest_bytes, sent.size() - cut);
    EXPECT_EQ(start->data,
              (Data{1, 700, 5 + start->rest_bytes, bytes.substr(0, cut - head_bytes)}));
  }
  sent[head_bytes - 1] ^= 1;  // The length of its bytes no longer fits that of the message.
  EXPECT_FALSE(PeekDataStart(std::string_view(sent).substr(0, head_bytes + 1)));
}

}  // namespace
}  // namespace lacuna::fill::peer
