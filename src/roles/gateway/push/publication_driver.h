// Feeds a gateway's pushes to the publisher, and releases them once they are decided. gateway_pushes.cpp has
// the path of a push.
#pragma once

#include "archive/publication/archive.h"
#include "archive/recovery/log_recovery.h"
#include "archive/status/status_publisher.h"
#include "roles/gateway/log_notice.h"
#include "roles/gateway/push/failure_detector.h"
#include "roles/gateway/push/ground_survey.h"
#include "roles/gateway/push/release_gate.h"

namespace obt {

// The gateway's reactions to the publisher's results, beyond those of the driver.
class PublicationListener {
 public:
  virtual ~PublicationListener() = default;
  virtual void handle_push_outcome(const PublicationOutcome& outcome) = 0;  // It precedes the release.
  virtual void handle_chain_decisions(NodeId orbital_node) = 0;
  // The push is the first of its stream, and waits for this.
  virtual void handle_stream_obstacle(const CustodyEntry& entry, ObstacleKind kind) = 0;
  virtual void handle_discarded_ranges(const CustodyEntry& entry) = 0;  // They failed verification.
  virtual void handle_missing_base(CustodyEntry& entry) = 0;
  // The store has no space or no free key for the push; or with nullopt, that has ended.
  virtual void handle_store_blockage(const CustodyEntry& entry, const std::optional<Reason>& reason) = 0;
};

class PublicationDriver final : private PublisherClient {
 public:
  PublicationDriver(const PublisherEnvironment& environment, Archive& archive, const NodeContext& context,
                    PeerTable& peers, MessageRouter& router, Ledger& ledger, Catalog& catalog,
                    StatusPublisher& statuses, FailureDetector& failures, GroundSurvey& survey,
                    DecommissionList& decommissions, ArchiveMonitor& monitor, MirrorDriver& mirror,
                    PublicationListener& listener);

  Publisher& get_publisher() const { return *publisher_; }
  CatalogIndexer& get_indexer() { return indexer_; }
  LogRecovery& get_recovery() { return recovery_; }
  bool is_catching_up() const { return !lists_all_files() || !publisher_->has_read_logs(); }
  bool lists_all_files() const { return indexer_.is_complete() && recovery_.is_finished(); }
  ReleaseGate& get_release_gate() { return release_gate_; }
  // Whether the gateway takes no data of the transfer: it is final, and its file is not logged as missing.
  bool has_outcome(const TransferId& id) const override;
  void refresh_catalog(const std::string& node_name, std::function<void()> callback);  // See Engine.
  void read_log(NodeId orbital_node);                                                  // Loads it.
  void schedule_read(NodeId orbital_node);  // The same, after a delay in which further requests are merged.
  // These two load the log only if the catalog alone cannot take its outcomes.
  void read_up_to(NodeId orbital_node, const Receipt& end);
  void apply_batch(const LogEnd& log);
  void handle_recovery(NodeId gateway, std::uint64_t epoch);
  void abandon_predecessors(CustodyEntry& entry);
  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);
  void handle_entry_change(CustodyEntry& entry);
  void handle_failure_change(CustodyEntry& entry);
  void handle_ownership_change();
  void refresh_logs();  // Reads those that are loaded.

 private:
  void handle_outcome(const PublicationOutcome& outcome) override;
  std::shared_ptr<const PayloadCipher> create_cipher(const Manifest& manifest) const override;
  void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) override;
  void handle_failure(const TransferId& id, const std::string& reason) override;
  void handle_local_copy_mismatch(const TransferId&) override {}
  void handle_missing_base(const TransferId& id) override;
  void handle_store_error(NodeId orbital_node, const std::optional<TransferId>& id,
                          const std::optional<Error>& error) override;
  bool is_initial_node(NodeId orbital_node) const override {
    return peers_.get_preferred_gateway(orbital_node) == context_.self ||
           ledger_.count_entries(orbital_node) > 0;
  }
  void handle_batches(NodeId orbital_node, const std::string& node_name, const LogPosition& start,
                      const BatchSegment& segment) override;
  void load_outcomes(const std::vector<TransferId>& ids, const std::function<void()>& callback) override;
  std::uint64_t get_missing_sequence(const TransferId& id) const override {
    return catalog_.find_status(id).value_or(TransferStatus()).sequence;
  }
  std::uint64_t get_predecessor_sequence(const Manifest& manifest) const override {
    return catalog_.find_status(manifest.order.predecessor.value()).value_or(TransferStatus()).sequence;
  }
  bool is_sequence_used(const std::string& node_name, const std::string& stream,
                        std::uint64_t sequence) const override;
  bool is_recovered(const TransferId& id) const override {
    return catalog_.has_final_status(id) && catalog_.find_status(id)->state == TransferState::kRecovered;
  }
  std::uint64_t get_fleet_version() const override { return context_.fleet_version; }
  bool is_owner(NodeId orbital_node) const override {
    return peers_.select_gateway(orbital_node) == context_.self;
  }
  bool is_decommissioned(NodeId orbital_node) const override {
    return decommissions_.is_decommissioned(orbital_node);
  }
  std::vector<NodeId> list_unrecovered_gateways() const override;
  void start_survey(const SurveyRequest& request) override { survey_.start_survey(request); }
  void cancel_survey(NodeId orbital_node) override { survey_.cancel_survey(orbital_node); }
  void handle_chain_decisions(NodeId orbital_node) override;
  void handle_obstacle(NodeId orbital_node, const TransferId& id, const Obstacle& obstacle) override;
  void handle_predecessor_change(const TransferId& id) override { statuses_.schedule_update(id); }

  void review_entry(CustodyEntry& entry);
  NodePublisher* find_publisher(NodeId orbital_node, const std::string& log_key) const;
  void submit_to_publisher(CustodyEntry& entry);
  void update_missing_push(CustodyEntry& entry);
  void track_missing_push(const TransferId& id);
  void track_missing_pushes();
  JobAttempt prepare_unmirrored_tracking();
  void abandon_missing_push(const TransferId& id);
  void track_lost_predecessor(const CustodyEntry& entry);
  void supply_failed_pushes(const CustodyEntry& source);
  void request_release(const TransferId& id);
  void handle_file_state(const StoredFileState& state);
  void republish_lost_file(CustodyEntry& entry);
  void release_push(TransferId id);

  const NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  FailureDetector& failures_;
  GroundSurvey& survey_;
  const DecommissionList& decommissions_;
  ArchiveMonitor& monitor_;
  PublicationListener& listener_;
  StoredEntryTable<bool> predecessor_abandonments_{ledger_, RecordSection::kPredecessorAbandonment};
  const std::shared_ptr<ObjectStore> store_;
  std::unique_ptr<Publisher> publisher_;
  CatalogIndexer indexer_;
  LogRecovery recovery_;
  ReleaseGate release_gate_;
  std::set<std::pair<Sha256Digest, TransferId>> failed_pushes_;
  std::set<NodeId> outdated_nodes_;
  RetriedJob tracking_job_{
      context_.loop,
      context_.problems,
      {.subject = "unmirrored pushes", .action = "list the pushes that the mirror lacked"},
      [this] { return prepare_unmirrored_tracking(); }};
  Timer missing_push_timer_{context_.loop, [this] { track_missing_pushes(); }};
  Timer read_timer_{context_.loop, [this] {
                      for (const NodeId node : std::exchange(outdated_nodes_, {})) read_log(node);
                    }};
  // Only faults and changes of the fleet start these scans.
  LedgerScan entry_scan_{context_.loop, ledger_, std::bind_front(&PublicationDriver::review_entry, this)};
  LedgerScan status_scan_{context_.loop, ledger_,
                          [this](CustodyEntry& entry) { statuses_.schedule_update(entry.id); }};
};

}  // namespace obt
