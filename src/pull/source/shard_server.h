// The source of pulls: answers requests and reads shards from the object store.
#pragma once

#include "publication/archive.h"
#include "pull/demand_table.h"

namespace obt {

class ShardServer {
 public:
  ShardServer(CustodyAgent& agent, ReplyTable& replies, DemandTable& demands, Archive& archive);

  // Looks the object up unless the pull has its reply, then calls back.
  void resolve_request(const CustodyEntry& entry, const std::function<void()>& callback);
  void read_fragment(const CustodyEntry& entry, Range range, const CustodyPolicy::ReadCallback& callback);

 private:
  void resolve_if_due(const CustodyEntry& entry);
  void issue_reply(CustodyEntry& entry, std::optional<Content> content);

  CustodyAgent& agent_;
  ReplyTable& replies_;
  Archive& archive_;
  std::map<TransferId, MonotonicTime> lookup_times_;  // Of the pulls whose object has not been found.
};

}  // namespace obt
