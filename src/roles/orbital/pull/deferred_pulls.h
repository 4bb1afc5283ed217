// The requests of an orbital node that are not pulls in its inbox yet: the prefixes that it has to list, and
// whatever follows them in their streams. See journal/orbital-data-sets.md.
//
// A prefix is listed as the transfer PREFIX/*. Its shards become ordinary pulls shortly before their turn,
// and the last one takes over that transfer's id and idempotency key.
#pragma once

#include <list>

#include "roles/orbital/pull/inbox.h"
#include "roles/orbital/pull/shard_lister.h"

namespace obt {

class DeferredPulls {
 public:
  DeferredPulls(NodeContext& context, Ledger& ledger, Catalog& catalog, StatusPublisher& statuses,
                TransferRegistry& registry, Inbox& inbox, ShardLister& lister);

  bool must_defer(const Submission& submission) const;
  void submit_request(const Submission& submission, const StatusCallback& callback);

  // The other methods require such an id.
  bool contains(const TransferId& id) const { return find_request(id) != nullptr; }
  void abandon_request(const Abandonment& abandonment);  // With the open pulls of its prefix.
  void abandon_predecessors(const Abandonment& abandonment);
  void set_priority(const TransferId& id, std::int32_t priority);

 private:
  // A value of RecordTable::kDeferredPull. The names are in records of their own, which do not change.
  struct StoredRequest {
    Manifest manifest;  // With the id of the last pull. The name of a prefix ends with "/*".
    std::string idempotency_key;
    std::uint64_t submission_index = 0;
    bool is_prefix = false;
    bool skips_to_last_shard = false;
    std::uint64_t shard_count = 0;  // 0 until the listing is complete.
    std::uint64_t next_index = 0;
    std::uint64_t open_pull_limit = 0;

    OBT_FIELDS(manifest, idempotency_key, submission_index, is_prefix, skips_to_last_shard, shard_count,
               next_index, open_pull_limit)
  };
  struct Request : StoredRequest {
    std::vector<std::string> names;  // Without the prefix.
    std::shared_ptr<const ShardListing> listing;
  };

  const Request* find_request(const TransferId& id) const;
  Request& get_request(const TransferId& id) { return const_cast<Request&>(*find_request(id)); }
  void restore_requests();
  void advance_requests();
  std::optional<Reason> adopt_listing(Request& request);  // Returns the reason to refuse it.
  bool release_pulls(Request& request);                   // Returns whether it has released the last one.
  void publish_status(const Request& request);
  void save_request(const Request& request);
  void remove_request(const Request& request);
  void close_request(Request& request, const std::string& token_name);

  NodeContext& context_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  TransferRegistry& registry_;
  Inbox& inbox_;
  ShardLister& lister_;
  std::map<std::string, std::list<Request>> streams_;  // No list is empty.
  Timer advance_timer_{context_.loop, [this] { advance_requests(); }};
};

}  // namespace obt
