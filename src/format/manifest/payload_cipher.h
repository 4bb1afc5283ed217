// Encrypts the fragments of one payload for the nodes between its two ends. See docs/security.md.
#pragma once

#include "base/security/aes_ctr.h"
#include "format/manifest/fragment.h"

namespace obt {

// The secret of one push, or of every pull of one file.
using PayloadSecret = std::array<std::uint8_t, 32>;

// The ciphertext has the size of the plaintext, and is the same whoever encrypts a range and however often.
// A segment's nonce comes from its hash state, so other bytes never get its keystream. The cipher does not
// authenticate: the destination verifies the plaintext against the signed digests.
//
// Thread-safe. Fragments need their inner states, and are changed in place.
class PayloadCipher {
 public:
  // payload_sha256 is that of the plaintext. It gives each payload of a file its own key.
  PayloadCipher(const PayloadSecret& secret, const Sha256Digest& payload_sha256);

  // Decrypts each segment again, and throws kIo unless that has the plaintext's checksum. So the checksums
  // that custodians verify derive from those that the source has stored.
  void encrypt_fragment(Fragment& fragment) const;
  void decrypt_fragment(Fragment& fragment) const;
  // Encrypts or decrypts Content::slice_states.
  std::vector<HashState> transform_slice_states(std::vector<HashState> states) const;
  Bytes transform_member_checksums(Bytes checksums) const;  // Likewise.

 private:
  enum class StateKind : std::uint8_t { kPayload, kSlice, kMembers };

  HashState transform_state(StateKind kind, std::uint64_t position, HashState state) const;
  HashState transform_hash_state(std::uint64_t boundary, const HashState& state) const;
  void transform_hash_states(Fragment& fragment) const;
  void transform_segment(const HashState& encrypted_end_state, ByteView input, MutableByteView output) const;

  Aes256Ctr cipher_;
};

}  // namespace obt
