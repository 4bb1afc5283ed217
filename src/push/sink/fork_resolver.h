// Decides when the first file that a node's new process pushed to a stream may be published. A wipe or a
// rollback may have forked the stream, and the older branch goes first.
#pragma once

#include <list>

#include "transfer/gateway/manifest_collector.h"

namespace obt {

class ForkResolver {
 public:
  ForkResolver(CustodyAgent& agent, const SourceTracker& sources, ManifestCollector& collector);

  // See PublisherClient::collect_manifests().
  void resolve_fork(const Manifest& manifest, bool is_fork_evident, std::function<void()> callback);

 private:
  struct Fork {
    Manifest manifest;  // Its entry is released if it is abandoned, but its successors must still wait.
    std::function<void()> callback;
  };

  void complete_forks();
  bool is_order_known(const Manifest& first_push) const;
  bool is_branch_root(const CustodyEntry& entry) const;

  CustodyAgent& agent_;
  const SourceTracker& sources_;
  ManifestCollector& collector_;
  std::list<Fork> forks_;
  Timer completion_timer_{agent_.context.loop, [this] { complete_forks(); }};
};

}  // namespace obt
