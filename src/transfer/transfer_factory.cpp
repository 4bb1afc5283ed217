#include "transfer/transfer_factory.h"

#include "link/convergence_layer.h"
#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kCountersRecord = "counters";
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
      last_nonce_(context.random.draw_value<std::uint64_t>() / 4) {}

Manifest TransferFactory::create_manifest(NodeId orbital_node, Direction direction,
                                          const Submission& submission) {
  validate_stream_name(submission.stream);
  (direction == Direction::kPush ? validate_file_name : validate_object_name)(submission.name);
  return {.id = {to_dtn_time_ms(context_.get_wall_time()), ++last_nonce_},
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

std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction) {
  const BitRate rate = estimate_planned_rate(context, orbital_node, direction);
  if (rate < BitRate::from_mbps(100) || has_only_short_passes(context, orbital_node))
    return kMinimumSegmentBytes;
  return rate <= BitRate::from_mbps(300) ? kMaximumSegmentBytes / 2 : kMaximumSegmentBytes;
}

}  // namespace obt
