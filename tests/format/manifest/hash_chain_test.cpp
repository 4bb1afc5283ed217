#include "format/manifest/hash_chain.h"

#include <gtest/gtest.h>

#include "format/manifest/random_payload.h"

namespace obt {
namespace {

constexpr std::uint64_t kSegment = kMinimumSegmentBytes;

TEST(HashChainTest, MatchesTheFips180Examples) {
  EXPECT_EQ(format_hex(compute_sha256({})),
            "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(format_hex(compute_sha256(as_bytes("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  HashChainBuilder builder(kSegment);
  for (int index = 0; index < 1000; ++index) builder.append_bytes(Bytes(1000, 'a'));
  EXPECT_EQ(format_hex(builder.get_digest()),
            "cdc76e5c9914fb9281a1c7e284d73e67f1809a48a497200e046d39ccc7112cd0");
  EXPECT_EQ(builder.take_begin_states().size(), 62);
}

TEST(HashChainTest, ResumesWhereTheBitCountExceeds32Bits) {
  const Bytes block(kMebibyte, 1);
  Sha256Hasher hasher;
  for (int count = 0; count < 513; ++count) hasher.append_bytes(block);
  EXPECT_EQ(Sha256Hasher(hasher.get_state(), 513 * kMebibyte).get_digest(), hasher.get_digest());
}

TEST(HashChainTest, VerificationYieldsTheInnerStatesAtEveryPaddingEdge) {
  for (const std::uint32_t segment : {kMinimumSegmentBytes, kMaximumSegmentBytes}) {
    for (const std::uint64_t size : {1U, 55U, 56U, 64U, segment - 1, segment, segment + 1, 37 * segment}) {
      const Fragment expected = generate_payload(size, size, segment);
      Fragment fragment = expected;
      EXPECT_TRUE(verify_fragment(fragment)) << size;
      fragment.inner_states.clear();
      EXPECT_TRUE(verify_fragment(fragment)) << size;
      EXPECT_EQ(fragment.inner_states, expected.inner_states);
    }
  }
}

TEST(HashChainTest, RejectsExactlyTheCorruptFragmentsOfABatch) {
  SeededRandom random(1);
  const Fragment payload = generate_payload(1, 200 * kSegment + 9);
  std::vector<Fragment> fragments;
  std::vector<bool> expected;
  for (std::uint64_t offset = 0; offset < payload.data.size(); offset = fragments.back().get_range().end) {
    const std::uint64_t end = std::min(offset + random.draw_integer(1, 4) * kSegment, payload.data.size());
    Fragment& fragment = fragments.emplace_back(slice_fragment(payload, {offset, end}));
    if (random.draw_bool(0.5)) fragment.inner_states.clear();
    const std::uint64_t fault = random.draw_integer(0, 6);
    if (fault == 0) fragment.data.data()[random.draw_integer(0, end - offset - 1)] ^= 1;
    if (fault == 1) fragment.begin_state[3] ^= 1;
    if (fault == 2) fragment.end_state[31] ^= 1;
    expected.push_back(fault > 2);
  }
  std::vector<Fragment*> pointers(fragments.size());
  std::ranges::transform(fragments, pointers.begin(), [](Fragment& fragment) { return &fragment; });
  EXPECT_EQ(verify_fragments(pointers), expected);
}

TEST(HashChainTest, RejectsInvalidRangesAndDescriptors) {
  const std::vector<std::function<void(Fragment&)>> mutations = {
      [](Fragment& fragment) { fragment.offset += 64; },
      [](Fragment& fragment) { fragment.offset = 0; },
      [](Fragment& fragment) { fragment.offset = -kSegment; },
      [](Fragment& fragment) { fragment.data = {}; },
      [](Fragment& fragment) { fragment.inner_states[0][0] ^= 1; },
      [](Fragment& fragment) { fragment.descriptor.segment_bytes = 0; },
      [](Fragment& fragment) { fragment.descriptor.size_bytes = 3 * kSegment; },
      [](Fragment& fragment) { fragment.descriptor.size_bytes = kMaximumPayloadBytes + 1; }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    Fragment fragment = slice_fragment(generate_payload(1, 4 * kSegment), {kSegment, 3 * kSegment});
    mutations[index](fragment);
    EXPECT_FALSE(verify_fragment(fragment)) << "mutation " << index;
  }
}

}  // namespace
}  // namespace obt
