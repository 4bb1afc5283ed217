// Has the gateways record that this station is drained, so that nothing waits for it after it has stopped.
#pragma once

#include "custody/ledger/signal_sender.h"
#include "roles/station/push/push_forwarder.h"

namespace obt {

class DrainReporter {
 public:
  DrainReporter(NodeContext& context, const Ledger& ledger, PushForwarder& forwarder, SignalSender& signals);

  void set_draining(bool is_draining);
  // True while the store may list this station as drained. The station must then accept nothing new.
  bool is_out_of_service() const { return state_.is_out_of_service; }
  bool is_drain_pending()
      const;  // Whether the station is draining, and the store has yet to list it as drained.
  const ServiceRecord& get_report() const { return durable_report_; }  // For the PeerStatus to a gateway.
  void handle_peer_status(NodeId peer, const PeerStatus& status);

 private:
  struct StoredState {
    ServiceRecord report;
    bool is_out_of_service = false;
    std::uint64_t cancellation_count = 0;  // The highest that this disk has reported or seen in the log.
    bool has_unreported_cancellation = false;
    bool has_offline_command = false;  // No gateway has reported the log's record since the last command.
    bool has_read_log = false;         // Only recorded if the key directory is read-only.

    bool operator==(const StoredState&) const = default;
    OBT_FIELDS(report, is_out_of_service, cancellation_count, has_unreported_cancellation,
               has_offline_command, has_read_log)
  };

  bool is_handover_complete() const;
  void apply_logged_cancellations();
  void update_report();
  void update_marker();

  NodeContext& context_;
  const Ledger& ledger_;
  PushForwarder& forwarder_;
  SignalSender& signals_;
  bool has_command_ = false;  // In this process.
  StoredState state_;
  ServiceRecord durable_report_ = state_.report;
  bool has_gateway_status_ = false;
  bool has_marker_ = false;
  bool is_writing_marker_ = false;
  std::optional<ServiceRecord> logged_service_;  // The highest version that a gateway has reported.
  Timer update_timer_{context_.loop, [this] { update_report(); }};
};

}  // namespace obt
