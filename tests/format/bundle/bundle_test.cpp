#include <gtest/gtest.h>

#include "format/bundle/transfer_bundle.h"
#include "format/manifest/random_payload.h"

namespace obt {
namespace {

// "hi" from ipn:1.1 to ipn:2.1. Wireshark reports both of its CRCs as good.
constexpr std::string_view kReferenceBundle =
    "9f8907040282028202018202820101820100821b000000ba43b74000011a05265c0044187537268601010002426869441ff585a4"
    "ff";
constexpr BundleAddress kAddress{.source = 101, .destination = 201};

Fragment create_fragment(std::uint64_t offset, std::uint64_t total_bytes) {
  Fragment fragment = generate_payload(1, kMinimumSegmentBytes);
  fragment.descriptor.id = {850'000'000'000, 0xfedcba9876543210};
  fragment.descriptor.size_bytes = total_bytes;
  fragment.offset = offset;
  if (offset > 0) fragment.begin_state.fill(7);
  return fragment;
}

Buffer encode_fragment(const Fragment& fragment) {
  return encode_fragment_bundle(kAddress, fragment).to_buffer();
}

Buffer rewrite_bundle(const Buffer& bytes, const std::function<void(Bundle&)>& edit) {
  Bundle bundle = decode_bundle(bytes);
  edit(bundle);
  return encode_bundle(bundle).to_buffer();
}

void expect_fragment(const Buffer& bytes, const Fragment& expected) {
  const auto fragment = std::get<Fragment>(decode_transfer_bundle(bytes));
  EXPECT_EQ(fragment.descriptor, expected.descriptor);
  EXPECT_EQ(fragment.offset, expected.offset);
  EXPECT_EQ(fragment.begin_state, expected.begin_state);
  EXPECT_EQ(fragment.end_state, expected.end_state);
  EXPECT_TRUE(std::ranges::equal(fragment.data.get_view(), expected.data.get_view()));
}

TEST(BundleTest, DecodesAndReproducesTheReferenceBundle) {
  const Bundle bundle = decode_bundle(Buffer::copy_from(parse_hex(kReferenceBundle)));
  EXPECT_EQ(bundle.primary.source, (EndpointId{1, 1}));
  EXPECT_EQ(bundle.primary.destination, (EndpointId{2, 1}));
  EXPECT_EQ(bundle.primary.lifetime_ms, 86'400'000U);
  EXPECT_EQ(as_text(bundle.payload.get_view()), "hi");
  EXPECT_EQ(format_hex(encode_bundle(bundle).to_buffer().get_view()), kReferenceBundle);
}

TEST(BundleTest, RejectsEveryTruncationAndEveryBitError) {
  const Buffer bytes = encode_fragment(generate_payload(1, 20));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_bundle(bytes.get_slice(0, size)), Error) << "size=" << size;
  }
  for (std::size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
    const Buffer altered = Buffer::copy_from(bytes.get_view());
    altered.data()[bit_index / 8] ^= 1 << bit_index % 8;
    EXPECT_THROW(decode_bundle(altered), Error) << "bit_index=" << bit_index;
  }
}

TEST(BundleTest, SplitsAnAggregatedBlock) {
  const Buffer block = Buffer::copy_from(parse_hex(fmt::format("{0}{0}", kReferenceBundle)));
  const std::vector<Buffer> bundles = split_bundles(block);
  ASSERT_EQ(bundles.size(), 2U);
  EXPECT_EQ(format_hex(bundles[1].get_view()), kReferenceBundle);
  EXPECT_THROW(decode_bundle(block), Error);
}

TEST(BundleTest, RejectsRepeatedBlockNumberAndPrimaryBlockWithoutCrc) {
  EXPECT_THROW(decode_bundle(encode_bundle({.extensions = {{7, 2}, {10, 2}}}).to_buffer()), Error);
  EXPECT_THROW(decode_bundle(encode_bundle({.primary = {.crc_type = CrcType::kNone}}).to_buffer()), Error);
}

TEST(TransferBundleTest, CarriesFragmentsWithBoundedOverhead) {
  for (Fragment fragment :
       {create_fragment(0, kMinimumSegmentBytes), create_fragment(0, kGibibyte),
        create_fragment(kGibibyte, 2 * kGibibyte), create_fragment(39 * kGibibyte, 40 * kGibibyte)}) {
    for (const Direction direction : {Direction::kPush, Direction::kPull}) {
      fragment.descriptor.direction = direction;
      expect_fragment(encode_fragment(fragment), fragment);
      EXPECT_LE(encode_fragment(fragment).size() - fragment.data.size(), 165U);
    }
  }
}

TEST(TransferBundleTest, DeliversInnerStatesAndAlignedData) {
  const Fragment sent = slice_fragment(generate_payload(1, kMebibyte), {kMebibyte / 4, kMebibyte});
  const EncodedBundle bundle = encode_fragment_bundle(kAddress, sent, CrcType::kNone);
  const Buffer buffer = allocate_bundle_buffer(bundle.size());
  bundle.copy_bytes(0, buffer.get_view());
  auto received = std::get<Fragment>(decode_transfer_bundle(buffer));
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(received.data.data()) % kDirectIoAlignment, 0);
  EXPECT_EQ(received.inner_states, sent.inner_states);
  EXPECT_TRUE(verify_fragment(received));
}

TEST(TransferBundleTest, DecodesTheCompleteSegmentsOfAPartialBundle) {
  constexpr std::uint64_t kSegment = kMinimumSegmentBytes;
  const Fragment sent = slice_fragment(generate_payload(1, kMebibyte), {2 * kSegment, 10 * kSegment});
  const EncodedBundle bundle = encode_fragment_bundle(kAddress, sent, CrcType::kNone);
  const std::size_t gap_offset = bundle.head.size() + 2 * kSegment;
  const std::size_t size = bundle.head.size() + 7 * kSegment - 1;
  PartialBundle partial{bundle.to_buffer().get_slice(0, size), {{0, gap_offset}, {gap_offset + 1, size}}};
  IntervalSet ranges;
  for (Fragment& fragment : decode_partial_bundle(partial)) {
    EXPECT_TRUE(verify_fragment(fragment));
    ranges.add_range(fragment.get_range());
  }
  EXPECT_EQ(ranges, IntervalSet({{2 * kSegment, 4 * kSegment}, {5 * kSegment, 8 * kSegment}}));

  partial.received_ranges.remove_range({100, 101});
  EXPECT_TRUE(decode_partial_bundle(partial).empty());
}

TEST(TransferBundleTest, CarriesEveryDocumentType) {
  for (int index = 0; index <= static_cast<int>(DocumentType::kMaximum); ++index) {
    const Document sent{static_cast<DocumentType>(index), Buffer::copy_from(as_bytes("content"))};
    const auto received =
        std::get<Document>(decode_transfer_bundle(encode_document_bundle(kAddress, sent).to_buffer()));
    EXPECT_EQ(received.type, sent.type);
    EXPECT_EQ(as_text(received.data.get_view()), "content");
  }
}

TEST(TransferBundleTest, IgnoresTheBlocksThatRelaysAdd) {
  const Fragment fragment = create_fragment(37 * kGibibyte, 39 * kGibibyte);
  const Bytes age{0};
  const Buffer relayed = rewrite_bundle(encode_fragment(fragment), [&](Bundle& bundle) {
    bundle.extensions.insert(
        bundle.extensions.begin(),
        {{7, 3, kBlockDeletesBundleIfUnknown, CrcType::kNone, age}, {193, 4, 1, CrcType::kCrc32c, age}});
  });
  expect_fragment(relayed, fragment);
}

TEST(TransferBundleTest, RejectsInvalidFragments) {
  const Buffer valid = encode_fragment(create_fragment(kMebibyte, kGibibyte));
  const std::vector<std::function<void(Bundle&)>> edits = {
      [](Bundle& bundle) { bundle.primary.fragment->offset += 1; },
      [](Bundle& bundle) { bundle.primary.fragment->offset = -std::uint64_t{kMinimumSegmentBytes}; },
      [](Bundle& bundle) { bundle.primary.fragment->total_bytes = kMebibyte; },
      [](Bundle& bundle) { bundle.primary.fragment->total_bytes = kMaximumPayloadBytes + 1; },
      [](Bundle& bundle) { bundle.primary.destination.service = 1; },
      [](Bundle& bundle) { bundle.payload = bundle.payload.get_slice(0, 100); },
      [](Bundle& bundle) { bundle.extensions.clear(); },
      [](Bundle& bundle) {
        bundle.extensions.push_back({250, 9, kBlockDeletesBundleIfUnknown});
      }};
  for (const auto& edit : edits) {
    EXPECT_THROW(decode_transfer_bundle(rewrite_bundle(valid, edit)), Error)
        << "index=" << &edit - edits.data();
  }
}

}  // namespace
}  // namespace obt
