// Adds the events of pull logs that this gateway does not follow to its own feed, while that has a consumer.
// The copies in the catalog answer no other query.
#pragma once

#include "roles/gateway/fleet/fleet_reader.h"
#include "roles/gateway/pull/pull_source.h"

namespace obt {

struct PullEventQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kPullEvents;
  struct Reply {
    std::vector<TransferStatus> statuses;
    std::uint64_t cursor = 0;
    bool has_more = false;

    OBT_FIELDS(statuses, cursor, has_more)
  };
  std::uint64_t after_cursor = 0;

  OBT_FIELDS(after_cursor)
};

class PullEventImporter {
 public:
  PullEventImporter(const NodeContext& context, const PeerTable& peers, FleetReader& fleet, Catalog& catalog,
                    PullSource& pulls);

  // Imports one page of each owner. Calls back with whether one has more, once the page is durable.
  void import_events(const std::function<void(bool)>& callback);
  void handle_query(const PullEventQuery& query, const ReplyHandler<PullEventQuery>& send_reply);

 private:
  void store_events(FleetReader::Results<PullEventQuery> results, const std::function<void(bool)>& callback);

  const NodeContext& context_;
  const PeerTable& peers_;
  FleetReader& fleet_;
  Catalog& catalog_;
  PullSource& pulls_;
  std::map<NodeId, std::uint64_t> cursors_;  // In the feed of each other gateway.
};

}  // namespace obt
