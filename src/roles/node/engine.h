// One node's protocol stack, on injected devices. `obt serve` and the simulator both run it.
#pragma once

#include "archive/files/deletion_clearance.h"
#include "archive/publication/archive.h"
#include "archive/status/catalog.h"
#include "archive/status/fleet_records.h"
#include "archive/status/pass_history.h"
#include "archive/status/submission.h"
#include "custody/messaging/disk_history.h"
#include "custody/messaging/relay_statistics.h"
#include "custody/messaging/trace.h"
#include "format/plan/plan_file.h"
#include "roles/orbital/neighbors/fragment_filter.h"
#include "roles/orbital/push/push_writer.h"
#include "transport/link/link_layer.h"

namespace obt {

class FleetReader;
class Membership;
class MirrorDriver;
class PullUsageSurvey;
struct FleetDocument;
struct DataSetRequest;
struct ShardListing;

struct EngineEnvironment {
  const ClusterConfig& cluster;
  NodeId self;
  SharedPlan initial_plan;  // A newer plan in the store replaces it.
  const KeyRing& keys;
  EventLoop& loop;
  RandomSource& random;
  LinkThreads& link_threads;
  FileSystem& file_system;     // Holds the data directory.
  Archive* archive = nullptr;  // Archive nodes only.
  TraceSink* trace = nullptr;
  bool use_ingest_threads = true;
  CatalogOptions catalog;
  PlanFileErrors plan_file_errors;
  std::uint64_t directory_fingerprint = 0;  // It changes when the data directory is copied.
  OldDiskHandler handle_old_disk;           // Optional.
  FragmentFilter filter_served_fragment;    // Only in simulation.
  // Without them, the node takes no fleet document. See MembershipHandler.
  Membership* membership = nullptr;
  std::function<std::vector<std::string>()> apply_membership;
  KeyDirectoryAccess key_directory;
};

inline constexpr std::size_t kMaximumProblemExampleCount = 50;

struct DrainState {
  bool is_draining = false;
  bool is_pending = false;  // The gateways have yet to record that the station is drained.
  std::uint64_t remaining_bytes = 0;
};

struct NodeSnapshot {
  WallTime time;
  SharedPlan plan;
  std::vector<NodeSummary> nodes;  // This node first; on an archive node, also every node that has reported.
  std::vector<ProblemGroup> peer_problems;  // What this node itself concludes about other nodes.
  std::set<NodeId> out_of_service_nodes;
  StationOutages station_outages;  // No ETA counts on a pass that starts before its station's outage ends.
  std::vector<LinkStatus> links;
  RelayStatus relay;
  RejectedPacketCounts rejected_packets;
  std::map<std::string, std::uint64_t> counters;  // Monotonic, by name, such as "repair_bytes".
  bool is_catching_up = false;  // The catalog may lack files that were published before this process started.
  // An archive node that is catching up may already list some files: all, or those of a node after it has
  // read that node's log.
  bool lists_all_files = false;
  bool can_list_node_files = false;
  std::string store_error;         // Why an archive node cannot use its store.
  bool is_store_full = false;      // That is the only cause.
  bool has_compared_logs = false;  // See LogRecovery.
};

// Call it on the loop's thread only. Methods throw Error for invalid arguments or the wrong role. A
// StatusCallback runs once what it reports is durable, possibly from within the call.
// What a node knows of the fleet's primary store, also while that is unreadable.
struct KnownStore {
  std::optional<std::uint64_t> attachment_id;  // Of its mirror, or 0 without one.
  // Archive nodes only.
  LogPosition move_log_end;
  std::vector<Receipt> failed_receipts;
};

class Engine {
 public:
  using StatusCallback = obt::StatusCallback;
  using PushStart = obt::PushStart;

  virtual ~Engine() = default;

  // A push is begin_push(), the writer's write_file() on another thread, and then
  // commit_push() or cancel_push(). begin_push() reserves size_bytes, and may wait briefly for releases.
  virtual void begin_push(const Submission& submission, std::function<void(PushStart)> callback) = 0;
  // For a small push. Returns null unless storage is free at once. Only commit_push() checks its deadline and
  // its idempotency key.
  virtual std::shared_ptr<PushWriter> try_begin_push(const Submission& submission) = 0;
  // For a compressible push or one of unknown size: raises its reservation to total_bytes. Calls
  // back with nullopt on success, or with the refused status, which ends the push.
  virtual void extend_push(const std::shared_ptr<PushWriter>& writer, std::uint64_t total_bytes,
                           std::function<void(std::optional<TransferStatus>)> callback) = 0;
  virtual void commit_push(const std::shared_ptr<PushWriter>& writer, StatusCallback callback) = 0;
  virtual void cancel_push(const std::shared_ptr<PushWriter>& writer) = 0;

  // On an orbital node, orbital_node is the node itself. On an archive node, this orders a shard for it.
  virtual void submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                           ErrorCallback error_callback) = 0;
  // Orbital nodes only. See shard_lister.h.
  virtual std::shared_ptr<const ShardListing> begin_shard_listing(const std::string& prefix) = 0;
  // Archive nodes only. See data_set.h. The status is that of the whole data set.
  virtual void submit_data_set(NodeId orbital_node, const std::shared_ptr<DataSetRequest>& request,
                               StatusCallback callback, ErrorCallback error_callback) = 0;

  // The status is final if this node can decide alone; otherwise its reason says that the request is pending.
  virtual void abandon_transfer(const Abandonment& request, StatusCallback callback,
                                ErrorCallback error_callback) = 0;
  // Abandons whatever is not final before the transfer in its stream. The transfer itself continues.
  virtual void abandon_predecessors(const Abandonment& request, StatusCallback callback,
                                    ErrorCallback error_callback) = 0;
  // Archive nodes only. Completes with the error of the object store, if any.
  virtual void decommission_node(NodeId node, EventLoop::Completion completion) = 0;
  virtual void set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                            ErrorCallback error_callback) = 0;
  // Archive nodes only. Calls back with the new plan's version, or with nullopt if it cannot be ordered after
  // the fleet's plan, because neither the store nor a station is reachable.
  virtual void load_plan(const SharedPlan& plan,
                         const std::function<void(std::optional<std::uint64_t>)>& callback) = 0;
  // Ground nodes only. `document` is verified. Completes with the error of storing it, if any.
  virtual void load_fleet_document(std::shared_ptr<const FleetDocument> document,
                                   EventLoop::Completion completion) = 0;
  // The payload of a pending transfer. Throws kNotFound unless this node holds all of it. Null if it is
  // empty.
  virtual std::shared_ptr<PayloadReader> open_payload(const TransferId& id, const Content& content) = 0;
  // These three are for archive nodes only, and ask the other ones.
  virtual FleetReader& get_fleet_reader() = 0;
  virtual PullUsageSurvey& get_pull_usage() = 0;
  virtual void import_pull_events(const std::function<void(bool)>& callback) = 0;  // See PullEventImporter.
  // Archive nodes only: see ArchiveMonitor::accept_store().
  virtual void accept_store(EventLoop::Completion completion) = 0;
  virtual bool is_store_rolled_back() const = 0;
  virtual KnownStore describe_known_store() const = 0;
  virtual DeletionClearance get_deletion_clearance() = 0;
  // Archive nodes only. The next index in the publication log of each orbital node, by its name.
  virtual std::map<std::string, std::uint64_t> list_log_ends() = 0;
  // Archive nodes only. Calls back when the catalog has what other gateways have logged for that node so far.
  virtual void refresh_catalog(const std::string& node_name, std::function<void()> callback) = 0;
  // Stations only: a draining station takes no new custody and hands over what it holds.
  // Returns whether the gateways have yet to record that it is drained.
  virtual bool set_draining(bool is_draining) = 0;
  virtual DrainState get_drain_state() = 0;
  virtual std::uint64_t count_handover_bytes() = 0;  // What a station must pass on before it may stop.
  virtual void commit_changes(std::function<void()> callback) = 0;  // Calls back when they are durable.
  // Stops or resumes all transmissions on space links at once, and calls back when that is durable.
  virtual void set_inhibited(bool is_inhibited, std::function<void()> callback) = 0;
  // Call it after the ClusterConfig or the keys that the environment refers to have changed.
  virtual void handle_cluster_change() = 0;

  virtual MirrorDriver* find_store_mirror() = 0;  // Null unless this is an archive node.
  virtual void record_revocation() = 0;           // Of an API token.
  virtual ProblemRegistry& get_problems() = 0;
  virtual Catalog& get_catalog() = 0;
  virtual const PassHistory& get_pass_history() const = 0;
  virtual NodeSnapshot get_snapshot() const = 0;
};

// Blocks while it opens the store. Stop the loop and the link threads before destroying the engine.
std::unique_ptr<Engine> create_engine(const EngineEnvironment& environment);

}  // namespace obt
