#include "roles/orbital/pull/pull_intake.h"

#include "format/manifest/restore_path.h"

namespace obt {
namespace {

constexpr Duration kCheckTimeout =
    3s;  // The contact may have ended. A gateway of release 0.3.0 never replies.
constexpr Duration kRepeatInterval = 200ms;

bool is_replaced(const TransferStatus& pull, const Submission& submission) {
  return pull.content && submission.shard_sha256 && pull.content->sha256 != submission.shard_sha256;
}

}  // namespace

PullIntake::PullIntake(NodeContext& context, PeerTable& peers, MessageRouter& router, Catalog& catalog,
                       Inbox& inbox)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      inbox_(inbox),
      checks_(context.loop, {.batch_size = ShardCheck::kMaximumNameCount, .repeat_interval = kRepeatInterval},
              std::bind_front(&PullIntake::send_check, this)),
      deferred_checks_(context, peers, router, catalog,
                       std::bind_front(&PullIntake::request_if_replaced, this)) {
  router_.add_handler<ShardCheck>(std::bind_front(&PullIntake::handle_check, this));
}

void PullIntake::submit_pull(Submission submission, StatusCallback callback, ErrorCallback error_callback) {
  const std::optional<TransferStatus> pull = find_repeated_shard_pull(submission);
  const NodeId gateway = pull && pull->content ? peers_.select_gateway(context_.self) : kNoNode;
  if (gateway == kNoNode && !stream_nonces_.contains(submission.stream))
    return accept_request({std::move(submission), std::move(callback)});
  // A late reply to an earlier process must match no nonce.
  const std::uint64_t nonce = last_nonce_ =
      last_nonce_ == 0 ? context_.random.draw_value<std::uint64_t>() : last_nonce_ + 1;
  stream_nonces_[submission.stream].push_back(nonce);
  requests_[nonce] = {std::move(submission), std::move(callback), std::move(error_callback), gateway};
  if (gateway == kNoNode) return;
  checks_.add_item(gateway, nonce);
  context_.loop.schedule_callback(context_.get_time() + kCheckTimeout,
                                  [this, nonce] { finish_check(nonce); });
}

std::optional<TransferStatus> PullIntake::find_last_pull(Submission& submission) const {
  std::optional<TransferStatus> last_pull;
  for (std::string key = submission.idempotency_key; !key.empty();) {
    std::optional<TransferStatus> pull = catalog_.find_by_idempotency_key(key);
    if (!pull) break;
    submission.idempotency_key = std::exchange(key, format_successor_key(pull->id));
    last_pull = std::move(pull);
  }
  return last_pull;
}

std::optional<TransferStatus> PullIntake::find_repeated_shard_pull(Submission& submission) const {
  std::optional<TransferStatus> pull = find_last_pull(submission);
  if (!pull || pull->direction != Direction::kPull || pull->name != submission.name ||
      pull->stream != submission.stream || parse_restore_path(submission.name))
    return std::nullopt;
  return pull;
}

void PullIntake::send_check(NodeId gateway, const std::vector<std::uint64_t>& nonces) {
  ShardCheck check;
  for (const std::uint64_t nonce : nonces) check.names[nonce] = requests_.at(nonce).submission.name;
  router_.send_message(gateway, check);
}

void PullIntake::handle_check(const MessageOrigin& origin, const ShardCheck& check) {
  if (!context_.is_gateway(origin.node)) return;
  for (const auto& [nonce, sha256] : check.digests) {
    if (!requests_.contains(nonce)) continue;
    requests_.at(nonce).submission.shard_sha256 = sha256;
    requests_.at(nonce).is_checked = true;
    finish_check(nonce);
  }
  deferred_checks_.handle_reply(check);
}

void PullIntake::finish_check(std::uint64_t nonce) {
  if (!requests_.contains(nonce) || requests_.at(nonce).awaited_gateway == kNoNode) return;
  Request& request = requests_.at(nonce);
  checks_.remove_item(std::exchange(request.awaited_gateway, kNoNode), nonce);
  const auto stream = stream_nonces_.find(request.submission.stream);
  for (std::deque<std::uint64_t>& nonces = stream->second; !nonces.empty(); nonces.pop_front()) {
    if (requests_.at(nonces.front()).awaited_gateway != kNoNode) return;
    const auto next = requests_.extract(nonces.front());
    try {
      accept_request(next.mapped());
    } catch (const Error& error) {
      next.mapped().error_callback(error);
    }
  }
  stream_nonces_.erase(stream);
}

void PullIntake::accept_request(Request request) {
  Submission& submission = request.submission;
  const std::optional<TransferStatus> pull = find_repeated_shard_pull(submission);
  if (pull && request.is_checked) {
    if (is_replaced(*pull, submission)) submission.idempotency_key = format_successor_key(pull->id);
    inbox_.submit_pull(submission, request.callback);
    return deferred_checks_.remove_check(pull->id);
  }
  // A request that has not left the node gets its content after this repetition.
  if (!pull || pull->state == TransferState::kAbandoned ||
      (!pull->content && !inbox_.has_sent_request(pull->id)))
    return inbox_.submit_pull(submission, request.callback);
  deferred_checks_.add_check(pull->id, submission);
  inbox_.submit_pull(submission, [callback = std::move(request.callback)](TransferStatus status) {
    status.awaits_shard_check = true;
    callback(status);
  });
}

void PullIntake::request_if_replaced(Submission submission) {
  const std::optional<TransferStatus> pull = find_repeated_shard_pull(submission);
  if (!pull || pull->state != TransferState::kVisible || !is_replaced(*pull, submission)) return;
  submission.idempotency_key = format_successor_key(pull->id);
  inbox_.submit_pull(submission, [](const TransferStatus&) {});
}

}  // namespace obt
