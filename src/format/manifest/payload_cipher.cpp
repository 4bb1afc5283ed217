#include "format/manifest/payload_cipher.h"

#include <boost/endian/conversion.hpp>

#include "base/security/keyed_hash.h"

namespace obt {

PayloadCipher::PayloadCipher(const PayloadSecret& secret, const Sha256Digest& payload_sha256)
    : cipher_(compute_keyed_hash<Aes256Ctr::Key>(secret, {as_bytes("obt payload key 1"), payload_sha256})) {}

// Without stored checksums, a copy of the plaintext is the reference: comparing it is faster than two CRCs.
void PayloadCipher::encrypt_fragment(Fragment& fragment) const {
  OBT_CHECK(!fragment.descriptor.is_encrypted);
  const Fragment original = fragment;  // Shares the data.
  const bool has_checksums = !original.checksums.empty();
  fragment.checksums.resize(fragment.count_segments());
  transform_hash_states(fragment);
  const Buffer scratch = Buffer::allocate(2 * fragment.get_segment_range(0).size());
  for (std::size_t index = 0; index < fragment.checksums.size(); ++index) {
    const Range range = fragment.get_segment_range(index);
    const MutableByteView segment = fragment.get_bytes(range);
    const MutableByteView decrypted = scratch.get_view().first(range.size());
    const MutableByteView plaintext = scratch.get_view().last(range.size());
    const HashState& begin_state = fragment.get_state_at(range.begin);
    const HashState& end_state = fragment.get_state_at(range.end);
    if (!has_checksums) std::copy_n(segment.data(), segment.size(), plaintext.data());
    transform_segment(end_state, segment, segment);
    fragment.checksums[index] =
        compute_segment_checksum(range.begin, begin_state, end_state, compute_crc32c(segment));
    transform_segment(end_state, segment, decrypted);
    const HashState decrypted_begin_state = transform_hash_state(range.begin, begin_state);
    const HashState decrypted_end_state = transform_hash_state(range.end, end_state);
    const bool is_intact =
        has_checksums ? compute_segment_checksum(range.begin, decrypted_begin_state, decrypted_end_state,
                                                 compute_crc32c(decrypted)) == original.checksums.at(index)
                      : as_text(decrypted) == as_text(plaintext) &&
                            decrypted_begin_state == original.get_state_at(range.begin) &&
                            decrypted_end_state == original.get_state_at(range.end);
    if (!is_intact) {
      throw Error(ErrorCode::kIo, "the segment at offset {} of payload {} changed in memory", range.begin,
                  to_string(fragment.descriptor.id));
    }
  }
  fragment.descriptor.is_encrypted = true;
}

void PayloadCipher::decrypt_fragment(Fragment& fragment) const {
  OBT_CHECK(fragment.descriptor.is_encrypted);
  for (std::size_t index = 0; index < fragment.count_segments(); ++index) {
    const Range range = fragment.get_segment_range(index);
    transform_segment(fragment.get_state_at(range.end), fragment.get_bytes(range), fragment.get_bytes(range));
  }
  transform_hash_states(fragment);
  fragment.checksums.clear();
  fragment.descriptor.is_encrypted = false;
}

std::vector<HashState> PayloadCipher::transform_slice_states(std::vector<HashState> states) const {
  for (std::size_t index = 0; index < states.size(); ++index)
    states[index] = transform_state(StateKind::kSlice, index, states[index]);
  return states;
}

Bytes PayloadCipher::transform_member_checksums(Bytes checksums) const {
  if (!checksums.empty())
    cipher_.transform_bytes({static_cast<std::uint8_t>(StateKind::kMembers)}, checksums, checksums);
  return checksums;
}

HashState PayloadCipher::transform_state(StateKind kind, std::uint64_t position, HashState state) const {
  Aes256Ctr::Nonce nonce{static_cast<std::uint8_t>(kind)};
  boost::endian::store_big_u64(nonce.data() + nonce.size() - sizeof position, position);
  cipher_.transform_bytes(nonce, state, state);
  return state;
}

// The state at offset 0 is a constant, which bundles omit.
HashState PayloadCipher::transform_hash_state(std::uint64_t boundary, const HashState& state) const {
  return boundary == 0 ? state : transform_state(StateKind::kPayload, boundary, state);
}

void PayloadCipher::transform_hash_states(Fragment& fragment) const {
  OBT_CHECK(fragment.inner_states.size() + 1 == fragment.count_segments());
  fragment.begin_state = transform_hash_state(fragment.offset, fragment.begin_state);
  for (std::size_t index = 0; index < fragment.inner_states.size(); ++index) {
    HashState& state = fragment.inner_states[index];
    state = transform_hash_state(fragment.get_segment_range(index).end, state);
  }
  fragment.end_state = transform_hash_state(fragment.get_range().end, fragment.end_state);
}

void PayloadCipher::transform_segment(const HashState& encrypted_end_state, ByteView input,
                                      MutableByteView output) const {
  Aes256Ctr::Nonce nonce;
  std::copy_n(encrypted_end_state.begin(), nonce.size(), nonce.begin());
  cipher_.transform_bytes(nonce, input, output);
}

}  // namespace obt
