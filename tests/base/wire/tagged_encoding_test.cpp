#include <gtest/gtest.h>

#include "base/wire/stored_value.h"

namespace obt {
namespace {

enum class OldCode { kUnknown, kFirst, kMaximum = kFirst };
enum class NewCode { kUnknown, kFirst, kSecond, kMaximum = kSecond };

struct OldRecord {
  std::uint64_t count = 7;
  std::string name;
  OldCode code = OldCode::kFirst;
  Bytes unknown_fields;

  OBT_FIELDS(count, name, code)
};

struct NewRecord {
  std::uint64_t count = 7;
  NewCode code = NewCode::kUnknown;
  std::optional<std::int32_t> offset;
  std::map<std::string, std::vector<Duration>> delays;
  std::variant<std::string, std::uint8_t> choice;
  IntervalSet ranges;
  std::array<std::uint8_t, 2> digest{};

  bool operator==(const NewRecord&) const = default;
  OBT_FIELDS(count, kRetiredField<std::string>, code, offset, delays, choice, ranges, digest)
  OBT_VERSION_1_FIELDS(count, kRetiredField<std::string>, code)
};

NewRecord create_record() {
  NewRecord record{0, NewCode::kSecond, 0, {{"", {}}, {"a", {0s, -1s}}}, std::uint8_t{0}, {}, {0, 9}};
  record.ranges.add_range({3, 900});
  return record;
}

TEST(TaggedEncodingTest, WritesTheProtocolBuffersWireFormat) {
  EXPECT_EQ(format_hex(encode_tagged(OldRecord{150, "ab", OldCode::kUnknown})), "08960112026162");
}

TEST(TaggedEncodingTest, PreservesZeroAndEmptyValues) {
  EXPECT_EQ(decode_tagged<NewRecord>(encode_tagged(create_record())), create_record());
  EXPECT_EQ(decode_tagged<std::vector<std::string>>(encode_tagged(std::vector<std::string>(2))).size(), 2U);
}

TEST(TaggedEncodingTest, OlderVersionForwardsUnknownFieldsUnchanged) {
  NewRecord record = create_record();
  EXPECT_EQ(decode_tagged<OldRecord>(encode_tagged(record)).code, OldCode::kUnknown);
  record.code = NewCode::kFirst;
  EXPECT_EQ(encode_tagged(decode_tagged<OldRecord>(encode_tagged(record))), encode_tagged(record));
}

TEST(TaggedEncodingTest, RejectsTruncationAndWrongWireType) {
  for (const char* hex : {"08", "120261", "0a00", "1001", "0000"}) {
    EXPECT_THROW(decode_tagged<OldRecord>(parse_hex(hex)), Error) << hex;
  }
}

TEST(StoredValueTest, ReadsBothVersionsAndRejectsLaterOnes) {
  const OldRecord record{128, "retired"};
  const NewRecord expected{128, NewCode::kFirst};
  EXPECT_EQ(decode_stored_value<NewRecord>(encode_value(record)), expected);
  EXPECT_EQ(decode_stored_value<NewRecord>(encode_stored_value(record)), expected);
  EXPECT_THROW(decode_stored_value<NewRecord>(parse_hex("800003")), Error);
}

}  // namespace
}  // namespace obt
