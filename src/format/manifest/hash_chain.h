// SHA-256, and the chain of its intermediate states that lets any hop verify a fragment on its own.
#pragma once

#include <openssl/sha.h>

#include "format/manifest/fragment.h"

namespace obt {

inline constexpr HashState kInitialHashState = {
    0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3, 0x72, 0xa5, 0x4f, 0xf5, 0x3a,
    0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05, 0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19};

class Sha256Hasher {
 public:
  Sha256Hasher() : Sha256Hasher(kInitialHashState, 0) {}
  Sha256Hasher(const HashState& state, std::uint64_t offset);  // Resumes at a multiple of 64 bytes.

  void append_bytes(ByteView bytes);
  HashState get_state() const;  // Requires a multiple of 64 bytes so far.
  Sha256Digest get_digest() const;

 private:
  SHA256_CTX context_{};  // Deprecated in OpenSSL 3, but its successor EVP does not expose the state.
};

Sha256Digest compute_sha256(ByteView bytes);

// Hashes the bytes that write_content(sink) passes to `sink`.
Sha256Digest compute_streamed_sha256(const auto& write_content) {
  Sha256Hasher hasher;
  write_content([&](ByteView bytes) { hasher.append_bytes(bytes); });
  return hasher.get_digest();
}

// Hashes a payload in order, and records the state at the beginning of each of its segments.
class HashChainBuilder {
 public:
  explicit HashChainBuilder(std::uint32_t segment_bytes) : segment_bytes_(segment_bytes) {}

  void append_bytes(ByteView bytes);
  // The begin states of the segments whose first byte was appended since the last call. The first of all is
  // kInitialHashState. The last segment's end state is get_digest().
  std::vector<HashState> take_begin_states() { return std::exchange(begin_states_, {}); }
  Sha256Digest get_digest() const { return hasher_.get_digest(); }
  HashState get_state() const { return hasher_.get_state(); }  // Requires a segment boundary.
  const Sha256Hasher& get_hasher() const { return hasher_; }
  std::uint64_t get_size() const { return size_bytes_; }

 private:
  std::uint32_t segment_bytes_;
  std::uint64_t size_bytes_ = 0;
  Sha256Hasher hasher_;
  std::vector<HashState> begin_states_;
};

// Whether the fragment has a valid descriptor and range, and its data leads from begin_state to end_state.
// On success it fills inner_states. Any input is safe.
// Inner states that it already has must be right too; the segments are then hashed in parallel.
// An encrypted fragment must have its inner states and match its checksums instead.
bool verify_fragment(Fragment& fragment);
// The same for each fragment. Several fragments are hashed in parallel, which costs less per byte.
std::vector<bool> verify_fragments(std::span<Fragment* const> fragments);

}  // namespace obt
