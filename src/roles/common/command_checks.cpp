#include "roles/common/command_checks.h"

namespace obt {

void require_no_predecessors(const Catalog& catalog, const TransferStatus& final_status) {
  if (final_status.state == TransferState::kVisible) return;
  std::optional<TransferId> pending_id;
  catalog.visit_pending_statuses([&](const TransferStatus& status) {
    if (status.orbital_node == final_status.orbital_node && status.direction == final_status.direction &&
        status.stream == final_status.stream && status.reason.code != ReasonCode::kAbandonmentRequested)
      pending_id = status.id;
  });
  if (!pending_id) return;
  throw Error(ErrorCode::kInvalidArgument,
              "transfer {} is {}, so it has no position in stream \"{}\" and nothing was abandoned; name a "
              "pending transfer of that stream, such as {}",
              to_string(final_status.id), to_string(final_status.state), final_status.stream,
              to_string(*pending_id));
}

void require_position(const TransferStatus& status) {
  if (is_final(status.state) || status.direction != Direction::kPush || status.position) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the position of push {} is not known, because its manifest has not arrived or is from release "
              "0.2.0; abandon its predecessors by their ids",
              to_string(status.id));
}

}  // namespace obt
