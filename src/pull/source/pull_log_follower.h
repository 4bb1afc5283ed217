// Keeps a gateway at the end of one pull log, and appends its proposals. It runs one operation at a time.
#pragma once

#include "messaging/node_context.h"
#include "pull/source/pull_log.h"

namespace obt {

class PullLogClient {
 public:
  virtual ~PullLogClient() = default;
  // What to append if no other gateway has appended since the last apply_records(). May be empty.
  virtual PullRecord propose_record() = 0;
  // Runs on a worker thread, before the proposal is appended. May block and throw.
  virtual void complete_record(PullRecord& record) const = 0;
  virtual void apply_records(const PullLogSegment& segment) = 0;
  virtual void handle_log_end() = 0;  // is_at_end() has become true.
  // The operation will be repeated. uncertain_record may have been appended.
  virtual void handle_store_error(const Error& error, const PullRecord& uncertain_record) = 0;
};

class PullLogFollower {
 public:
  PullLogFollower(EventLoop& loop, RandomSource& random, const PullLog& log, PullLogClient& client);

  void set_position(const PullLogPosition& position) { position_ = position; }
  const PullLogPosition& get_position() const { return position_; }
  void schedule_proposal();
  void schedule_read();
  bool is_idle() const { return !is_busy_ && !operation_timer_.is_armed(); }
  bool has_reached_end() const { return has_reached_end_; }  // At least once.
  bool is_at_end() const { return is_at_end_; }              // As of the last read.

 private:
  struct Operation {
    PullRecord proposal;
    PullLogSegment segment;
    bool has_started_append = false;
  };

  void start_operation();
  void run_operation(const PullLogPosition& position, Operation& operation) const;
  void finish_operation(const Operation& operation, const std::optional<Error>& error);

  EventLoop& loop_;
  RandomSource& random_;
  const PullLog& log_;
  PullLogClient& client_;
  PullLogPosition position_;
  bool is_busy_ = false;
  bool is_read_due_ = false;
  bool has_reached_end_ = false;
  bool is_at_end_ = false;
  Duration retry_delay_{};
  Timer operation_timer_{loop_, [this] { start_operation(); }};
};

}  // namespace obt
