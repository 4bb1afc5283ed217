// What was observed in one run of a scenario, on real processes or in the simulator.
// Times are offsets from the scenario's start, on the observer's clock.
#pragma once

#include <set>

#include "lab/scenario_network.h"
#include "messaging/trace.h"
#include "status/transfer_status.h"

namespace obt {

// The client's view of one row of transfers.csv.
struct ObservedTransfer {
  Sha256Digest source_sha256{};
  std::optional<TransferStatus> reply;  // To the submission; nullopt if no attempt got one.
  Duration reply_time{};
  std::optional<Duration> abandon_request_time;  // Taken before the first attempt is sent.
  std::optional<Duration> overlap_time;   // When it was submitted, if that did not wait for earlier replies.
  std::optional<Duration> recovery_time;  // Simulator only: when its file appeared below recovered/.
  bool is_lost_with_store = false;        // Simulator only: a restore removed its file or its ticket.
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
  Sha256Digest sha256{};            // Of its bytes when it appeared.
  bool is_intact_at_end = true;     // False if it changed or disappeared afterwards.
  bool is_lost_with_store = false;  // The store was restored from a backup that lacks it.
};

struct ObservedTraceEvent {
  Duration time{};
  NodeId node = kNoNode;
  TraceEvent event;
};

enum class FaultType {
  kCrash,     // A kill or a power loss.
  kDiskLoss,  // A crash with a wipe or a rollback.
  kPause,
  kPartition,
  kCorruption,
  kDiskError,  // Failed operations, a full disk or a slow disk.
};

struct ObservedFault {
  FaultType type = FaultType::kCrash;
  NodeId node = kNoNode;
  Duration start{};                   // For a crash: when the signal was sent.
  Duration end = kUnlimitedDuration;  // For a crash: just before the new process was started.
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
  std::map<NodeId, std::vector<TransferStatus>>
      final_statuses;  // Of the orbital and archive nodes that are up.
  // Simulator only: the orbital nodes whose logs show that every ground node answered every survey.
  std::set<NodeId> fully_surveyed_nodes;
  bool has_store_loss = false;        // Simulator only: the store was restored, or records expired.
  std::set<ChainId> excluded_chains;  // Simulator only.
  bool has_decommission = false;
  std::map<NodePair, ChannelCounters> space_channels;
  std::map<NodePair, ReportedTraffic>
      reported_traffic;                            // By sender and receiver. Of the senders that are up.
  std::map<NodeId, ResourceUsage> resource_usage;  // Empty in the simulator.
  std::uint64_t emulator_overrun_count = 0;
};

}  // namespace obt
