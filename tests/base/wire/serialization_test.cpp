#include "base/wire/serialization.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

enum class Color { kRed, kBlue, kMaximum = kBlue };

struct Record {
  std::uint64_t count = 0;
  std::int64_t difference = 0;
  Color color = Color::kRed;
  WallTime time;
  std::optional<std::string> name;
  std::array<std::uint8_t, 2> tag{};
  std::map<std::uint32_t, Bytes> entries;
  std::vector<std::variant<bool, IntervalSet>> alternatives;

  bool operator==(const Record&) const = default;
  OBT_FIELDS(count, difference, color, time, name, tag, entries, alternatives)
};

Record create_record() {
  return {UINT64_MAX,
          INT64_MIN,
          Color::kBlue,
          WallTime(-5s),
          "name",
          {1, 2},
          {{7, {8, 9}}, {10, {}}},
          {true, IntervalSet{{0, 1}, {5, UINT64_MAX}}}};
}

TEST(SerializationTest, RoundTripsEveryFieldType) {
  EXPECT_EQ(decode_value<Record>(encode_value(create_record())), create_record());
}

TEST(SerializationTest, ProducesDocumentedBytes) {
  EXPECT_EQ(format_hex(encode_value(300U)), "ac02");
  EXPECT_EQ(format_hex(encode_value(-2)), "03");
  EXPECT_EQ(format_hex(encode_value(std::string("ab"))), "026162");
  EXPECT_EQ(format_hex(encode_value(IntervalSet{{1, 3}, {7, 8}})), "0201020401");
}

TEST(SerializationTest, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = encode_value(create_record());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_value<Record>(ByteView(bytes).first(size)), Error) << "size=" << size;
  }
  bytes.push_back(0);
  EXPECT_THROW(decode_value<Record>(bytes), Error);
}

TEST(SerializationTest, RejectsOutOfRangeValues) {
  using Alternatives = std::variant<bool, Color>;
  EXPECT_THROW(decode_value<bool>(parse_hex("02")), Error);
  EXPECT_THROW(decode_value<Color>(parse_hex("02")), Error);
  EXPECT_THROW(decode_value<Alternatives>(parse_hex("0200")), Error);
  EXPECT_THROW(decode_value<std::uint8_t>(parse_hex("8002")), Error);
  EXPECT_THROW(decode_value<std::uint64_t>(parse_hex("ffffffffffffffffff02")), Error);
  EXPECT_THROW(decode_value<std::vector<std::string>>(parse_hex("ffffffffff01")), Error);
  EXPECT_THROW(decode_value<IntervalSet>(parse_hex("01ffffffffffffffffff0101")), Error);
}

TEST(BytesTest, Crc32cMatchesStandardCheckValue) {
  EXPECT_EQ(compute_crc32c(as_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_crc32c(as_bytes("6789"), compute_crc32c(as_bytes("12345"))), 0xe3069283);
}

}  // namespace
}  // namespace obt
