// What another release wrote is refused as such, and never read or taken for damage. This is the
// lowest folder that sees every binary message.
// tests/e2e/compatibility/test_later_formats_are_refused.py has the files.
#include <gmock/gmock.h>

#include "fill/peer/message.h"
#include "format/format_testing.h"
#include "net/rendezvous_wire.h"
#include "net/wire.h"

namespace lacuna::fill {
namespace {

using testing::HasSubstr;

// `parse` must take `bytes`, and refuse them once the format's number at `place` is a later one.
void ExpectLaterFormatRefused(std::string bytes, size_t place, const auto& parse) {
  ASSERT_TRUE(parse(bytes).ok());
  bytes.at(place) = static_cast<char>(bytes.at(place) + 4);
  const auto parsed = parse(bytes);
  ASSERT_FALSE(parsed.ok());
  EXPECT_EQ(parsed.error().reason, Reason::kUnknownFormat);
  EXPECT_THAT(parsed.error().message, HasSubstr("upgrade"));
}

TEST(OtherFormats, RootsAndPages) {
  format::TestTable table;
  format::Root root = table.Append(format::MakeTestFile());
  root.dropped_columns = {"old"};  // This takes the newest format.
  ExpectLaterFormatRefused(root.Encode(), 4,
                           [](const std::string& bytes) { return format::Root::Parse(bytes); });
  for (const auto& [id, page] : table.pages.pages) {
    ExpectLaterFormatRefused(std::string(page->bytes()), 4, [](const std::string& bytes) {
      return format::Page::Parse(bytes, Sha256(bytes));
    });
  }
}

TEST(OtherFormats, BatchesForOrigins) {
  ExpectLaterFormatRefused(net::EncodeBlobs({{net::BlobKind::kPage, Sha256("a")}}), 3,
                           net::DecodeBlobs);
  ExpectLaterFormatRefused(net::EncodeRanges({{Sha256("a"), 4, 100}}), 3, net::DecodeRanges);
  ExpectLaterFormatRefused(net::EncodePresence({true}), 3,
                           [](std::string_view bytes) { return net::DecodePresence(bytes, 1); });
  std::string items;
  net::AppendMetadataItem(items, {net::ItemState::kHere, "zstd"});
  ExpectLaterFormatRefused(items, 3, net::DecodeMetadataItems);
}

TEST(OtherFormats, Rendezvous) {
  ExpectLaterFormatRefused(net::EncodeAnnouncement({}), 3, net::DecodeAnnouncement);
  ExpectLaterFormatRefused(net::EncodeIntroduction({}), 3, net::DecodeIntroduction);
}

TEST(OtherFormats, APeersGreeting) {
  std::string hello;
  peer::AppendMessage(hello, peer::Hello{});
  ExpectLaterFormatRefused(hello, hello.find("LPP") + 3,
                           [](std::string_view bytes) { return peer::TakeMessage(bytes); });
}

}  // namespace
}  // namespace lacuna::fill
