#include "roles/orbital/pull/deferred_checks.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kCheckRepeatInterval = 500ms;
constexpr std::string_view kRecordPrefix = "deferred_check/";

struct CheckRecord : Submission {
  TransferId pull_id;

  OBT_FIELDS(pull_id, stream, name, prefix_bytes, stream_prefixes, deadline, if_infeasible, priority,
             idempotency_key, token_name)
};

Bytes format_record_key(const TransferId& pull_id) {
  const std::string key = fmt::format("{}{}", kRecordPrefix, to_string(pull_id));
  return {key.begin(), key.end()};
}

}  // namespace

DeferredChecks::DeferredChecks(NodeContext& context, PeerTable& peers, MessageRouter& router,
                               Catalog& catalog, ResultHandler handle_result)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      handle_result_(std::move(handle_result)) {
  context_.store.visit_records(RecordTable::kNode, [this](ByteView key, ByteView value) {
    if (!as_text(key).starts_with(kRecordPrefix)) return;
    const auto record = decode_stored_value<CheckRecord>(value);
    const Submission& submission = record;
    checks_[record.pull_id] = {submission, context_.random.draw_value<std::uint64_t>()};
    waiting_ids_.insert(record.pull_id);
  });
  peers.status_observers.add_observer([this](NodeId, const PeerStatus&) {
    if (!checks_.empty() && !send_timer_.is_armed()) send_timer_.arm_after(0s);
  });
}

void DeferredChecks::add_check(const TransferId& pull_id, const Submission& submission) {
  checks_[pull_id] = {submission, context_.random.draw_value<std::uint64_t>()};
  waiting_ids_.insert(pull_id);
  context_.store.put_record(RecordTable::kNode, format_record_key(pull_id),
                            encode_stored_value(CheckRecord{submission, pull_id}));
  send_timer_.arm_after(kCheckRepeatInterval);
}

void DeferredChecks::remove_check(const TransferId& pull_id) {
  if (checks_.erase(pull_id) == 0) return;
  context_.store.erase_record(RecordTable::kNode, format_record_key(pull_id));
  context_.store.request_commit([] {});
  waiting_ids_.erase(pull_id);
  batch_ids_.erase(pull_id);
}

void DeferredChecks::send_batch() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (gateway == kNoNode || checks_.empty()) return;
  send_timer_.arm_after(kCheckRepeatInterval);
  if (batch_ids_.empty()) {
    for (const TransferId& id : waiting_ids_.select_next(ShardCheck::kMaximumNameCount)) {
      const std::optional<TransferStatus> pull = catalog_.find_status(id);
      if (!pull || is_final(pull->state)) batch_ids_.insert(id);  // Until then, it may be abandoned.
    }
  }
  ShardCheck query;
  for (const TransferId& id : batch_ids_) query.names[checks_.at(id).nonce] = checks_.at(id).submission.name;
  if (!query.names.empty()) router_.send_message(gateway, query);
}

void DeferredChecks::handle_reply(const ShardCheck& reply) {
  catalog_.load_statuses({batch_ids_.begin(), batch_ids_.end()}, [this, reply] { finish_checks(reply); });
}

void DeferredChecks::finish_checks(const ShardCheck& reply) {
  for (const TransferId& id : std::set(batch_ids_)) {
    Check check = checks_.at(id);
    if (!reply.digests.contains(check.nonce)) continue;
    check.submission.shard_sha256 = reply.digests.at(check.nonce);
    try {
      handle_result_(std::move(check.submission));
      remove_check(id);
    } catch (const Error& error) {
      spdlog::warn("event=repeated_pull_postponed id={} error={}", to_string(id), error.what());
    }
  }
  if (batch_ids_.empty()) send_batch();
}

}  // namespace obt
