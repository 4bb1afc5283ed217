// The pushes that a station has recently released, so that their source does not take a release for a loss.
#pragma once

#include <map>
#include <set>

#include "custody/messaging/node_context.h"

namespace obt {

// The ids are durable, because the station may restart and then reach no gateway.
class ReleasedPushes {
 public:
  explicit ReleasedPushes(const NodeContext& context);

  bool contains_push(const TransferId& id) const { return releases_.contains(id); }
  void add_push(const TransferId& id, std::uint64_t epoch);  // The epoch of the archive's notice.
  void remove_push(const TransferId& id);
  void remove_other_epochs(std::uint64_t epoch);  // The archive may have lost their files.

 private:
  struct Release {
    TransferId id;
    std::uint64_t epoch = 0;
    WallTime time;

    OBT_FIELDS(id, epoch, time)
  };

  void remove_old_pushes();

  const NodeContext& context_;
  std::optional<std::uint64_t> announced_epoch_;
  std::map<TransferId, Release> releases_;
  std::set<std::pair<WallTime, TransferId>> ids_by_time_;
};

}  // namespace obt
