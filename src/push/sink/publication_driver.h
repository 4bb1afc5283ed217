// Feeds a gateway's pushes to the publisher, and finalizes transfers of both directions.
#pragma once

#include "publication/publisher.h"
#include "push/sink/fork_resolver.h"
#include "push/sink/order_verifier.h"
#include "transfer/gateway/failure_detector.h"

namespace obt {

class PublicationDriver final : private PublisherClient {
 public:
  PublicationDriver(const RoleServices& services, Archive& archive, StatusPublisher& statuses,
                    SourceTracker& sources, FailureDetector& failures, ManifestCollector& collector);

  std::optional<TransferId> find_blocker(const TransferId& id) const { return publisher_->find_blocker(id); }
  bool has_read_logs() const { return publisher_->has_read_logs(); }
  // The stream of a push whose manifest is lost, as its successor names it; or empty.
  std::string find_stream(const CustodyEntry& entry) const;
  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);

 private:
  void handle_outcome(const PublicationOutcome& outcome) override;
  bool has_outcome(const TransferId& id) const override { return catalog_.has_final_status(id); }
  std::size_t get_history_capacity() const override { return Catalog::kDefaultHistoryLimit; }
  bool is_owner(NodeId orbital_node) const override {
    return agent_.peers.select_gateway(orbital_node) == agent_.context.self;
  }
  void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) override;
  void handle_failure(const TransferId& id, const std::string& reason) override;
  void handle_local_copy_mismatch(const TransferId&) override {}
  void collect_manifests(const Manifest& manifest, bool is_fork_evident,
                         std::function<void()> callback) override {
    forks_.resolve_fork(manifest, is_fork_evident, std::move(callback));
  }
  bool verify_order(const TransferId& id, const TransferId& visible_id) override {
    return order_verifier_.verify_order(id, visible_id);
  }

  void handle_change(const CustodyEntry& entry);
  bool is_obsolete(const CustodyEntry& entry) const;
  void release_if_obsolete(const TransferId& id);
  void update_publisher(const CustodyEntry& entry);
  void add_placeholder(const TransferId& id, NodeId orbital_node, const std::string& stream);
  void supply_failed_pushes(const CustodyEntry& entry);
  void add_missing_predecessors(NodeId orbital_node);
  void finalize_later(const CustodyEntry& entry, TransferState state, std::uint64_t sequence);
  void release_transfer(const TransferId& id);

  void refresh_outcomes(NodeId orbital_node);
  void refresh_all_outcomes();

  CustodyAgent& agent_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  SourceTracker& sources_;
  FailureDetector& failures_;
  ForkResolver forks_;
  OrderVerifier order_verifier_{agent_, sources_, failures_};
  std::unique_ptr<Publisher> publisher_;
  std::set<TransferId> failed_ids_;

  std::set<NodeId> unrefreshed_nodes_;
  Timer refresh_timer_{agent_.context.loop, [this] {
                         for (const NodeId node : std::exchange(unrefreshed_nodes_, {}))
                           publisher_->refresh_outcomes(node, [] {});
                       }};
};

}  // namespace obt
