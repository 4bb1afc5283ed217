// Why a transfer is in its state. Code branches on the code, never on the text.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

// The values are stored and sent, so only append. reason.cpp has the names that the API shows.
enum class ReasonCode {
  kNone,
  kUnknown,  // From another version of obt.
  kNodeStarting,
  kSending,
  kReceiving,
  kForwarding,
  kVerifying,
  kInGroundCustody,
  kWaitingForContact,
  kPlanExhausted,
  kWaitingForCapacity,
  kWaitingForFasterBackhaul,
  kWaitingForNodeStorage,
  kWaitingForStationStorage,
  kWaitingForPredecessor,
  kWaitingForManifest,
  kWaitingForReport,
  kWaitingForReply,
  kWaitingForSilentNode,
  kArchiveUnreachable,
  kStoreUnavailable,
  kPeerIncompatible,
  kAbandonmentRequested,
  kAbandonedOnRequest,
  kDeadlineInfeasible,
  kStorageExhausted,
  kRefusedByNode,
  kObjectMissing,
  kDataLost,
  kContentInvalid,
  kLostWithDisk,
  kRecordingOutcome,
  kWaitingForBase,
  kBaseLost,
  kOutOfOrder,
  kTransmitterInhibited,
  kNodeDecommissioned,
  kSuperseded,
  kWaitingForNeighbor,
  kWaitingForRepublication,
  kMaximum = kWaitingForRepublication,
};

std::string_view to_string(ReasonCode code);
ReasonCode parse_reason_code(std::string_view name);
bool has_unknown_duration(ReasonCode code);  // Whether it is a wait whose end the plan does not show.

struct Reason {
  ReasonCode code = ReasonCode::kNone;
  std::string text;  // For people. It names the nodes and values.

  bool operator==(const Reason&) const = default;
  OBT_FIELDS(code, text)
  OBT_VERSION_1_FIELDS(text)
};

}  // namespace obt
