// Removes the retained bases of this gateway's orbital nodes once no delta can need them.
//
// The log says which bases are obsolete. The orbital node must then release a base, in a manifest or in a
// reply. So must each ground node that may hold a delta from a disk that the orbital node has lost. The
// collector stores nothing: after a restart it lists the bases and asks again.
#pragma once

#include "base/core/retried_job.h"
#include "roles/common/push/base_references.h"
#include "roles/gateway/bases/base_retention.h"
#include "roles/gateway/push/decommission_list.h"

namespace obt {

class BaseCollector {
 public:
  BaseCollector(const NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                const Catalog& catalog, ObjectStore& store, const DecommissionList& decommissions,
                std::function<bool()> is_catalog_current);

  void schedule_scan(const std::string& owner_name, const std::string& stream);  // Its log has changed.
  void schedule_listing();

 private:
  using StreamKey = std::pair<std::string, std::string>;  // The names of the orbital node and the stream.
  struct Candidate : CollectionCandidate {
    bool has_orbital_reply = false;
    std::set<NodeId> released_ground_nodes;
  };
  struct QuerySchedule {
    MonotonicTime next_time;
    Duration interval{};
    BaseKey last_key;  // The bases take turns if they exceed one message.
  };
  struct Owner {
    std::set<std::string> streams;  // They had bases at their last scan.
    std::map<BaseKey, Candidate> candidates;
    std::map<NodeId, QuerySchedule> schedules;  // By recipient.
  };

  NodeId find_orbital_node(const std::string& name) const;
  bool is_assigned(const std::string& owner_name) const;
  JobAttempt prepare_listing();
  JobAttempt prepare_unsharing();
  JobAttempt prepare_scan();
  void apply_retention(const StreamKey& stream_key, const StreamRetention& retention);
  void poll_owners();
  void detect_catalog_changes();
  JobAttempt prepare_shard_deletion_check();
  std::vector<NodeId> list_awaited_ground_nodes(const Candidate& candidate, UnknownDeltaScope scope) const;
  void advance_candidates(const std::string& owner_name, Owner& owner);
  void send_query(NodeId recipient, QuerySchedule& schedule, BaseQuery query);
  void handle_release(const MessageOrigin& origin, const BaseRelease& release);
  JobAttempt prepare_removal();

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  const Catalog& catalog_;
  ObjectStore& store_;
  const DecommissionList& decommissions_;
  const std::function<bool()> is_catalog_current_;
  BaseReferences references_;
  std::map<std::string, Owner> owners_;  // By name.
  std::set<std::string> listed_owner_names_;
  std::set<StreamKey> changed_streams_;
  std::set<std::pair<std::string, BaseKey>> released_bases_;  // With the owner's name.
  std::pair<std::uint64_t, std::uint64_t> catalog_counts_;    // Of deletions and of missing files.
  std::vector<std::string> retirement_names_;
  std::set<StreamKey> unsharing_queue_;
  StreamKey last_unshared_stream_;
  RetriedJob listing_job_;
  RetriedJob scan_job_;
  RetriedJob removal_job_;
  RetriedJob shard_deletion_job_;
  RetriedJob unsharing_job_;
  Timer poll_timer_{context_.loop, [this] { poll_owners(); }};
  Timer relisting_timer_{context_.loop, [this] {
                           listed_owner_names_.clear();
                           listing_job_.schedule_attempt();
                         }};
};

}  // namespace obt
