#include "archive/status/reason.h"

namespace obt {

std::string_view to_string(ReasonCode code) {
  using enum ReasonCode;
  // clang-format off
  switch (code) {
    case kNone: return "none";
    case kNodeStarting: return "node_starting";
    case kSending: return "sending";
    case kReceiving: return "receiving";
    case kForwarding: return "forwarding";
    case kVerifying: return "verifying";
    case kInGroundCustody: return "in_ground_custody";
    case kWaitingForContact: return "waiting_for_contact";
    case kPlanExhausted: return "plan_exhausted";
    case kWaitingForCapacity: return "waiting_for_capacity";
    case kWaitingForFasterBackhaul: return "waiting_for_faster_backhaul";
    case kWaitingForNodeStorage: return "waiting_for_node_storage";
    case kWaitingForStationStorage: return "waiting_for_station_storage";
    case kWaitingForPredecessor: return "waiting_for_predecessor";
    case kWaitingForManifest: return "waiting_for_manifest";
    case kWaitingForReport: return "waiting_for_report";
    case kWaitingForReply: return "waiting_for_reply";
    case kWaitingForSilentNode: return "waiting_for_silent_node";
    case kArchiveUnreachable: return "archive_unreachable";
    case kStoreUnavailable: return "store_unavailable";
    case kPeerIncompatible: return "peer_incompatible";
    case kAbandonmentRequested: return "abandonment_requested";
    case kAbandonedOnRequest: return "abandoned_on_request";
    case kDeadlineInfeasible: return "deadline_infeasible";
    case kStorageExhausted: return "storage_exhausted";
    case kRefusedByNode: return "refused_by_node";
    case kObjectMissing: return "object_missing";
    case kDataLost: return "data_lost";
    case kContentInvalid: return "content_invalid";
    case kLostWithDisk: return "lost_with_disk";
    case kRecordingOutcome: return "recording_outcome";
    case kWaitingForBase: return "waiting_for_base";
    case kBaseLost: return "base_lost";
    case kOutOfOrder: return "out_of_order";
    case kTransmitterInhibited: return "transmitter_inhibited";
    case kNodeDecommissioned: return "node_decommissioned";
    case kSuperseded: return "superseded";
    case kWaitingForNeighbor: return "waiting_for_neighbor";
    case kWaitingForRepublication: return "waiting_for_republication";
    case kUnknown: break;
  }
  // clang-format on
  return "unknown";
}

bool has_unknown_duration(ReasonCode code) {
  using enum ReasonCode;
  return code == kArchiveUnreachable || code == kStoreUnavailable || code == kWaitingForSilentNode ||
         code == kWaitingForStationStorage || code == kWaitingForNodeStorage || code == kWaitingForBase ||
         code == kPeerIncompatible || code == kTransmitterInhibited;
}

ReasonCode parse_reason_code(std::string_view name) {
  for (int index = 0; index <= static_cast<int>(ReasonCode::kMaximum); ++index) {
    if (const auto code = static_cast<ReasonCode>(index); to_string(code) == name) return code;
  }
  return ReasonCode::kUnknown;
}

}  // namespace obt
