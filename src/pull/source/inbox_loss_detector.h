// Finds the visible pulls that an orbital node has lost with its disk. After each boot it asks the node about
// the latest ones, and goes back through the log until the node knows all of a batch.
#pragma once

#include "messaging/message_router.h"
#include "pull/messages.h"
#include "pull/source/pull_log.h"
#include "status/catalog.h"

namespace obt {

class InboxLossDetector {
 public:
  InboxLossDetector(EventLoop& loop, MessageRouter& router, const Catalog& catalog, const PullLog& log,
                    NodeId orbital_node)
      : loop_(loop), router_(router), catalog_(catalog), log_(log), orbital_node_(orbital_node) {}

  // Call it regularly while the node is in contact. The log ends before end_index.
  void check_inbox(const BootId& boot_id, std::uint64_t end_index);
  // Returns the pulls that the node's answer shows to be lost.
  std::vector<TransferId> handle_answer(const InboxCheck& answer);

 private:
  void read_earlier_outcomes();

  EventLoop& loop_;
  MessageRouter& router_;
  const Catalog& catalog_;
  const PullLog& log_;
  NodeId orbital_node_;
  BootId boot_id_{};
  std::uint64_t unread_end_index_ = 0;  // 0 once the search has ended.
  std::vector<TransferId> queried_ids_;
  bool is_reading_ = false;
};

}  // namespace obt
