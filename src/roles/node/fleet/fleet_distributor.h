// Keeps this node's fleet document current, and serves it. A node requests the members that have changed from
// a ground node whose status has a later version. The document is signed, so any ground node may supply it.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/core/retried_job.h"
#include "custody/ledger/custody_agent.h"
#include "roles/node/fleet/membership.h"

namespace obt {

struct FleetRequest {
  static constexpr MessageType kType = MessageType::kFleetRequest;
  std::uint64_t base_version = 0;  // Only the members that have changed since.
  NodeId after_id = kNoNode;
  bool needs_orbital_members = false;
  std::uint64_t own_version = 0;  // Of the sender's own member.

  bool operator==(const FleetRequest&) const = default;
  OBT_FIELDS(base_version, after_id, needs_orbital_members, own_version)
};

struct FleetReply {
  static constexpr MessageType kType = MessageType::kFleetReply;
  FleetRequest request;
  FleetChanges changes;
  std::optional<NodeId> last_id;  // Set if a further page follows.

  OBT_FIELDS(request, changes, last_id)
};

// Applies the Membership to the ClusterConfig and the KeyRing, and calls Engine::handle_cluster_change().
// Returns the changes that need a restart.
using MembershipHandler = std::function<std::vector<std::string>()>;

class FleetDistributor final : private IntroductionHandler {
 public:
  // Only a gateway has a `store`.
  FleetDistributor(CustodyAgent& agent, Membership& membership, MembershipHandler apply_membership,
                   std::shared_ptr<ObjectStore> store);

  // Throws unless the node can use it. Completes when it is durable, or has failed to become so.
  void load_document(SharedFleetDocument document, EventLoop::Completion completion);
  void handle_peer_status(NodeId peer);
  void handle_cluster_change();  // Also of the key files.
  void set_store_usable(bool is_usable);

 private:
  struct IntroducedPeer {
    MonotonicTime next_time = MonotonicTime::min();
    MonotonicTime next_supplement_time = MonotonicTime::min();
    std::size_t fragment_index = 0;
  };

  bool needs_orbital_members() const;
  std::uint64_t get_base_version() const;
  bool can_update_document(NodeId peer) const;
  void restart_download(std::uint64_t base_version);
  void send_request();
  void handle_request(const MessageOrigin& origin, const FleetRequest& request);
  void handle_reply(const MessageOrigin& origin, const FleetReply& reply);
  void finish_download();
  void adopt_document(SharedFleetDocument document);
  void apply_changes();
  JobAttempt prepare_store_synchronization();
  void store_files();
  void finish_storing();
  void update_key_proposal();
  void report_unapplied_settings();
  void report_release(NodeId peer, bool is_too_old);
  void handle_unknown_key(NodeId peer) override { send_introductions(peer); }
  void handle_introduction(ByteView bytes) override;
  bool has_crosslinks() const;
  bool can_introduce(NodeId peer) const;
  void send_introductions(NodeId peer);
  std::vector<Introduction> list_supplements(NodeId peer, std::size_t fragment_index);
  void search_peers();
  void search_ground_peers();
  void search_orbital_peers();
  void introduce_stations(NodeId neighbor, std::uint64_t neighbor_version);

  CustodyAgent& agent_;
  NodeContext& context_ = agent_.context;
  Membership& membership_;
  const MembershipHandler apply_membership_;
  const std::shared_ptr<ObjectStore> store_;
  bool is_store_usable_ = false;
  FleetRequest request_;
  FleetChanges download_;  // It continues in the next contact.
  std::size_t download_bytes_ = 0;
  NodeId source_ = kNoNode;
  std::size_t request_count_ = 0;
  bool is_storing_ = false;
  std::vector<EventLoop::Completion> load_completions_;
  std::map<NodeId, IntroducedPeer> introduced_peers_;
  std::map<NodeId, std::uint64_t> outdated_neighbors_;  // Their versions, until the next search.
  std::map<NodeId, std::string> old_peers_;             // The subjects of their problems.
  std::size_t ground_search_count_ = 0;
  std::size_t orbital_search_count_ = 0;
  Timer request_timer_{context_.loop, [this] { send_request(); }};
  Timer store_timer_{context_.loop, [this] { store_files(); }};
  Timer search_timer_{context_.loop, [this] { search_peers(); }};
  RetriedJob store_job_{context_.loop,
                        context_.problems,
                        {.subject = "fleet", .action = "compare the fleet document with the store's"},
                        [this] { return prepare_store_synchronization(); }};
};

}  // namespace obt
