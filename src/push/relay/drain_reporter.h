// Has the gateways record that this station is drained, so that nothing waits for it after it has stopped.
#pragma once

#include "custody/signal_sender.h"
#include "custody/storage_budget.h"

namespace obt {

class DrainReporter {
 public:
  DrainReporter(NodeContext& context, PeerTable& peers, const Ledger& ledger, const StorageBudget& storage,
                SignalSender& signals, bool is_draining);

  void set_draining(bool is_draining);
  // True while the store may list this station as drained. The station must then accept nothing new.
  bool is_out_of_service() const { return state_.is_out_of_service; }
  bool is_drain_pending()
      const;  // Whether the station is draining, and the store has yet to list it as drained.
  const ServiceRecord& get_report() const { return durable_report_; }  // For the PeerStatus to a gateway.

 private:
  struct StoredState {
    ServiceRecord report;
    bool is_out_of_service = false;

    bool operator==(const StoredState&) const = default;
    OBT_FIELDS(report, is_out_of_service)
  };

  bool is_handover_complete() const;
  void update_report();

  NodeContext& context_;
  const Ledger& ledger_;
  const StorageBudget& storage_;
  SignalSender& signals_;
  bool is_draining_;
  StoredState state_;
  ServiceRecord durable_report_ = state_.report;
  bool has_gateway_status_ = false;
  std::optional<ServiceRecord> logged_service_;  // The highest version that a gateway has reported.
  Timer update_timer_{context_.loop, [this] { update_report(); }};
};

}  // namespace obt
