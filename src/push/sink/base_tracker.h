// A gateway's part in the life of bases: it requests those that the store has lost, and releases obsolete
// pins.
#pragma once

#include "messaging/message_router.h"
#include "push/messages.h"
#include "push/sink/failure_detector.h"
#include "status/status_publisher.h"

namespace obt {

class BaseTracker {
 public:
  BaseTracker(NodeContext& context, const PeerTable& peers, MessageRouter& router, Ledger& ledger,
              StatusPublisher& statuses, FailureDetector& failures, DecommissionList& decommissions,
              std::shared_ptr<ObjectStore> store);

  void handle_missing_base(CustodyEntry& entry);  // The publisher repeats it while the base is missing.
  void send_requests(NodeId orbital_node);
  std::optional<Reason> find_wait_reason(const CustodyEntry& entry) const;
  void handle_outcome(const PublicationOutcome& outcome);

 private:
  using StreamKey = std::pair<std::string, std::string>;  // The names of the node and the stream.
  struct PinChange {
    std::uint64_t retained_end_sequence = 0;
    std::uint64_t oldest_base_sequence = 0;

    bool operator==(const PinChange&) const = default;
  };

  void handle_loss(const MessageOrigin& origin, const BaseLoss& loss);
  void fail_push(CustodyEntry& entry);
  void end_wait(TransferId id);
  void expire_waits();
  bool may_follow_lost_pushes(const PublicationOutcome& outcome) const;
  void release_pins();
  void finish_release(const PinChange& change, const std::optional<Error>& error);

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  FailureDetector& failures_;
  DecommissionList& decommissions_;
  const std::shared_ptr<ObjectStore> store_;
  std::map<TransferId, MonotonicTime> wait_expiries_;
  std::map<StreamKey, PinChange> pin_changes_;
  StreamKey last_released_stream_;
  bool is_releasing_ = false;
  Timer expiry_timer_{context_.loop, [this] { expire_waits(); }};
  Timer release_timer_{context_.loop, [this] { release_pins(); }};
};

}  // namespace obt
