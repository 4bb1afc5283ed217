// Orders the newest checkpoint for each standby that this gateway owns. It keeps no state: the catalog shows
// what has been ordered, and an idempotency key makes two gateways order it once.
#pragma once

#include "archive/files/published_files.h"
#include "base/core/retried_job.h"
#include "roles/gateway/standby/standby_rules.h"
#include "roles/node/node_role.h"

namespace obt {

class StandbyKeeper {
 public:
  // is_catalog_current is false while the gateway catches up, or cannot use its store.
  StandbyKeeper(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                std::shared_ptr<ObjectStore> store, TransferEndpoint& gateway,
                std::function<bool()> is_catalog_current);

 private:
  struct StandbyState {
    std::optional<TransferStatus> newest_push;
    std::vector<TransferStatus> pulls;  // The latest ones that standing requests have ordered.
  };

  JobAttempt prepare_review();
  StandbyState read_state(const std::string& node_name, const StandbyStream& standby,
                          const NodeNames& names) const;  // Blocks.
  void update_standby(const StandbyStream& standby, const StandbyState& state);

  const NodeContext& context_;
  const PeerTable& peers_;
  const Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_;
  TransferEndpoint& gateway_;
  const std::function<bool()> is_catalog_current_;
  StandbyRules rules_{*store_};  // The loop's thread reads them only between attempts.
  RetriedJob job_;
};

}  // namespace obt
