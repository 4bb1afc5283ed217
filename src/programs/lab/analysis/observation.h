// What was observed in one run of a scenario, on real processes or in the simulator.
// Times are offsets from the scenario's start, on the observer's clock.
#pragma once

#include <set>

#include "archive/status/transfer_status.h"
#include "custody/messaging/trace.h"
#include "programs/lab/scenario_network.h"

namespace obt {

// The client's view of one row of transfers.csv.
struct ObservedTransfer {
  Sha256Digest source_sha256{};
  std::optional<TransferStatus> reply;  // To the submission; nullopt if no attempt got one.
  Duration reply_time{};
  // Of the first request to abandon it that was not rejected. Taken before the request is sent.
  std::optional<Duration> abandon_request_time;
  std::optional<Duration> overlap_time;   // When it was submitted, if that did not wait for earlier replies.
  std::optional<Duration> recovery_time;  // Simulator only: when its file appeared below recovered/.
  std::optional<Sha256Digest> replacement_sha256;  // Simulator only: its shard was replaced by this content.
  Duration replacement_time{};
  bool has_refusal_event = false;  // Simulator only: its orbital node has refused it for its deadline.
};

// A file that appeared below objects/ or an inbox. An observer that finds sequence N looks for the stream's
// lower sequences at once, and gives those that exist a time no later than N's.
struct ObservedFile {
  Duration time{};
  std::string path;
  NodeId node = kNoNode;
  Direction direction = Direction::kPush;
  std::string stream;
  std::uint64_t sequence = 0;
  std::string name;
  Sha256Digest sha256{};         // Of its bytes when it appeared.
  bool is_intact_at_end = true;  // False if it changed or disappeared afterwards.
};

struct ObservedTraceEvent {
  Duration time{};
  NodeId node = kNoNode;
  TraceEvent event;
};

inline constexpr NodeId kObjectStore = kNoNode;  // The `node` of a fault of the archive's store.

enum class FaultType {
  kCrash,     // A kill or a power loss. Without an end, it destroys the machine.
  kDiskLoss,  // A crash with a wipe or a rollback, or a restore of the object store.
  kPause,
  kPartition,
  kCorruption,    // Of the node's payload of transfer_id.
  kDiskError,     // Failed operations, a full disk or a slow disk.
  kStoreError,    // Requests to the object store fail or are slow.
  kRecordLoss,    // The object store has lost log records that it had at snapshot_time.
  kFileLoss,      // A copy of the file of row_index is deleted or damaged: a shard, a base or a visible file.
  kDecommission,  // An operator has declared the node gone.
  kClockError,
  kDrain,  // The station takes no custody.
  kKeyChange,
  kPacketLoss,   // On the node's ground links.
  kWrongData,    // The node serves wrong data to its neighbors.
  kPromotion,    // Of the mirror. It excuses the loss of no acknowledged record.
  kMirrorError,  // The mirror is unreachable or lost, or has just been attached. The primary works.
};

struct ObservedFault {
  FaultType type = FaultType::kCrash;
  NodeId node = kNoNode;
  Duration start{};                   // For a crash: when the signal was sent.
  Duration end = kUnlimitedDuration;  // For a crash: just before the new process was started.
  Duration snapshot_time{};           // kDiskLoss keeps what was written before it.
  TransferId transfer_id;
  std::size_t row_index = 0;
  Range removed_range;  // Of a kCorruption that has deleted a spilled chunk.
  // Of a fault of the store: the keys of the logs that it took records from, and of those among them that
  // lost a record of the order of chains.
  std::set<std::string> damaged_logs;
  std::set<std::string> logs_with_lost_order;
  std::set<TransferId> lost_ticket_ids;  // The pulls whose last intact ticket in the store it removed.

  bool is_outage() const {  // Whether it makes the node silent.
    using enum FaultType;
    return type == kCrash || type == kDiskLoss || type == kPause || type == kPartition;
  }
  bool destroys_machine() const { return type == FaultType::kCrash && end == kUnlimitedDuration; }
};

// A period in which a node listed a pending transfer with one state, reason code and priority.
struct ObservedStatus {
  Duration start{};
  Duration end{};
  NodeId node = kNoNode;
  TransferStatus status;
};

// A period in which a node listed a kind of problem.
struct ObservedProblem {
  Duration start{};
  Duration end{};
  NodeId node = kNoNode;
  std::string kind;
  std::string message;
  NodeId orbital_node =
      kNoNode;  // The one that lists it or that it concerns, if any. It can last until a contact.
};

// An operator's command that `node` has acknowledged.
struct ObservedCommand {
  Duration request_time{};
  Duration reply_time{};
  NodeId node = kNoNode;
  std::optional<std::int32_t> priority;  // nullopt: it abandons the transfer.
  TransferStatus reply;
};

struct ResourceUsage {
  double cpu_seconds = 0;  // Summed over restarts.
  std::uint64_t peak_rss_bytes = 0;
};

// Packets are encrypted, so only their sender can tell control traffic from data. See LinkStatus.
struct ReportedTraffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t sent_feedback_bytes = 0;
};

struct Observation {
  WallTime origin;      // The wall time of the scenario's start.
  Duration end_time{};  // Taken before final_statuses are read. Look for new files once more after that.
  // An upper bound on how long a file exists before it is seen.
  Duration maximum_detection_delay = kUnlimitedDuration;
  // How much longer than the checkpoint interval a sync may take on the machine that ran the nodes.
  Duration maximum_sync_delay{};
  std::vector<ObservedTransfer> transfers;  // Parallel to Scenario::transfers.
  std::vector<ObservedFile> files;
  std::vector<std::string>
      unexpected_paths;                   // Entries below objects/ or an inbox that do not fit the layout.
  std::vector<ObservedTraceEvent> trace;  // Each node's events in order; nodes may interleave in any way.
  std::vector<ObservedFault> faults;
  bool has_all_faults = false;  // A real machine has others besides, such as a slow or a full disk.
  std::map<NodeId, std::vector<TransferStatus>>
      final_statuses;                            // Of the orbital and archive nodes that are up.
  std::vector<ObservedStatus> pending_statuses;  // This and the next two are from the simulator only.
  std::vector<ObservedProblem> problems;
  std::vector<ObservedCommand> commands;
  std::map<NodePair, ChannelCounters> space_channels;
  std::map<NodePair, ReportedTraffic>
      reported_traffic;                            // By sender and receiver. Of the senders that are up.
  std::map<NodeId, ResourceUsage> resource_usage;  // Empty in the simulator.
  std::uint64_t emulator_overrun_count = 0;

  // The index of the first row whose file or replaced shard has this digest, or transfers.size().
  std::size_t find_content_row(const std::optional<Sha256Digest>& sha256) const {
    const auto has_content = [&](const ObservedTransfer& row) {
      return sha256 && (row.source_sha256 == sha256 || row.replacement_sha256 == sha256);
    };
    return std::ranges::find_if(transfers, has_content) - transfers.begin();
  }
};

}  // namespace obt
