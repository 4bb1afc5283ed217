#include "roles/gateway/push/blockage_table.h"

#include <ranges>

namespace obt {
namespace {

constexpr ProblemKind kStreamAwaitsManifests{"stream_awaits_manifests", Severity::kCritical};
constexpr std::size_t kMaximumListedStreams = 64;
constexpr std::size_t kMaximumListedBlockages = 5;  // Of one stream.

}  // namespace

StreamBlockages BlockageTable::list_blockages(NodeId orbital_node, const Publisher& publisher) const {
  StreamBlockages result;
  for (auto stream = blockages_.lower_bound({orbital_node, ""});
       stream != blockages_.end() && stream->first.first == orbital_node &&
       result.size() < kMaximumListedStreams;
       ++stream) {
    // A push that its stream has continued without has no stream head, and blocks nothing.
    const auto is_blocking = [&](const auto& item) {
      return item.second.lacks_manifests || publisher.find_stream_head(item.first) ||
             publisher.find_missing_push(item.first);
    };
    for (const auto& [id, blockage] : stream->second | std::views::filter(is_blocking)) {
      std::vector<StreamBlockage>& listed = result[stream->first.second];
      if (listed.size() == kMaximumListedBlockages) {
        listed.back().sha256.reset();  // It stands for the later ones too, so no repair may end it.
        break;
      }
      listed.push_back(blockage);
    }
  }
  return result;
}

void BlockageTable::update_blockage(const TransferStatus& status) {
  const bool lacks_manifests = status.content && status.reason.code == ReasonCode::kWaitingForManifest;
  const bool is_blocked = lacks_manifests || status.state == TransferState::kFailed ||
                          status.reason.code == ReasonCode::kWaitingForSilentNode;
  if (!is_blocked || is_final(status.state) || status.direction != Direction::kPush || status.stream.empty())
    return erase_blockage(status.id);
  const StreamKey& key =
      stream_keys_.try_emplace(status.id, status.orbital_node, status.stream).first->second;
  StreamBlockage blockage{status.id, lacks_manifests};
  if (status.content && status.state == TransferState::kFailed) blockage.sha256 = status.content->sha256;
  if (std::exchange(blockages_[key][status.id], blockage).lacks_manifests && !lacks_manifests)
    context_.problems.clear_problem(kStreamAwaitsManifests, to_string(status.id));
  if (!lacks_manifests) return;
  context_.problems.report_problem(
      kStreamAwaitsManifests,
      {to_string(status.id), status.orbital_node,
       fmt::format("stream {} of {} waits for earlier pushes whose ids have not reached the ground",
                   status.stream, context_.get_name(status.orbital_node)),
       fmt::format("If they are lost, run: obt abandon {} --predecessors --node {}", to_string(status.id),
                   context_.get_name(context_.self))});
}

void BlockageTable::erase_blockage(const TransferId& id) {
  const auto key = stream_keys_.extract(id);
  if (!key) return;
  const auto stream = blockages_.find(key.mapped());
  if (stream->second.extract(id).mapped().lacks_manifests)
    context_.problems.clear_problem(kStreamAwaitsManifests, to_string(id));
  if (stream->second.empty()) blockages_.erase(stream);
}

}  // namespace obt
