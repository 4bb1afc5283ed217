// Removes the spilled chunks of final transfers that no running gateway removes: those of retired and stopped
// gateways, and those that this gateway wrote before it lost its disk. It reports those of unknown transfers.
#pragma once

#include "archive/files/published_files.h"
#include "base/core/retried_job.h"
#include "custody/messaging/peer_table.h"
#include "roles/gateway/fleet/fleet_reader.h"
#include "roles/gateway/push/release_gate.h"

namespace obt {

class SpillCleaner {
 public:
  SpillCleaner(const NodeContext& context, PeerTable& peers, FleetReader& fleet, Catalog& catalog,
               const std::shared_ptr<ObjectStore>& store, ReleaseGate& release_gate,
               std::function<bool()> is_catalog_current);

  void handle_outcome(const TransferId& id);
  void schedule_cleanup();

 private:
  // The bytes of each transfer's chunks, by the name of the gateway that wrote them.
  using ChunkSizes = std::map<std::string, std::map<TransferId, std::uint64_t>>;

  JobAttempt prepare_cleanup();
  bool is_payload_obsolete(const TransferId& id) const;  // Blocks.
  // Blocks. Returns the chunks that stay, because the archive may need them.
  ChunkSizes remove_final_chunks(const std::set<std::string>& skipped_gateways,
                                 const std::set<TransferId>& held_ids) const;
  void search_pushes(ChunkSizes chunk_sizes);
  void report_orphaned_chunks(ChunkSizes chunk_sizes, const TransferSearch& search);

  const NodeContext& context_;
  const PeerTable& peers_;
  FleetReader& fleet_;
  const Catalog& catalog_;
  ObjectStore& store_;
  const PublishedFiles files_;
  ReleaseGate& release_gate_;
  const std::function<bool()> is_catalog_current_;
  std::set<TransferId> pending_ids_;  // They had chunks at the last listing.
  std::set<std::string> problem_subjects_;
  RetriedJob job_;
};

}  // namespace obt
