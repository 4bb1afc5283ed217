// Decides which payloads a pull gets, has them encoded, and composes the content of its reply.
#pragma once

#include "archive/files/published_files.h"
#include "archive/shards/encoding_queue.h"
#include "custody/ledger/entry_table.h"
#include "custody/messaging/peer_table.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {

struct PlannedPull {
  Content file;  // A shard, or with `origin` a visible push.
  PayloadPlan plan;
  std::uint32_t failure_count = 0;  // Of its encoding tasks.

  OBT_FIELDS(file, plan, failure_count)
};

class PayloadPlanner {
 public:
  // handle_encoding_end runs when the encoding tasks of a pull have ended.
  PayloadPlanner(const NodeContext& context, const PeerTable& peers, Ledger& ledger, Catalog& catalog,
                 std::shared_ptr<ObjectStore> store, EncodingQueue& encoder,
                 std::function<void(const CustodyEntry&)> handle_encoding_end)
      : context_(context),
        peers_(peers),
        ledger_(ledger),
        catalog_(catalog),
        store_(std::move(store)),
        encoder_(encoder),
        handle_encoding_end_(std::move(handle_encoding_end)) {}

  // These two block, and are thread-safe.
  // Sets the payload_plan of a ticket with newly found content.
  void plan_payload(IssuedTicket& ticket, const std::string& node_name) const;
  std::optional<Content> find_content(const PlannedPull& pull) const;  // nullopt until all is encoded.

  void set_plan(const CustodyEntry& entry, const PlannedPull& pull) { plans_.edit(entry) = pull; }
  // Returns nullopt once the pull has its content.
  std::optional<PlannedPull> find_plan(const CustodyEntry& entry) const;
  // Only the orbital node's own gateway encodes. The others find its records.
  void start_encoding(const CustodyEntry& entry);
  // Returns whether the pull's lost payload is being encoded again.
  bool repair_payload(const CustodyEntry& entry);

 private:
  struct Progress {
    std::size_t task_count = 0;
    std::optional<MonotonicTime> repair_time;  // When the last repair ended.
    std::uint32_t outage_count = 0;            // Of the tasks that have failed with kUnavailable.
  };

  std::optional<HeldBase> find_probable_base(const IssuedTicket& ticket, const std::string& node_name) const;
  std::vector<HeldBase> list_probable_series_bases(const std::string& node_name,
                                                   const std::string& stream) const;

  const NodeContext& context_;
  const PeerTable& peers_;
  Ledger& ledger_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  EncodingQueue& encoder_;
  const std::function<void(const CustodyEntry&)> handle_encoding_end_;
  StoredEntryTable<PlannedPull> plans_{ledger_, RecordSection::kPayloadPlan};
  EntryTable<Progress> progress_{ledger_};
};

}  // namespace obt
