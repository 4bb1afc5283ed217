// The requests of an orbital node that are not pulls in its inbox: the prefixes, and whatever waits behind
// them in their streams. See journal/prefix-requests.md.
//
// Each has a ledger entry, so the schedule, the statuses and the ground know it like any pull. A prefix is
// the transfer PREFIX/*. Its shards become ordinary pulls shortly before their turn, and it ends with the
// last one.
#pragma once

#include <list>

#include "roles/orbital/pull/inbox.h"
#include "roles/orbital/pull/shard_lister.h"

namespace obt {

class DeferredPulls {
 public:
  DeferredPulls(NodeContext& context, Ledger& ledger, Catalog& catalog, StatusPublisher& statuses,
                TransferSchedule& schedule, TransferRegistry& registry, Inbox& inbox, ShardLister& lister);

  bool must_defer(const Submission& submission) const;
  void submit_request(const Submission& submission, const StatusCallback& callback);
  // A ground request waits behind `id`, so the requests of its stream release all their pulls.
  void expedite_stream(const TransferId& id);

  // The other methods require such an id.
  bool contains(const TransferId& id) const { return requests_.contains(id); }
  void describe_request(TransferStatus& status) const;
  void abandon_request(const Abandonment& abandonment);  // With the open pulls of its prefix.
  void abandon_predecessors(const Abandonment& abandonment);
  void apply_priority(const TransferId& id);      // Passes the entry's to the open pulls of its prefix.
  void adopt_outcome(const FinalNotice& notice);  // As in Inbox.

 private:
  // A value of RecordTable::kDeferredPull. The names are in records of their own, which do not change.
  struct StoredRequest {
    Manifest manifest;  // As submitted. The name of a prefix ends with "/*".
    std::string idempotency_key;
    std::uint64_t submission_index = 0;
    bool is_prefix = false;
    std::uint64_t shard_count = 0;  // 0 until the listing is complete.
    std::uint64_t next_index = 0;
    std::uint64_t open_pull_limit = 0;
    bool has_own_id = false;  // Release 0.5.0 derived the shards' ids so that the last had the request's.
    std::uint64_t abandoned_count = 0;
    std::uint64_t refused_count = 0;
    Reason first_refusal;

    OBT_FIELDS(manifest, idempotency_key, submission_index, is_prefix, kRetiredField<bool>, shard_count,
               next_index, open_pull_limit, has_own_id, abandoned_count, refused_count, first_refusal)
  };
  struct Request : StoredRequest {
    std::vector<std::string> names;  // Without the prefix.
    std::shared_ptr<const ShardListing> listing;
    std::set<std::uint64_t> open_indices;  // Of the shards that are open pulls.
    bool is_awaited = false;               // See expedite_stream().
    TransferStatus described_status;       // As of the last check for changes.

    TransferId get_shard_id(std::uint64_t index) const;
    std::optional<std::uint64_t> find_shard_index(const TransferId& id) const;  // Of a released shard.
    void count_outcome(const TransferStatus& shard);
  };

  CustodyEntry& get_entry(const Request& request) const { return *ledger_.find_entry(request.manifest.id); }
  std::vector<CustodyEntry*> list_open_shards(const Request& request) const;  // In order.
  void restore_requests();
  void restore_shards(Request& request, bool are_outcomes_counted);
  void register_request(Request& request);
  void handle_pull_change(const CustodyEntry& pull);
  void handle_booking(const TransferId& id);
  void advance_requests();
  void advance_first_request(Request& request);
  std::optional<Reason> adopt_listing(Request& request);  // Returns the reason to refuse it.
  std::uint64_t get_open_pull_limit(const Request& request) const;
  void release_shards(Request& request);
  void dequeue_request(const Request& request);
  void end_releases(Request& request);
  void finish_if_complete(Request& request);
  void refuse_request(CustodyEntry& entry, const Reason& reason);
  void close_request(CustodyEntry& entry);  // Its status is final.
  void save_request(const Request& request);
  void remove_request(TransferId id);

  NodeContext& context_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  TransferRegistry& registry_;
  Inbox& inbox_;
  ShardLister& lister_;
  std::map<TransferId, Request> requests_;
  std::map<std::string, std::list<Request*>> streams_;  // Those with unreleased pulls. No list is empty.
  Timer advance_timer_{context_.loop, [this] { advance_requests(); }};
};

}  // namespace obt
