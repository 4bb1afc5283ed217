// Writes a checkpoint that a restored store lacks back to its path, from its retained base. If the store
// lacks that too, the orbital node is asked for its copy.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/status/catalog.h"
#include "base/core/retried_job.h"
#include "custody/messaging/message_router.h"
#include "roles/common/push/base_messages.h"

namespace obt {

class CheckpointRestorer {
 public:
  CheckpointRestorer(const NodeContext& context, const PeerTable& peers, MessageRouter& router,
                     Catalog& catalog, std::shared_ptr<ObjectStore> store);

  void send_requests(NodeId orbital_node);
  void handle_loss(NodeId orbital_node, const TransferId& request_id);

 private:
  struct Request {
    BaseRequest message;
    MonotonicTime next_time;
  };

  JobAttempt prepare_restoration();
  void update_requests(const std::vector<TransferStatus>& files);

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  std::map<NodeId, std::map<TransferId, Request>> requests_;
  RetriedJob job_;
};

}  // namespace obt
