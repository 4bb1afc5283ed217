#include "pull/sink/pull_recovery.h"

#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kAuditRecordName = "incomplete_pull_audits";
constexpr std::string_view kOrderRecordName = "last_pull_orders";
constexpr std::string_view kLostPullRecordName = "lost_pull_ids";
constexpr Duration kRequestInterval = 1s;

}  // namespace

PullRecovery::PullRecovery(CustodyAgent& agent)
    : agent_(agent),
      audits_(read_node_record<decltype(audits_)>(agent.context.store, kAuditRecordName)),
      last_orders_(read_node_record<decltype(last_orders_)>(agent.context.store, kOrderRecordName)),
      lost_pull_ids_(read_node_record<decltype(lost_pull_ids_)>(agent.context.store, kLostPullRecordName)) {
  for (const auto& [name, audit] : audits_)
    streams_[name].nonce = agent_.context.random.draw_value<std::uint64_t>();
  agent_.router.add_handler<PullAuditReply>(std::bind_front(&PullRecovery::handle_reply, this));
  agent_.ledger.change_observers.add_observer(std::bind_front(&PullRecovery::handle_change, this));
  agent_.peers.status_observers.add_observer([this](NodeId, const PeerStatus&) {
    if (!audits_.empty() && !request_timer_.is_armed()) send_requests();
  });
}

// Only the last id is kept, so a gateway whose ids start again from a lower value is not refused for good.
bool PullRecovery::detect_late_order(const Manifest& order) {
  LastOrder& last = last_orders_[order.signer][order.stream];
  last = {order.id, order.id < last.id || (last.is_late && order.predecessor == last.id)};
  put_node_record(agent_.context.store, kOrderRecordName, last_orders_);
  return last.is_late;
}

void PullRecovery::add_new_pull(const CustodyEntry& entry) {
  if (!streams_.contains(entry.manifest->stream)) start_audit(entry);
  Stream& stream = streams_.at(entry.manifest->stream);
  if (stream.first_new_id) return;
  stream.first_new_id = entry.id;
  stream.first_new_index = entry.submission_index;
}

void PullRecovery::add_lost_pull(const CustodyEntry& entry) {
  start_audit(entry);
  if (lost_pull_ids_.emplace(entry.manifest->stream, entry.id).second)
    put_node_record(agent_.context.store, kLostPullRecordName, lost_pull_ids_);
}

bool PullRecovery::is_new(const CustodyEntry& entry) const {
  const auto stream = streams_.find(entry.manifest->stream);
  return stream != streams_.end() && entry.submission_index >= stream->second.first_new_index;
}

bool PullRecovery::is_unaudited(const CustodyEntry& entry) const {
  const auto audit = audits_.find(entry.manifest->stream);
  return audit != audits_.end() && entry.submission_index >= audit->second.first_submission_index;
}

bool PullRecovery::is_recovering(const std::string& stream) const {
  return audits_.contains(stream) && audits_.at(stream).awaits_reply;
}

void PullRecovery::start_audit(const CustodyEntry& entry) {
  const auto audit =
      audits_.try_emplace(entry.manifest->stream, IncompleteAudit{entry.submission_index}).first;
  if (std::exchange(audit->second.awaits_reply, true)) return;
  streams_[entry.manifest->stream].nonce = agent_.context.random.draw_value<std::uint64_t>();
  put_node_record(agent_.context.store, kAuditRecordName, audits_);
  request_timer_.arm_after(0s);
}

void PullRecovery::send_requests() {
  const NodeId gateway = agent_.context.policy->get_gateway(agent_.context.self);
  if (gateway == kNoNode) return;
  for (const auto& [name, audit] : audits_) {
    if (!audit.awaits_reply) continue;
    const Stream& stream = streams_.at(name);
    agent_.router.send_message(gateway, PullAuditRequest{stream.nonce, name, stream.first_new_id});
    request_timer_.arm_after(kRequestInterval);
  }
}

void PullRecovery::handle_reply(const MessageOrigin& origin, const PullAuditReply& reply) {
  if (agent_.context.is_gateway(origin.node) && is_recovering(reply.stream) &&
      streams_.at(reply.stream).nonce == reply.nonce) {
    finish_audit(reply.stream, reply.is_complete);
  }
}

// Without evidence of a loss, a shard that a station has prefetched does not wait for an archive outage to
// end.
void PullRecovery::handle_change(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPull) return;
  const std::string& stream = entry.manifest->stream;
  if (!is_recovering(stream) || lost_pull_ids_.contains(stream)) return;
  const PeerStatus* station = agent_.peers.find_status(agent_.peers.select_relay_station());
  if (agent_.ledger.has_whole_payload(entry) && station != nullptr && station->gateway == kNoNode)
    finish_audit(stream, /*is_complete=*/false);
}

void PullRecovery::finish_audit(const std::string& stream, bool is_complete) {
  audits_.at(stream).awaits_reply = false;
  audits_.at(stream).has_allowed_publication = true;
  if (is_complete) audits_.erase(stream);
  put_node_record(agent_.context.store, kAuditRecordName, audits_);
  if (lost_pull_ids_.erase(stream) > 0)
    put_node_record(agent_.context.store, kLostPullRecordName, lost_pull_ids_);
  recovery_observers.notify_observers(stream);
}

}  // namespace obt
