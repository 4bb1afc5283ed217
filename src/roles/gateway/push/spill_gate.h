// Pauses the pushes that would spill while staging saturates the object store. A spill would take the store's
// capacity from the publications that free this gateway's disk, whereas stations can hold the data. See
// journal/store-overload.md.
#pragma once

#include "archive/publication/publisher.h"
#include "custody/ledger/ledger.h"

namespace obt {

class SpillGate {
 public:
  SpillGate(const NodeContext& context, Ledger& ledger, const Publisher& publisher,
            std::function<void()> handle_pause_change)
      : context_(context),
        ledger_(ledger),
        publisher_(publisher),
        handle_pause_change_(std::move(handle_pause_change)) {}

  bool admit_fragment(const PayloadDescriptor& descriptor);
  const std::vector<PausedPushes>& get_paused_pushes() const { return paused_pushes_; }

 private:
  bool may_spill(const TransferId& id) const;
  void update_pauses();

  const NodeContext& context_;
  Ledger& ledger_;
  const Publisher& publisher_;
  const std::function<void()> handle_pause_change_;
  std::set<TransferId> rejected_ids_;  // The oldest first.
  MonotonicTime next_spill_time_;      // For a payload that has no spilled range yet.
  std::vector<PausedPushes> paused_pushes_;
  Timer timer_{context_.loop, [this] { update_pauses(); }};
};

}  // namespace obt
