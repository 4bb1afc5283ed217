// Keeps a gateway at the end of one RecordLog, and appends its proposals. It runs one operation at a time.
#pragma once

#include "archive/object_store/record_log.h"
#include "base/core/event_loop.h"

namespace obt {

template <typename Record>
class LogClient {
 public:
  virtual ~LogClient() = default;
  // What to append if no other gateway has appended since the last apply_records().
  virtual std::optional<Record> propose_record() = 0;
  // Runs on a worker thread, before the first read and while `position` is 0. It may block and throw. If it
  // returns another key than `key`, the follower reads that log instead, from index 0.
  virtual std::string locate_log(const std::string& key, const LogPosition& /*position*/) const {
    return key;
  }
  // Runs on a worker thread if a log's first segment is not its last. It may block and throw, and may replace
  // the segment with one that ends later.
  virtual void skip_records(LogSegment<Record>& /*segment*/) {}
  // Runs on a worker thread, for each segment that was read. It may block and throw.
  virtual void inspect_records(const LogSegment<Record>& /*segment*/) {}
  // Runs on a worker thread, before the proposal is appended. It may block and throw.
  virtual void complete_record(Record& /*record*/) const {}
  // After segment.is_restarted, the records repeat from index 0, without those that the store has lost.
  virtual void apply_records(const LogSegment<Record>& segment) = 0;
  // This gateway has appended the segment's record at `start`. The call precedes apply_records().
  virtual void handle_append(const LogPosition& /*start*/, const LogSegment<Record>& /*segment*/) {}
  virtual void handle_log_end() {}  // LogFollower::is_at_end() has become true.
  // The operation will be repeated. uncertain_record may have been appended.
  virtual void handle_store_error(const Error& error, const std::optional<Record>& uncertain_record) = 0;
};

template <typename Record>
class LogFollower {
 public:
  LogFollower(EventLoop& loop, ObjectStore& store, std::string key, LogClient<Record>& client)
      : loop_(loop), store_(store), log_(std::in_place, store, std::move(key)), client_(client) {
    schedule_read();
  }

  void set_position(const LogPosition& position) { position_ = position; }  // Before the loop runs.
  void set_key(std::string key) { log_.emplace(store_, std::move(key)); }   // Before the loop runs.
  const LogPosition& get_position() const { return position_; }
  const RecordLog& get_log() const { return *log_; }
  bool is_idle() const { return !is_busy_ && !operation_timer_.is_armed(); }
  bool has_reached_end() const { return has_reached_end_; }  // At least once.
  bool is_at_end() const { return is_at_end_; }              // As of the last read.

  void schedule_proposal() {
    if (!is_busy_) operation_timer_.arm_after(retry_delay_);
  }

  void schedule_read() {
    is_read_due_ = true;
    schedule_proposal();
  }
  // Takes a record from the gateway that has appended it. Unless it is the next one, the log is read instead.
  void apply_record(const LogPosition& start, const LogPosition& end, Record record) {
    if (end == position_) return;
    if (start != position_ || !is_at_end_ || is_busy_) return schedule_read();
    LogSegment<Record> segment{{.end = position_ = end, .is_at_end = true}};
    segment.records.push_back(std::move(record));
    client_.apply_records(segment);
    schedule_proposal();
  }

 private:
  static constexpr Duration kMinimumRetryDelay = 20ms;
  static constexpr Duration kMaximumRetryDelay = 1s;

  struct Operation {
    std::optional<Record> proposal;
    LogSegment<Record> segment;
    bool has_started_append = false;
    std::optional<std::string> new_key;
  };

  void start_operation() {
    const auto operation = std::make_shared<Operation>(Operation{client_.propose_record()});
    if (!std::exchange(is_read_due_, false) && !operation->proposal) return;
    is_busy_ = true;
    operation_timer_.cancel();
    loop_.submit_work(
        WorkLane::kRequest, [this, operation, position = position_] { run_operation(position, *operation); },
        [this, operation](const std::optional<Error>& error) { finish_operation(*operation, error); });
  }

  void run_operation(const LogPosition& position, Operation& operation) const {
    const LogRegistry* registry = store_.find_log_registry();
    const bool is_restarting = registry != nullptr && position.epoch < registry->get_epoch()->number;
    if (!has_reached_end_ || position.next_index == 0 || is_restarting) {
      std::string key = client_.locate_log(log_->get_key(), is_restarting ? LogPosition() : position);
      if (key != log_->get_key()) {
        operation.new_key = std::move(key);
        return;
      }
    }
    operation.segment = log_->template read_records<Record>(position);
    if (position.next_index == 0 && !operation.segment.is_at_end) client_.skip_records(operation.segment);
    client_.inspect_records(operation.segment);
    if (!operation.proposal || !operation.segment.is_at_end || operation.segment.end != position) return;
    client_.complete_record(*operation.proposal);
    operation.has_started_append = true;
    operation.segment = log_->append_record(position, *operation.proposal);
  }

  void finish_operation(const Operation& operation, const std::optional<Error>& error) {
    const LogSegment<Record>& segment = operation.segment;
    if (error) {
      retry_delay_ = std::clamp(2 * retry_delay_, kMinimumRetryDelay, kMaximumRetryDelay);
      client_.handle_store_error(*error, operation.has_started_append ? operation.proposal : std::nullopt);
    } else if (operation.new_key) {
      set_key(*operation.new_key);
      position_ = {.epoch = position_.epoch};
      is_at_end_ = false;
    } else {
      retry_delay_ = 0s;
      const LogPosition start = std::exchange(position_, segment.end);
      if (segment.is_appended) client_.handle_append(start, segment);
      has_reached_end_ |= segment.is_at_end;
      is_at_end_ &= segment.is_at_end && !segment.is_restarted;
      client_.apply_records(segment);
      if (segment.is_at_end && !std::exchange(is_at_end_, true)) client_.handle_log_end();
    }
    is_busy_ = false;
    is_read_due_ |= error || !segment.is_at_end;
    schedule_proposal();
  }

  EventLoop& loop_;
  ObjectStore& store_;
  std::optional<RecordLog> log_;  // Never empty. Its address stays when its key changes.
  LogClient<Record>& client_;
  LogPosition position_;
  bool is_busy_ = false;
  bool is_read_due_ = false;
  bool has_reached_end_ = false;
  bool is_at_end_ = false;
  Duration retry_delay_{};
  Timer operation_timer_{loop_, [this] { start_operation(); }};
};

}  // namespace obt
