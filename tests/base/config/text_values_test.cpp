#include "base/config/text_values.h"

#include "base/config/temporary_text_file.h"

namespace obt {
namespace {

TEST(TextValuesTest, ParsesSpellingsOfOneTime) {
  for (const char* text : {"2027-01-18T13:01:00Z",
                           "2027-01-18T13:01:00.000000000Z",
                           "2027-01-18 13:01",
                           "2027-01-18T08:01:00-05:00",
                           "2027-01-18T18:31:00+0530",
                           "2027-01-18T12:31:00-00:30",
                           "2027-01-18 13:01:00 UTC",
                           "2027/01/18-13:01:00",
                           "18 Jan 2027 13:01:00.000",
                           "18-JAN-2027 13:01",
                           "18.01.2027 13:01:00",
                           "1/18/2027 1:01:00 PM",
                           "18/1/2027 13:01",
                           "20270118T130100Z",
                           "20270118T130100.000Z",
                           "Jan 18, 2027 1:01 PM",
                           "2027-01-19T00:01:00+11:00",
                           "1/18/27 13:01",
                           "18.01.27 13:01",
                           " 2027-01-18t13:01:00z "}) {
    EXPECT_EQ(format_time(parse_time(text)), "2027-01-18T13:01:00.000Z") << text;
  }
}

TEST(TextValuesTest, PreservesFractionalSeconds) {
  for (const char* text : {"2027-01-08T12:01:00.250Z", "2027-01-08T12:01:59.999999999Z"}) {
    EXPECT_EQ(format_time(parse_time(text)), text);
  }
}

TEST(TextValuesTest, RejectsInvalidAndAmbiguousTimes) {
  for (const char* text : {"", "12", "2027-02-30T00:00:00Z", "2027-01-08T25:00:00Z", "9999-01-01T00:00:00Z",
                           "2027-01-08T12:00:00 EST", "18/1/27 12:00", "2027-01-08T12:00:00Z$",
                           "2027/01/08-12:1-:00", "2027-01-08T12:00:99999999999Z", "2027-01-08T12:0105",
                           "2027-01-08 12:01 05", "2027-01-08 12:01 2027", "2027-01-08T12:01+05:75"}) {
    EXPECT_THROW(parse_time(text), Error) << text;
  }
  EXPECT_THAT([] { parse_time("1/8/2027 12:01"); }, throws_error_with("ambiguous"));
}

TEST(TextValuesTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("90"), 90s);
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("1.5 H"), 90min);
  EXPECT_EQ(parse_duration("1 day 3 Hours"), 27h);
  EXPECT_EQ(parse_duration("1d2h30m"), 26h + 30min);
  for (const char* text : {"", "-1", "1h30", "nan", "1e30", "5 months", "1M", "h", "1 30m", "8.1.2027 12h"}) {
    EXPECT_THROW(parse_duration(text), Error) << text;
  }
}

TEST(TextValuesTest, ParsesByteSizes) {
  EXPECT_EQ(parse_byte_size("2000000000001"), 2'000'000'000'001U);
  EXPECT_EQ(parse_byte_size("2.5E+09"), 2'500'000'000U);
  EXPECT_EQ(parse_byte_size("40gb"), 40'000'000'000U);
  EXPECT_EQ(parse_byte_size("64 KiB"), 65536U);
  for (const char* text : {"", "-1", "1.5", "1e30", "4 GB each"})
    EXPECT_THROW(parse_byte_size(text), Error) << text;
}

}  // namespace
}  // namespace obt
