#include <gtest/gtest.h>

#include "transport/link/ltp/segment.h"

namespace obt::ltp {
namespace {

std::string encode_header_as_hex(const Segment& segment) {
  Bytes bytes(get_header_size(segment));
  EXPECT_EQ(write_header(segment, bytes), bytes.size());
  return format_hex(bytes);
}

Segment decode_segment(const Bytes& bytes) {
  Decoder decoder(bytes);
  Segment segment = read_segment(decoder);
  EXPECT_TRUE(decoder.get_remaining().empty());
  return segment;
}

TEST(LtpSegmentTest, EncodesTheSdnvExamplesOfRfc5326) {
  EXPECT_EQ(encode_header_as_hex({.type = SegmentType::kReportAcknowledgment,
                                  .originator = 0x7f,
                                  .session_number = 0xabc,
                                  .report_serial = 0x4234}),
            "097f953c00818434");
}

TEST(LtpSegmentTest, ReportHasUpperBoundFirstAndClaimsRelativeToLowerBound) {
  const Segment report{.type = SegmentType::kReport,
                       .originator = 1,
                       .session_number = 2,
                       .checkpoint_serial = 4,
                       .report_serial = 3,
                       .range = {1000, 6000},
                       .claims = {{1000, 3000}, {4000, 4500}}};
  const std::string expected = "080102000304ae70876802008f5097388374";
  EXPECT_EQ(encode_header_as_hex(report), expected);
  const Segment decoded = decode_segment(parse_hex(expected));
  EXPECT_EQ(decoded.range, report.range);
  EXPECT_EQ(decoded.claims, report.claims);
}

TEST(LtpSegmentTest, SkipsHeaderAndTrailerExtensions) {
  const Bytes bytes = parse_hex("03010721c001aac10001000264006869c202bbcc");
  const Segment segment = decode_segment(bytes);
  EXPECT_EQ(segment.checkpoint_serial, 100U);
  EXPECT_EQ(as_text(segment.data), "hi");
}

TEST(LtpSegmentTest, RejectsMalformedSegments) {
  for (const char* hex : {
           "1901010001",                    // Version 1.
           "05010100",                      // An undefined type.
           "00010100010000",                // Empty data.
           "0001010001000268",              // Truncated data.
           "09010100ffffffffffffffffff7f",  // A 70-bit SDNV.
           "080101000101050a00",            // The lower bound exceeds the upper bound.
           "0801010001010a00010506",        // A claim exceeds the upper bound.
           "080101000101050500",            // The bounds are equal.
           "0801010001010a000205020002",    // The claims descend.
           "0801010000010a00010002",        // Report serial 0.
           "0901010000",                    // Its acknowledgment.
           "03010100010001000068",          // Checkpoint serial 0.
       }) {
    EXPECT_THROW(decode_segment(parse_hex(hex)), Error) << hex;
  }
}

}  // namespace
}  // namespace obt::ltp
