// Tells a training job when to push its next checkpoint.
#include "api/handlers.h"
#include "transport/routing/push_advice.h"

namespace obt {
namespace {

constexpr std::size_t kSampledPushCount = 8;
constexpr std::uint64_t kMaximumAdvisedBytes = 1'000'000'000'000'000;

// Assumes that the file compresses like the latest pushes.
std::uint64_t estimate_payload_bytes(const ApiCall& call, std::uint64_t size_bytes) {
  const CatalogQuery query{
      .direction = Direction::kPush,
      .stream = get_parameter(call.query, "stream"),
      .states = {TransferState::kQueued, TransferState::kActive, TransferState::kVisible},
      .limit = kSampledPushCount};
  double pushed_bytes = 0;
  double payload_bytes = 0;
  for (const TransferStatus& status : call.node.get_catalog().list_statuses(query).statuses) {
    pushed_bytes += status.content.value_or(Content{}).size_bytes;
    payload_bytes += status.content.value_or(Content{}).payload_bytes;
  }
  // Much smaller files, such as logs, say nothing about a checkpoint.
  if (payload_bytes >= pushed_bytes || 2 * pushed_bytes < size_bytes) return size_bytes;
  return std::llround(size_bytes * payload_bytes / pushed_bytes);
}

}  // namespace

HttpResponse show_advice(const ApiCall& call) {
  const NodeConfig& self = call.node.get_self();
  if (self.role != Role::kOrbital)
    throw Error(ErrorCode::kInvalidArgument, "advise requires an orbital node, but {} has the role {}",
                self.name, to_string(self.role));
  const std::uint64_t size_bytes = parse_parameter(call.query, "size", parse_byte_size);
  if (size_bytes > kMaximumAdvisedBytes)
    throw Error(ErrorCode::kInvalidArgument, "size={} exceeds 1 PB", get_parameter(call.query, "size"));
  const NodeSnapshot snapshot = call.get_snapshot();
  const AdviceRequest request{.node = self.id,
                              .now = snapshot.time,
                              .window = parse_parameter(call.query, "within", parse_duration),
                              .size_bytes = size_bytes,
                              .payload_bytes = estimate_payload_bytes(call, size_bytes),
                              .backlog_bytes = snapshot.nodes.front().push_backlog_bytes,
                              .ingest_time = call.node.get_ingest_meter().estimate_ingest_time(size_bytes)};
  const PushAdvice advice = advise_push(call.node.read_cluster(std::identity()), *snapshot.plan, request);
  return make_json_response(
      {{"node", self.name},
       {"time", advice.push_time},
       {"delay_s", to_seconds(advice.push_time - snapshot.time)},
       {"eta", advice.eta},
       {"wait_s", advice.eta ? Json(to_seconds(*advice.eta - advice.push_time)) : Json()},
       {"immediate_eta", advice.immediate_eta},
       {"payload_bytes", request.payload_bytes}});
}

}  // namespace obt
