// The decisions in which the three roles differ. Everything else in custody/ is the same for all of them.
#pragma once

#include "custody/ledger/custody_entry.h"
#include "custody/messaging/messages.h"
#include "format/manifest/send_rank.h"

namespace obt {

class CustodyPolicy {
 public:
  virtual ~CustodyPolicy() = default;

  // Both are asked only about a transfer that is not released, and that may travel from `peer` to this node.
  virtual bool admit_manifest(const Manifest& manifest) = 0;
  virtual bool admit_fragment(NodeId peer, const PayloadDescriptor& descriptor, Range range) = 0;
  // With true, the policy has taken the manifest, and passes it to the BundleReceiver again later.
  virtual bool defer_manifest(NodeId /*peer*/, const Manifest& /*manifest*/) { return false; }
  virtual bool is_released(const TransferId& id) const = 0;
  // Precedes the reply to a query about `ids`. It may call back later, but must do so soon.
  virtual void prepare_reply(const std::vector<TransferId>& /*ids*/, const std::function<void()>& callback) {
    callback();
  }
  virtual Holding describe_holding_without_entry(NodeId /*recipient*/, const TransferId& id) {
    return {.id = id, .is_released = is_released(id)};
  }
  // Ranges of the entry were missing or damaged. Calls back, possibly later, if that shows corruption.
  virtual void confirm_corruption(const CustodyEntry& /*entry*/, const std::function<void()>& callback) {
    callback();
  }
  virtual bool is_decommissioned(NodeId /*node*/) const { return false; }
  // The storage for further fragments from `peer`.
  virtual std::uint64_t get_credit_bytes(NodeId peer) const = 0;
  virtual void complete_status(NodeId /*peer*/, PeerStatus& /*status*/) const {}
  virtual void complete_signal(NodeId /*recipient*/, CustodySignal& /*signal*/) const {}
  // `claim` arrives with the durable ranges and the manifest revision.
  virtual void complete_claim(const CustodyEntry& /*entry*/, NodeId /*recipient*/, Claim& /*claim*/) const {}
  virtual IntervalSet select_evictable_ranges(const CustodyEntry& /*entry*/) const { return {}; }

  // What to send to `peer`. The sender itself leaves out what it has already sent to that peer.
  virtual const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const = 0;
  virtual IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const = 0;
  // What to send if the link would otherwise be idle.
  virtual IntervalSet select_fallback_ranges(const CustodyEntry& /*entry*/, NodeId /*peer*/) const {
    return {};
  }
  virtual SendRank get_rank(const CustodyEntry& entry, NodeId peer) const = 0;  // Lowest goes first.

  using ReadCallback = std::function<void(std::optional<Fragment>)>;
  // Returns false, without calling back, if the payload comes from the custody store.
  virtual bool read_external_fragment(const CustodyEntry& /*entry*/, Range /*range*/,
                                      const ReadCallback& /*callback*/) {
    return false;
  }
};

}  // namespace obt
