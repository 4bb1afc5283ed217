#include "api/http_message.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

TEST(HttpTargetTest, EveryByteOfAValueSurvivesARoundTrip) {
  std::string value;
  for (int byte = 0; byte < 256; ++byte) value += static_cast<char>(byte);
  const HttpTarget expected{"/v1/pushes", {{"name", value}, {"stream", "a+b %41\r\n"}}};
  const HttpTarget actual = parse_target(format_target(expected));
  EXPECT_EQ(actual.path, expected.path);
  EXPECT_EQ(actual.query, expected.query);
}

TEST(HttpTargetTest, DecodesFormEncodingOnceAndKeepsIncompleteEscapes) {
  const QueryParameters expected{{"a b", "c d"}, {"once", "%41"}, {"partial", "%4z%"}, {"case", "\u00e9"}};
  EXPECT_EQ(parse_target("/?a+b=c%20d&once=%2541&partial=%4z%&case=%c3%A9&empty=&flag").query, expected);
}

}  // namespace
}  // namespace obt
