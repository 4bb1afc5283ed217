#include "transfer/transfer_factory.h"

#include <bit>

#include "link/convergence_layer.h"
#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kCountersRecord = "counters";
// An id's nonce holds, from its lowest bit: the tag of its process, that of an earlier process, and a
// counter.
constexpr int kProcessTagBits = 24;
constexpr std::uint64_t kProcessTagMask = (1 << kProcessTagBits) - 1;
constexpr int kCounterShift = 2 * kProcessTagBits;
constexpr std::uint64_t kCounterLimit = 1 << 15;
constexpr std::uint64_t kMaximumCounterIncrement = 256;
constexpr std::size_t kRateSampleContactCount = 4;

std::vector<Contact> list_sample_contacts(const NodeContext& context, NodeId orbital_node) {
  return context.plan->list_upcoming_contacts(orbital_node, context.loop.get_wall_time(),
                                              kRateSampleContactCount);
}

bool has_only_short_passes(const NodeContext& context, NodeId orbital_node) {
  return std::ranges::all_of(list_sample_contacts(context, orbital_node), [](const Contact& contact) {
    return is_short_pass(contact.end - contact.start);
  });
}

}  // namespace

TransferFactory::TransferFactory(NodeContext& context)
    : context_(context),
      counters_(read_node_record<Counters>(context.store, kCountersRecord)),
      process_tag_(std::bit_cast<std::array<std::uint64_t, 2>>(context.boot_id).front() & kProcessTagMask) {}

Manifest TransferFactory::create_manifest(NodeId orbital_node, Direction direction,
                                          const Submission& submission,
                                          const std::optional<TransferId>& earlier_id) {
  validate_stream_name(submission.stream);
  (direction == Direction::kPush ? validate_file_name : validate_object_name)(submission.name);
  return {.id = allocate_id(earlier_id),
          .orbital_node = orbital_node,
          .direction = direction,
          .stream = submission.stream,
          .name = submission.name,
          .deadline = submission.deadline,
          .if_infeasible = submission.if_infeasible,
          .priority = submission.priority};
}

std::uint64_t TransferFactory::allocate_submission_index() {
  ++counters_.last_submission_index;
  put_node_record(context_.store, kCountersRecord, counters_);
  return counters_.last_submission_index;
}

// Ids ascend even if the clock steps back. The increment is random, so that a rollback repeats no id.
TransferId TransferFactory::allocate_id(const std::optional<TransferId>& earlier_id) {
  const std::uint64_t now_ms = to_dtn_time_ms(context_.loop.get_wall_time());
  const auto random_bits = context_.random.draw_value<std::uint64_t>();
  const std::uint64_t earlier_tag = (earlier_id ? earlier_id->nonce : random_bits) & kProcessTagMask;
  const std::uint64_t random_count = random_bits >> kCounterShift;
  TransferId& id = counters_.last_id;
  std::uint64_t counter = (id.nonce >> kCounterShift) + 1 + random_count % kMaximumCounterIncrement;
  if (now_ms > id.creation_ms || counter >= kCounterLimit) {
    id.creation_ms = std::max(now_ms, id.creation_ms + 1);
    counter = random_count % (kCounterLimit / 2);
  }
  id.nonce = counter << kCounterShift | earlier_tag << kProcessTagBits | process_tag_;
  return id;
}

bool have_same_process_tag(const TransferId& first, const TransferId& second) {
  return ((first.nonce ^ second.nonce) & kProcessTagMask) == 0;
}

bool is_provably_newer(const TransferId& id, const TransferId& other_id) {
  const bool names_other_process = ((id.nonce >> kProcessTagBits ^ other_id.nonce) & kProcessTagMask) == 0;
  return id > other_id && (have_same_process_tag(id, other_id) || names_other_process);
}

std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction) {
  const BitRate rate = estimate_planned_rate(context, orbital_node, direction);
  if (rate < BitRate::from_mbps(100) || has_only_short_passes(context, orbital_node))
    return kMinimumSegmentBytes;
  return rate <= BitRate::from_mbps(300) ? kMaximumSegmentBytes / 2 : kMaximumSegmentBytes;
}

}  // namespace obt
