// Reads the finished pulls that a snapshot omits, while the log's follower already serves the pending ones.
#pragma once

#include "archive/object_store/log_follower.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {

class PullHistoryReader final : private LogClient<PullRecord> {
 public:
  struct Handlers {
    std::function<void(const PullOutcome&, const std::string& idempotency_key)> apply_outcome;
    std::function<void(const TransferId&, InboxSequence)> apply_presence_change;
    std::function<void(const TransferStatus&)> apply_refusal;
    std::function<void(const std::optional<Error>&)> handle_progress;
  };

  // `follower` has applied the records from snapshot_index on.
  PullHistoryReader(EventLoop& loop, const LogFollower<PullRecord>& follower, std::uint64_t snapshot_index,
                    Handlers handlers)
      : follower_(follower),
        snapshot_index_(snapshot_index),
        handlers_(std::move(handlers)),
        reader_(loop, follower.get_log().get_store(), follower.get_log().get_key(), *this) {}

  bool is_complete() const { return reader_.has_reached_end(); }
  bool is_idle() const { return reader_.is_idle(); }

 private:
  std::optional<PullRecord> propose_record() override { return std::nullopt; }
  void apply_records(const LogSegment<PullRecord>& segment) override;
  void handle_store_error(const Error& error, const std::optional<PullRecord>&) override {
    handlers_.handle_progress(error);
  }

  const LogFollower<PullRecord>& follower_;
  const std::uint64_t snapshot_index_;
  const Handlers handlers_;
  std::map<TransferId, std::string> idempotency_keys_;  // Of the tickets whose outcomes it has yet to read.
  LogFollower<PullRecord> reader_;
};

}  // namespace obt
