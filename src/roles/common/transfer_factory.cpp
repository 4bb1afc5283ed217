#include "roles/common/transfer_factory.h"

#include "base/security/api_tokens.h"
#include "custody/store/node_records.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr std::string_view kCountersRecord = "counters";
// The nonce of a ground request with an idempotency key: a set bit, a counter of 15 bits, and the key's hash.
constexpr std::uint64_t kKeyedNonceBit = std::uint64_t{1} << 63;
constexpr int kKeyHashBytes = 6;

}  // namespace

TransferFactory::TransferFactory(NodeContext& context)
    : context_(context),
      counters_(read_node_record<Counters>(context.store, kCountersRecord)),
      last_nonce_(context.random.draw_value<std::uint64_t>() / 4) {}

Manifest TransferFactory::create_manifest(NodeId orbital_node, Direction direction,
                                          const Submission& submission) {
  validate_stream_name(submission.stream);
  (direction == Direction::kPush ? validate_file_name : validate_object_name)(submission.name);
  return {
      .id = {to_dtn_time_ms(context_.get_wall_time()), ++last_nonce_},
      .orbital_node = orbital_node,
      .direction = direction,
      .stream = submission.stream,
      .name = submission.name,
      .deadline = submission.deadline,
      .if_infeasible = submission.if_infeasible,
      .priority = submission.priority,
      .prefix_bytes = submission.prefix_bytes,
      .submitted_by = submission.token_name == kNodeTokenName ? "" : submission.token_name,
      .pull = {.prefetch_bytes = submission.prefetch_bytes,
               .kept_file_count = submission.kept_file_count,
               .source_prefixes = direction == Direction::kPull && submission.name.starts_with(kGroupPrefix)
                                      ? submission.stream_prefixes
                                      : std::vector<std::string>()}};
}

Manifest TransferFactory::create_data_set_manifest(NodeId orbital_node, const Submission& submission,
                                                   std::uint64_t pull_count) {
  Submission pull = submission;
  pull.name += "shard";  // A prefix is no valid name.
  pull.prefix_bytes = submission.name.size();
  Manifest manifest = create_manifest(orbital_node, Direction::kPull, pull);
  manifest.name = submission.name;
  last_nonce_ += pull_count;
  // The ids ascend also with key hashes, unless their counter wraps around.
  constexpr std::uint64_t kCounterEnd = kKeyedNonceBit >> 8 * kKeyHashBytes;
  if (manifest.id.nonce % kCounterEnd + pull_count >= kCounterEnd) {
    manifest.id.nonce += kCounterEnd - manifest.id.nonce % kCounterEnd;
    last_nonce_ = manifest.id.nonce + pull_count;
  }
  // An id with a key hash keeps only 15 bits of the counter, so each data set needs a time of its own.
  manifest.id.creation_ms = last_data_set_ms_ = std::max(manifest.id.creation_ms, last_data_set_ms_ + 1);
  return manifest;
}

std::uint64_t TransferFactory::allocate_submission_index() {
  ++counters_.last_submission_index;
  put_node_record(context_.store, kCountersRecord, counters_);
  return counters_.last_submission_index;
}

TransferId embed_key_hash(TransferId id, const std::string& idempotency_key) {
  const Sha256Digest digest = compute_sha256(as_bytes(idempotency_key));
  if ((id.nonce & kKeyedNonceBit) != 0) id.nonce >>= 8 * kKeyHashBytes;
  for (const std::uint8_t byte : std::span(digest).first(kKeyHashBytes))
    id.nonce = id.nonce << 8 | byte | kKeyedNonceBit;
  return id;
}

std::uint64_t count_ids_between(const TransferId& first, const TransferId& id) {
  if ((id.nonce & kKeyedNonceBit) == 0) return id.nonce - first.nonce;
  return ((id.nonce >> 8 * kKeyHashBytes) - first.nonce) % (kKeyedNonceBit >> 8 * kKeyHashBytes);
}

std::string derive_ground_request_key(const Manifest& request) {
  if ((request.id.nonce & kKeyedNonceBit) == 0) return "";
  return fmt::format("ground/{}/{:x}", request.stream,
                     request.id.nonce % (std::uint64_t{1} << 8 * kKeyHashBytes));
}

std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction) {
  const BitRate rate = estimate_planned_rate(context, orbital_node, direction);
  if (rate < BitRate::from_mbps(100)) return kMinimumSegmentBytes;
  return rate <= BitRate::from_mbps(300) ? kMaximumSegmentBytes / 2 : kMaximumSegmentBytes;
}

}  // namespace obt
