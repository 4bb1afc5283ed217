#include "transfer/transfer_factory.h"

#include "security/api_tokens.h"
#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kCountersRecord = "counters";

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
          .priority = submission.priority,
          .prefix_bytes = submission.prefix_bytes,
          .submitted_by = submission.token_name == kNodeTokenName ? "" : submission.token_name};
}

std::uint64_t TransferFactory::allocate_submission_index() {
  ++counters_.last_submission_index;
  put_node_record(context_.store, kCountersRecord, counters_);
  return counters_.last_submission_index;
}

std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction) {
  const BitRate rate = estimate_planned_rate(context, orbital_node, direction);
  if (rate < BitRate::from_mbps(100)) return kMinimumSegmentBytes;
  return rate <= BitRate::from_mbps(300) ? kMaximumSegmentBytes / 2 : kMaximumSegmentBytes;
}

}  // namespace obt
