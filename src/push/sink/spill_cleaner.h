// Removes the spilled chunks of final transfers that no running gateway removes: those of retired and stopped
// gateways, and those that this gateway wrote before it lost its disk.
#pragma once

#include "core/retried_job.h"
#include "messaging/peer_table.h"
#include "object_store/object_store.h"
#include "status/catalog.h"

namespace obt {

// Blocks. Returns the transfers that are not final, and whose chunks therefore stay.
std::set<TransferId> remove_final_chunks(ObjectStore& store, const Catalog& catalog,
                                         const std::set<std::string>& skipped_gateways = {});

class SpillCleaner {
 public:
  SpillCleaner(const NodeContext& context, PeerTable& peers, const Catalog& catalog, ObjectStore& store,
               std::function<bool()> is_catalog_current);

  void handle_outcome(const TransferId& id);
  void schedule_cleanup();

 private:
  JobAttempt prepare_cleanup();

  const NodeContext& context_;
  const PeerTable& peers_;
  const Catalog& catalog_;
  ObjectStore& store_;
  const std::function<bool()> is_catalog_current_;
  std::set<TransferId> pending_ids_;  // They had chunks at the last listing.
  RetriedJob job_;
};

}  // namespace obt
