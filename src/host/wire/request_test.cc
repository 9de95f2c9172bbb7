#include "host/wire/request.h"

#include <arrow/table.h>
#include <gmock/gmock.h>

#include "base/result_testing.h"
#include "host/wire/frames.h"
#include "host/wire/user_data.h"

namespace lacuna::host {
namespace {

using ::testing::HasSubstr;

std::string Framed(FrameKind kind, const std::string& payload) {
  return FrameHead(kind, payload.size()) + payload;
}

TEST(Request, AMistypedKeyIsNamedWithItsNearestMatch) {
  Request request = *Request::FromJson(R"({"fromat": "csv"})");
  EXPECT_EQ(request.Text("format", "json"), "json");
  EXPECT_THAT(request.Check().error().message, HasSubstr("'fromat'; did you mean 'format'"));
}

TEST(Request, AValueOfTheWrongTypeIsNamed) {
  Request request = *Request::FromJson(R"({"limit": "1.5K", "at": [3]})");
  EXPECT_EQ(request.Size("limit"), 1500);
  EXPECT_TRUE(request.Texts("at").empty());
  EXPECT_EQ(request.Check().error().message, "'at' must be an array of strings, not [3]");
}

TEST(Request, DeepNestingIsRefusedWithoutRecursing) {
  const std::string nest = std::string(200'000, '[') + std::string(200'000, ']');
  const auto request = Request::FromJson(R"({"params": )" + nest + R"(, "sql": ""})");
  ASSERT_FALSE(request.ok());
  EXPECT_THAT(request.error().message, HasSubstr("nests deeper"));
}

TEST(Request, FramesCutInsideOneAreRefused) {
  const std::string first = Framed(FrameKind::kRequest, "{}");
  const std::string whole = first + Framed(FrameKind::kTable, "rows");
  EXPECT_THAT(Request::FromFrames(whole)->table_streams, ::testing::ElementsAre("rows"));
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_EQ(Request::FromFrames(whole.substr(0, size)).ok(), size == first.size()) << size;
  }
}

TEST(Params, TakeTheirTypesFromTheirValues) {
  const auto params = ParamsFromJson(
      Request::FromJson(R"({"params": [1, 18446744073709551615, [10, 2.5], "a", null, [1, 2e0]]})")
          ->Any("params"));
  ASSERT_OK(params);
  EXPECT_EQ((*params)->schema()->ToString(),
            "1: int64\n2: uint64\n3: list<item: decimal128(3, 1)>\n4: string\n5: null\n"
            "6: list<item: double>");
}

TEST(Params, AMixedListIsRefusedByName) {
  const auto params = ParamsFromJson(Json::parse(R"({"symbols": ["a", 1]})"));
  ASSERT_FALSE(params.ok());
  EXPECT_THAT(params.error().message, HasSubstr("parameter symbols"));
}

TEST(UserData, BytesThatAreNotArrowAreRefused) { EXPECT_FALSE(ReadUserData("not Arrow").ok()); }

}  // namespace
}  // namespace lacuna::host
