// Removes the spilled chunks of final transfers that no running gateway removes: those of retired and stopped
// gateways, and those that this gateway wrote before it lost its disk. It reports those of unknown transfers.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/status/catalog.h"
#include "base/core/retried_job.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class SpillCleaner {
 public:
  SpillCleaner(const NodeContext& context, PeerTable& peers, const Catalog& catalog, ObjectStore& store,
               std::function<bool()> is_catalog_current);

  void handle_outcome(const TransferId& id);
  void schedule_cleanup();

 private:
  // The bytes of each transfer's chunks, by the name of the gateway that wrote them.
  using ChunkSizes = std::map<std::string, std::map<TransferId, std::uint64_t>>;

  JobAttempt prepare_cleanup();
  // Blocks. Returns the chunks that stay, because their transfers are not final.
  ChunkSizes remove_final_chunks(const std::set<std::string>& skipped_gateways) const;
  void report_orphaned_chunks(ChunkSizes chunk_sizes);

  const NodeContext& context_;
  const PeerTable& peers_;
  const Catalog& catalog_;
  ObjectStore& store_;
  const std::function<bool()> is_catalog_current_;
  std::set<TransferId> pending_ids_;  // They had chunks at the last listing.
  std::set<std::string> problem_subjects_;
  RetriedJob job_;
};

}  // namespace obt
