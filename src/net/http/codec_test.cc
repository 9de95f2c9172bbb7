#include "net/http/codec.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"
#include "net/address.h"
#include "net/percent.h"

namespace lacuna::net {
namespace {

// The body, if `wire` holds a whole response.
Result<std::string> ReadResponse(std::string_view wire, size_t step) {
  MessageReader reader(MessageReader::Kind::kResponses);
  Response response;
  while (!wire.empty()) {
    const std::span<char> space = reader.Space();
    const size_t size = wire.copy(space.data(), std::min(step, space.size()));
    wire.remove_prefix(size);
    reader.Filled(size);
    LACUNA_ASSIGN(const bool ended, Deliver(reader, CollectInto(response, 1000)));
    if (ended) return response.body;
  }
  return Fail(Code::kUnavailable, Reason::Named("short"), "short");
}

TEST(MessageReader, NoPrefixOfAResponseIsComplete) {
  for (const std::string_view wire :
       {"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n"}) {
    for (size_t step = 1; step <= wire.size(); ++step) {
      EXPECT_EQ(*ReadResponse(wire, step), "hello");
      EXPECT_FALSE(ReadResponse(wire.substr(0, step - 1), 3).ok());
    }
  }
}

TEST(MessageReader, RefusesWhatIsNotFramedHttp) {
  std::string many_fields = "HTTP/1.1 200 OK\r\n";
  while (many_fields.size() < 2 * kHeadBytesMax) many_fields += "A: b\r\n";
  for (const std::string& wire : std::vector<std::string>{
           "HTTP/1.1 200 OK\r\n\r\nuntil the connection closes", "<html>Bad gateway</html>\r\n\r\n",
           "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
           "HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n", many_fields,
           "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + std::string(200'000, '0')}) {
    EXPECT_EQ(ReadResponse(wire, 1000).error().code, Code::kCorrupt) << wire.substr(0, 60);
  }
}

TEST(BodyFramer, HoldsABodyToItsLength) {
  std::vector<std::string_view> out;
  BodyFramer framer(3);
  ASSERT_OK(framer.Frame("ab", out));
  EXPECT_FALSE(framer.End(out).ok());
  EXPECT_FALSE(framer.Frame("cd", out).ok());
  ASSERT_OK(framer.Frame("c", out));
  EXPECT_OK(framer.End(out));
}

TEST(Percent, RoundTripsEveryByteAndRefusesBrokenEscapes) {
  std::string all;
  for (int byte = 0; byte < 256; ++byte) all += static_cast<char>(byte);
  EXPECT_EQ(PercentDecode(PercentEncode(all)), all);
  for (const char* text : {"%", "%4", "%4g", "%-1"}) EXPECT_FALSE(PercentDecode(text)) << text;
}

TEST(Address, ParsesWhatItPrints) {
  for (const char* text : {"origin-1.example.com:7700", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(Address::Parse(text)->ToString(), text);
  }
  for (const char* text : {"", "a", ":1", "a:", "a:65536", "a:-1", "a:1x", "::1:80", "a b:1",
                           "https://a:1", "10.0.0.256:1", "a..b:1"}) {
    EXPECT_FALSE(Address::Parse(text).ok()) << text;
  }
}

}  // namespace
}  // namespace lacuna::net
