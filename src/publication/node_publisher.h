// One orbital node's streams and its publication log. It runs one log operation at a time.
#pragma once

#include "publication/stream_publisher.h"

namespace obt {

class NodePublisher {
 public:
  NodePublisher(PublisherContext& context, const NodeConfig& orbital_node);

  void restore_position(const PublicationLogPosition& position) { position_ = position; }
  StreamPublisher& get_stream(const std::string& name);  // Creates it if necessary.
  void refresh_outcomes(std::function<void()> callback);

 private:
  using CandidatesByStream = std::map<std::string, std::vector<OrderedTransfer>>;

  void request_update() { update_timer_.arm_after(0s); }
  void update_streams();
  void update_stream(const std::string& name, CandidatesByStream& candidates);
  std::size_t compute_batch_depth(
      const CandidatesByStream& candidates) const;  // In proposals for each stream.
  IntentRecord create_intent(const CandidatesByStream& candidates) const;
  void start_batch_job(IntentRecord intent);
  void handle_segment(const LogSegment& segment);
  void store_position();
  void write_snapshot();
  void start_snapshot_search();
  void apply_snapshot(const SnapshotRecord& snapshot);
  void wait_for_open_batch();
  void start_lookup_job(StreamPublisher& stream);
  // Calls `on_success` unless `work` throws, in which case the log stays busy for a retry delay.
  void submit_log_job(std::function<void()> work, std::function<void()> on_success);
  void suspend_log(Duration duration);
  void apply_decisions(const std::vector<Decision>& decisions);
  void schedule_poll(const StreamPublisher& stream);
  void poll_log();
  void trim_inbox_log();

  PublisherContext& context_;
  NodeId orbital_node_;
  std::string key_prefix_;
  PublicationLog log_;
  PublicationLogPosition position_;
  std::uint64_t trimmed_index_ = 0;
  std::map<std::string, StreamPublisher> streams_;
  std::set<std::string> changed_streams_;
  std::set<std::string> waiting_streams_;  // They are updated again when the log operation ends.
  std::vector<std::function<void()>> refresh_callbacks_;
  bool is_caught_up_ = false;           // The last log operation reached the end of the log.
  bool has_searched_snapshot_ = false;  // Since it was last caught up.
  bool is_log_busy_ = false;
  std::optional<MonotonicTime> takeover_time_;  // Set while the next batch is open on another gateway.
  RetryDelay retry_delay_;
  Timer update_timer_;
  Timer poll_timer_;
};

}  // namespace obt
