#include "pull/sink/pull_intake.h"

#include "manifest/restore_path.h"

namespace obt {
namespace {

constexpr Duration kCheckTimeout =
    3s;  // The contact may have ended. A gateway of release 0.3.0 never replies.
constexpr Duration kRepeatInterval = 200ms;

}  // namespace

PullIntake::PullIntake(NodeContext& context, const PeerTable& peers, MessageRouter& router,
                       const Catalog& catalog, Inbox& inbox)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      inbox_(inbox),
      checks_(context.loop, {.batch_size = ShardCheck::kMaximumNameCount, .repeat_interval = kRepeatInterval},
              std::bind_front(&PullIntake::send_check, this)) {
  router_.add_handler<ShardCheck>(std::bind_front(&PullIntake::handle_check, this));
}

void PullIntake::submit_pull(Submission submission, StatusCallback callback, ErrorCallback error_callback) {
  const std::optional<TransferStatus> pull = find_last_pull(submission);
  const bool needs_check = pull && pull->content && pull->direction == Direction::kPull &&
                           pull->name == submission.name && pull->stream == submission.stream &&
                           !parse_restore_path(submission.name);
  const NodeId gateway = needs_check ? peers_.select_gateway(context_.self) : kNoNode;
  if (gateway == kNoNode && !stream_nonces_.contains(submission.stream))
    return inbox_.submit_pull(submission, callback);
  // A late reply to an earlier process must match no nonce.
  const std::uint64_t nonce = last_nonce_ =
      last_nonce_ == 0 ? context_.random.draw_value<std::uint64_t>() : last_nonce_ + 1;
  stream_nonces_[submission.stream].push_back(nonce);
  requests_[nonce] = {std::move(submission), std::move(callback), std::move(error_callback), gateway};
  if (gateway == kNoNode) return;
  checks_.add_item(gateway, nonce);
  context_.loop.schedule_callback(context_.get_time() + kCheckTimeout,
                                  [this, nonce] { finish_check(nonce, std::nullopt); });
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

void PullIntake::send_check(NodeId gateway, const std::vector<std::uint64_t>& nonces) {
  ShardCheck check;
  for (const std::uint64_t nonce : nonces) check.names[nonce] = requests_.at(nonce).submission.name;
  router_.send_message(gateway, check);
}

void PullIntake::handle_check(const MessageOrigin& origin, const ShardCheck& check) {
  if (!context_.is_gateway(origin.node)) return;
  for (const auto& [nonce, sha256] : check.digests) finish_check(nonce, sha256);
}

void PullIntake::finish_check(std::uint64_t nonce, const std::optional<Sha256Digest>& sha256) {
  if (!requests_.contains(nonce) || requests_.at(nonce).awaited_gateway == kNoNode) return;
  Request& request = requests_.at(nonce);
  checks_.remove_item(std::exchange(request.awaited_gateway, kNoNode), nonce);
  request.submission.shard_sha256 = sha256;
  const auto stream = stream_nonces_.find(request.submission.stream);
  for (std::deque<std::uint64_t>& nonces = stream->second; !nonces.empty(); nonces.pop_front()) {
    if (requests_.at(nonces.front()).awaited_gateway != kNoNode) return;
    accept_request(std::move(requests_.extract(nonces.front()).mapped()));
  }
  stream_nonces_.erase(stream);
}

void PullIntake::accept_request(Request request) {
  Submission& submission = request.submission;
  try {
    if (const std::optional<TransferStatus> pull = find_last_pull(submission);
        pull && pull->content && submission.shard_sha256 && pull->content->sha256 != submission.shard_sha256)
      submission.idempotency_key = format_successor_key(pull->id);
    inbox_.submit_pull(submission, request.callback);
  } catch (const Error& error) {
    request.error_callback(error);
  }
}

}  // namespace obt
