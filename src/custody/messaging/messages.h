// The control messages of custody transfer. docs/custody.md describes their use.
#pragma once

#include "format/manifest/manifest.h"
#include "format/manifest/receipt.h"

namespace obt {

// The first byte of every control message. transfer/messages.h defines those from kDemand on.
enum class MessageType {
  kEnvelope,
  kPeerStatus,
  kStatusRequest,
  kCustodySignal,
  kCustodyQuery,
  kRejection,
  kFinalNotice,
  kManifestList,
  kArchiveAnnouncement,
  kArchiveReply,
  kOutcomeQuery,
  kOutcomeList,
  kFileNotice,
  kDemand,
  kPrefetchList,
  kSurveyQuery,
  kNodeReport,
  kCommandList,
  kStatusList,
  kSurveyReply,
  kStalledPullList,
  kPullOfferList,
  kInboxCheck,
  kLogNotice,
  kDiskReport,
  kDiskReportReply,
  kBaseRequest,
  kBaseLoss,
  kChainReport,
  kChainNotice,
  kRetiredPredecessorAbandonment,
  kBaseOffer,
  kBaseConfirmation,
  kBaseQuery,
  kBaseRelease,
  kGroundProbe,
  kGroundProbeReply,
  kGatewayComparison,
  kPlanChunk,
  kRetiredShardCheck,  // A satellite of 0.4.0 sends it, and continues after 3 s without a reply.
  kWithheldPullList,
  kPlanRequest,
  kShardListRequest,
  kShardListPage,
  kGatewayCall,
  kFleetRequest,
  kFleetReply,
  kScopeStatement,
  kScopeReply,
  kWitnessMessage,
  kMirrorFailureNotice,
  kMaximum = kMirrorFailureNotice,
};

inline constexpr std::size_t kMaximumIdsPerMessage = 512;
inline constexpr std::uint64_t kLoadUnitBytes = 16 * kKibibyte;

// A message between an orbital node and a ground node that a station relays.
struct Envelope {
  static constexpr MessageType kType = MessageType::kEnvelope;
  static constexpr bool kHasFixedLayout = true;
  NodeId origin = kNoNode;
  NodeId destination = kNoNode;
  BootId origin_boot_id{};
  bool is_posted = false;  // The station keeps it until its next contact with the destination.
  Bytes message;
  MessageTag tag{};  // Of the envelope with a zero tag, under the key of origin and destination.

  OBT_FIELDS(origin, destination, origin_boot_id, is_posted, message, tag)
};

enum class ServiceState { kInService, kDrained, kDecommissioned, kMaximum = kDecommissioned };

// Whether a node may hold data that others must wait for. The highest version counts.
struct ServiceRecord {
  ServiceState state = ServiceState::kInService;
  std::uint64_t version = 0;
  // Of a station's drains. Release 0.3.0 drops it, so it is not compared.
  std::uint64_t cancellation_count = 0;

  bool operator==(const ServiceRecord& other) const {
    return state == other.state && version == other.version;
  }
  OBT_FIELDS(state, version, cancellation_count)
};

struct DecommissionNotice {
  std::uint64_t nonce = 0;  // Of the command.
  Duration minimum_age{};   // The time since the sender read the command.

  OBT_FIELDS(nonce, minimum_age)
};

// The pushes of one stream and one chain, from `first` on, whose data the sender of a PeerStatus does not
// take.
struct PausedPushes {
  NodeId orbital_node = kNoNode;
  std::string stream;
  ChainPosition first;

  bool contains(const Manifest& manifest) const {
    return manifest.orbital_node == orbital_node && manifest.order.position.chain == first.chain &&
           manifest.order.position.index >= first.index && manifest.stream == stream;
  }
  bool operator==(const PausedPushes&) const = default;
  OBT_FIELDS(orbital_node, stream, first)
};

struct PeerStatus {
  static constexpr MessageType kType = MessageType::kPeerStatus;
  std::uint64_t credit_units = 0;  // Units are kLoadUnitBytes.
  std::uint64_t plan_version = 0;
  std::uint64_t processed_work_count = 0;  // That of the StatusRequest which this answers.
                                           // From stations only.
  NodeId gateway = kNoNode;                // The recipient's gateway, or kNoNode if no gateway is reachable.
  std::uint64_t backlog_units = 0;  // From an orbital node too: positive while its pushes saturate the link.
  std::uint64_t free_units = 0;
  std::optional<BitRate> backhaul;
  std::optional<BitRate> replication_rate;  // Toward other stations, if that limits the copies.

  // From a gateway about itself, and from a station about an orbital node's gateway.
  bool cannot_publish = false;
  Duration handover_delay{};  // From a gateway that cannot publish. See PeerTable::keeps_nodes().

  // Of the station in a ground contact: what it claims, or from the gateway what the command log has.
  std::optional<ServiceRecord> service;

  bool uses_plan_requests = false;  // Every release from 0.5.0 on sets it.
  bool is_draining = false;         // From a station.
  bool lacks_pull_storage = false;  // From a station. A drained one has no free_units, but serves pulls.
  bool has_failed_disk = false;     // From a ground node that cannot commit: its claims no longer count.
  std::map<NodeId, DecommissionNotice> decommissions;  // From a gateway to a station, by orbital node.
  // From a station to a gateway: the nonce of each of its `decommissions` whose node was heard afterwards.
  std::map<NodeId, std::uint64_t> returned_nodes;
  std::vector<NodeId> unreachable_stations;  // From a gateway. A station repeats those of `gateway` to orbit.
  // From a gateway that lacks space. A station that is short of storage repeats those of `gateway` to orbit.
  std::vector<PausedPushes> paused_pushes;
  bool is_spilling_slowly = false;  // From a gateway: its store, and no backhaul, delays its acknowledgments.
  std::uint64_t fleet_version = 0;
  std::uint64_t scope_generation = 0;  // From a gateway to a station. See custody_scope.h.

  OBT_FIELDS(credit_units, plan_version, gateway, backlog_units, free_units, backhaul, cannot_publish,
             replication_rate, processed_work_count, service, kRetiredField<std::optional<std::uint64_t>>,
             kRetiredField<bool>, is_draining, lacks_pull_storage, decommissions, returned_nodes,
             unreachable_stations, has_failed_disk, paused_pushes, uses_plan_requests, is_spilling_slowly,
             handover_delay, fleet_version, scope_generation)
};

struct StatusRequest {
  static constexpr MessageType kType = MessageType::kStatusRequest;
  std::uint64_t work_count = 0;  // Fragments and manifests that the sender has sent in this contact.

  OBT_FIELDS(work_count)
};

// One custodian's complete state for one transfer. The sets hold segment indices.
struct Holding {
  static constexpr bool kHasFixedLayout = true;  // Holdings are most of the control bytes on an uplink.
  TransferId id;
  bool is_released = false;  // The custodian has freed the transfer because it is final.
  std::uint64_t manifest_revision = 0;
  IntervalSet segments;
  IntervalSet replicated_segments;
  IntervalSet standby_segments;
  IntervalSet evicted_segments;

  bool is_known() const { return is_released || manifest_revision != 0; }
  OBT_FIELDS(id, is_released, manifest_revision, segments, replicated_segments, standby_segments,
             evicted_segments)
};

// Names a ground node that holds a second copy of the replicated_segments of some holdings.
struct SecondCopy {
  static constexpr bool kHasFixedLayout = true;
  IntervalSet holding_indices;
  NodeId holder = kNoNode;
  IntervalSet excluded_segments;  // The replicated_segments that `holder` lacks; usually none.

  OBT_FIELDS(holding_indices, holder, excluded_segments)
};

struct CustodySignal {
  static constexpr MessageType kType = MessageType::kCustodySignal;
  std::uint64_t version = 0;
  std::uint64_t query_nonce = 0;  // 0 if unsolicited.
  std::uint64_t credit_units = 0;
  std::vector<Holding> holdings;
  // In a gateway's reply: the custodians that it does not hear. Duration::max() means gone for good.
  std::map<NodeId, Duration> silent_nodes;
  std::vector<SecondCopy> second_copies;  // From a station to an orbital node.
  // From a station to an orbital node, if it may not pass its backlog on promptly: the expected time for
  // that. The ranges that such a signal adds to a claim are provisional.
  std::optional<Duration> forwarding_delay;
  std::optional<Duration> nominal_delay;             // The same time at the station's normal rate.
  std::map<std::uint32_t, PayloadTag> payload_tags;  // By the index of a pull's holding that has segments.

  OBT_FIELDS(version, query_nonce, credit_units, holdings, silent_nodes, second_copies, forwarding_delay,
             nominal_delay, payload_tags)
};

struct CustodyQuery {
  static constexpr MessageType kType = MessageType::kCustodyQuery;
  std::uint64_t nonce = 0;
  std::vector<TransferId> ids;
  std::vector<NodeId> custodians;  // From orbit to a gateway: whose silence to report.

  OBT_FIELDS(nonce, ids, custodians)
};

// A fragment arrived and was not taken into custody.
struct Rejection {
  static constexpr MessageType kType = MessageType::kRejection;
  TransferId id;
  IntervalSet segments;
  PayloadTag payload_tag = 0;  // The fragment's.

  OBT_FIELDS(id, segments, payload_tag)
};

// From gateways, and for a pull also from its orbital node.
struct FinalNotice {
  static constexpr MessageType kType = MessageType::kFinalNotice;
  TransferId id;
  NodeId orbital_node = kNoNode;
  TransferState state = TransferState::kVisible;
  std::uint64_t sequence = 0;
  WallTime time;
  std::optional<Receipt> receipt;  // From a gateway: of the log that has the outcome, at or after its record.
  std::string abandoned_by;
  std::string node_name;           // In the path of a published push. Empty: the name of the receipt's log.
  bool is_order_unproven = false;  // The orbital node reports it with the outcome after a restore.

  OBT_FIELDS(id, orbital_node, state, sequence, time, receipt, abandoned_by, node_name, is_order_unproven)
};

struct ManifestList {
  static constexpr MessageType kType = MessageType::kManifestList;
  std::vector<Manifest> manifests;

  OBT_FIELDS(manifests)
};

// The type, the length, and the tagged fields.
template <typename Message>
Bytes encode_message(const Message& message) {
  Encoder encoder;
  encoder.write(Message::kType);
  encoder.write(encode_tagged(message));
  return encoder.take_bytes();
}

// `ranges` are whole segments.
IntervalSet convert_to_segments(const IntervalSet& ranges, const PayloadDescriptor& descriptor);
// Ignores segment indices beyond the payload.
IntervalSet convert_to_ranges(const IntervalSet& segments, const PayloadDescriptor& descriptor);

}  // namespace obt
