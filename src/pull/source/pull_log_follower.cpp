#include "pull/source/pull_log_follower.h"

namespace obt {
namespace {

constexpr Duration kMinimumRetryDelay = 20ms;
constexpr Duration kMaximumRetryDelay = 1s;

}  // namespace

PullLogFollower::PullLogFollower(EventLoop& loop, RandomSource& random, const PullLog& log,
                                 PullLogClient& client)
    : loop_(loop), random_(random), log_(log), client_(client) {
  schedule_read();
}

void PullLogFollower::schedule_proposal() {
  if (!is_busy_) operation_timer_.arm_after(retry_delay_);
}

void PullLogFollower::schedule_read() {
  is_read_due_ = true;
  schedule_proposal();
}

void PullLogFollower::start_operation() {
  OBT_CHECK(!is_busy_);
  const auto operation = std::make_shared<Operation>();
  operation->proposal = client_.propose_record();
  if (!std::exchange(is_read_due_, false) && operation->proposal.empty()) return;
  operation->proposal.nonce = random_.draw_value<std::uint64_t>();
  is_busy_ = true;
  loop_.submit_work(
      WorkLane::kRequest, [this, operation, position = position_] { run_operation(position, *operation); },
      [this, operation](const std::optional<Error>& error) { finish_operation(*operation, error); });
}

// The read also precedes an append, which would otherwise leave a gap in a store that was rolled back.
void PullLogFollower::run_operation(const PullLogPosition& position, Operation& operation) const {
  operation.segment = log_.read_records(position);
  if (operation.proposal.empty() || !operation.segment.is_at_end || !operation.segment.records.empty())
    return;
  client_.complete_record(operation.proposal);
  operation.has_started_append = true;
  operation.segment = log_.append_record(operation.segment.end, operation.proposal);
}

void PullLogFollower::finish_operation(const Operation& operation, const std::optional<Error>& error) {
  if (error) {
    retry_delay_ = std::clamp(2 * retry_delay_, kMinimumRetryDelay, kMaximumRetryDelay);
    client_.handle_store_error(*error, operation.has_started_append ? operation.proposal : PullRecord{});
  } else {
    retry_delay_ = 0s;
    position_ = operation.segment.end;
    has_reached_end_ = has_reached_end_ || operation.segment.is_at_end;
    is_at_end_ = is_at_end_ && operation.segment.is_at_end;
    client_.apply_records(operation.segment);
    if (operation.segment.is_at_end && !std::exchange(is_at_end_, true)) client_.handle_log_end();
  }
  is_busy_ = false;
  is_read_due_ = is_read_due_ || error || !operation.segment.is_at_end;
  schedule_proposal();
}

}  // namespace obt
