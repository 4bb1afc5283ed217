// The pushes that block their streams for an unknown time. Their node may have lost them with its disk, and
// then gets no verdict on them.
#pragma once

#include "archive/status/status_publisher.h"
#include "roles/common/push/messages.h"

namespace obt {

class BlockageTable {
 public:
  explicit BlockageTable(NodeContext& context) : context_(context) {}

  void update_blockage(const TransferStatus& status);
  void erase_blockage(const TransferId& id);
  StreamBlockages list_blockages(NodeId orbital_node, const Publisher& publisher) const;

 private:
  using StreamKey = std::pair<NodeId, std::string>;

  NodeContext& context_;
  std::map<StreamKey, std::map<TransferId, StreamBlockage>> blockages_;
  std::map<TransferId, StreamKey> stream_keys_;
};

}  // namespace obt
