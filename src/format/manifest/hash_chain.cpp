#include "format/manifest/hash_chain.h"

#include <boost/endian/conversion.hpp>

#include "format/manifest/sha256_lanes.h"

namespace obt {
namespace {

// Sizes inner_states. Returns the distance between known states.
std::uint64_t prepare_inner_states(Fragment& fragment) {
  const std::uint64_t size_bytes = fragment.data.size();
  const std::uint32_t segment_bytes = fragment.descriptor.segment_bytes;
  const std::size_t inner_count = (size_bytes - 1) / segment_bytes;
  if (fragment.inner_states.size() == inner_count) return segment_bytes;
  fragment.inner_states.resize(inner_count);
  return size_bytes;
}

bool has_valid_checksums(const Fragment& fragment) {
  return fragment.inner_states.size() + 1 == fragment.count_segments() &&
         fragment.checksums == compute_segment_checksums(fragment);
}

// Hashes many ranges in lockstep. Each starts and ends at a known state of its fragment.
class ParallelVerifier {
 public:
  void add_fragment(Fragment& fragment) {
    const Range range = fragment.get_range();
    const bool is_valid = is_valid_fragment_range(fragment.descriptor, range) &&
                          (range.begin != 0 || fragment.begin_state == kInitialHashState);
    const bool is_encrypted = fragment.descriptor.is_encrypted;
    validity_.push_back(is_valid && (!is_encrypted || has_valid_checksums(fragment)));
    if (!is_valid || is_encrypted) return;
    fragment.checksums.clear();  // A peer may have sent any number of them.

    const std::uint64_t run_bytes = prepare_inner_states(fragment);
    for (std::uint64_t offset = range.begin; offset < range.end; offset += run_bytes) {
      runs_.push_back({&fragment,
                       validity_.size() - 1,
                       {offset, std::min(offset + run_bytes, range.end)},
                       fragment.get_state_at(offset)});
    }
  }

  std::vector<bool> verify_all() {
    while (!runs_.empty()) {
      std::erase_if(runs_, [&](const HashRun& run) { return finish_run(run); });
      advance_runs();
    }
    return validity_;
  }

 private:
  static constexpr std::size_t kStepBytes = kMinimumSegmentBytes;

  struct HashRun {
    Fragment* fragment;
    std::size_t fragment_index;
    Range remaining;
    HashState state;

    const std::uint8_t* get_data() const {
      return fragment->data.data() + (remaining.begin - fragment->offset);
    }
  };

  // Returns false if a whole step remains.
  bool finish_run(const HashRun& run) {
    if (run.remaining.size() >= kStepBytes) return false;
    Sha256Hasher hasher(run.state, run.remaining.begin);
    hasher.append_bytes({run.get_data(), run.remaining.size()});
    const bool is_payload_end = run.remaining.end == run.fragment->descriptor.size_bytes;
    const HashState end_state = is_payload_end ? hasher.get_digest() : hasher.get_state();
    if (end_state != run.fragment->get_state_at(run.remaining.end)) validity_[run.fragment_index] = false;
    return true;
  }

  void advance_runs() {
    steps_.clear();
    for (const HashRun& run : runs_) steps_.push_back({run.get_data(), run.state});
    advance_hash_states(steps_, kStepBytes);
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      HashRun& run = runs_[index];
      run.state = steps_[index].state;
      run.remaining.begin += kStepBytes;
      const std::uint32_t segment_bytes = run.fragment->descriptor.segment_bytes;
      if (run.remaining.empty() || run.remaining.begin % segment_bytes != 0) continue;
      run.fragment->inner_states[(run.remaining.begin - run.fragment->offset) / segment_bytes - 1] =
          run.state;
    }
  }

  std::vector<HashRun> runs_;
  std::vector<HashStep> steps_;
  std::vector<bool> validity_;
};

}  // namespace

Sha256Hasher::Sha256Hasher(const HashState& state, std::uint64_t offset) {
  OBT_CHECK(offset % SHA256_CBLOCK == 0);
  SHA256_Init(&context_);
  const std::uint64_t bit_count = 8 * offset;
  context_.Nl = static_cast<std::uint32_t>(bit_count);
  context_.Nh = bit_count >> 32;
  for (std::size_t index = 0; index < std::size(context_.h); ++index) {
    context_.h[index] = boost::endian::load_big_u32(&state[4 * index]);
  }
}

void Sha256Hasher::append_bytes(ByteView bytes) { SHA256_Update(&context_, bytes.data(), bytes.size()); }

HashState Sha256Hasher::get_state() const {
  OBT_CHECK(context_.num == 0);
  HashState state;
  for (std::size_t index = 0; index < std::size(context_.h); ++index) {
    boost::endian::store_big_u32(&state[4 * index], context_.h[index]);
  }
  return state;
}

Sha256Digest Sha256Hasher::get_digest() const {
  SHA256_CTX context = context_;
  Sha256Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

Sha256Digest compute_sha256(ByteView bytes) {
  Sha256Hasher hasher;
  hasher.append_bytes(bytes);
  return hasher.get_digest();
}

void HashChainBuilder::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t segment_offset = size_bytes_ % segment_bytes_;
    if (segment_offset == 0) begin_states_.push_back(hasher_.get_state());
    const std::size_t count = std::min(bytes.size(), segment_bytes_ - segment_offset);
    hasher_.append_bytes(bytes.first(count));
    size_bytes_ += count;
    bytes = bytes.subspan(count);
  }
}

bool verify_fragment(Fragment& fragment) { return verify_fragments(std::array{&fragment}).front(); }

std::vector<bool> verify_fragments(std::span<Fragment* const> fragments) {
  ParallelVerifier verifier;
  for (Fragment* fragment : fragments) verifier.add_fragment(*fragment);
  return verifier.verify_all();
}

}  // namespace obt
