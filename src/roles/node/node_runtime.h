// One node's engine on real devices: disk, keys, socket, clock and signals.
#pragma once

#include <future>

#include "base/core/retried_job.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/signal_descriptor.h"
#include "base/platform/system_event_loop.h"
#include "base/platform/system_random.h"
#include "base/security/api_credentials.h"
#include "base/security/api_tokens.h"
#include "base/security/key_files.h"
#include "custody/store/disk_reserve.h"
#include "migration/legacy_tokens.h"
#include "roles/node/engine.h"
#include "roles/node/fleet/membership.h"
#include "roles/node/stall_monitor.h"
#include "roles/node/system_link_threads.h"
#include "roles/node/trace_file.h"
#include "transport/routing/push_advice.h"

namespace obt {

// A blocked thread checks this often whether its node has stopped or its client has disconnected.
inline constexpr Duration kCancellationCheckInterval = 500ms;

struct NodeOptions {
  Path cluster_path;
  Path trace_path;         // Empty: no trace.
  Path clock_offset_path;  // Empty: the system's wall clock.
  double sync_delay_seconds = 0;
};

// Construct it before any other thread starts, because it blocks the signals that it handles.
class NodeRuntime {
 public:
  NodeRuntime(ClusterConfig cluster, NodeId self, NodeOptions options);
  ~NodeRuntime();

  // Runs until SIGTERM or SIGINT. SIGHUP reloads the cluster file, the keys and the clock offset.
  SystemEventLoop& get_loop() { return loop_; }

  // Any thread may call the remaining methods.
  const NodeConfig& get_self() const { return self_; }
  WallTime get_start_time() const { return start_time_; }
  Catalog& get_catalog() const { return engine_->get_catalog(); }
  FileSystem& get_file_system() { return file_system_; }
  Archive& get_archive();                          // Throws unless this is an archive node.
  std::shared_ptr<ObjectStore> open_file_store();  // The archive's store, or the one that holds the inbox.
  IngestMeter& get_ingest_meter() { return ingest_meter_; }
  TokenStore& get_token_store() { return tokens_; }
  void fill_token_reserve();                       // It keeps the space that a revocation needs.
  ApiToken revoke_token(const std::string& name);  // Also on a full disk.
  std::optional<ApiToken> find_token(std::string_view secret) const;
  std::shared_ptr<SSL_CTX> get_tls_context() const;

  std::vector<PublicKey> list_public_keys(NodeId node) const { return keys_.list_public_keys(node); }
  SharedFleetDocument get_fleet_document();

  // Returns reader(cluster), with reloads excluded.
  auto read_cluster(const auto& reader) const {
    const std::lock_guard lock(configuration_mutex_);
    return reader(cluster_);
  }

  // Runs operation(engine, callback) on the loop's thread, and blocks until it throws an Error or passes a
  // Result to the callback. Throws kUnavailable if the loop stops first.
  template <typename Result>
  Result call_engine(const std::function<void(Engine&, const std::function<void(Result)>&)>& operation) {
    const auto promise = std::make_shared<std::promise<Result>>();
    std::future<Result> future = promise->get_future();
    loop_.post_callback([this, operation, promise] {
      try {
        // The result is posted so that the caller's arguments outlive the engine call.
        operation(*engine_, [this, promise](Result result) {
          loop_.post_callback(
              [promise, result = std::move(result)]() mutable { promise->set_value(std::move(result)); });
        });
      } catch (const Error&) {
        promise->set_exception(std::current_exception());
      }
    });
    while (future.wait_for(kCancellationCheckInterval) != std::future_status::ready) {
      if (loop_.is_stopped()) throw Error(ErrorCode::kUnavailable, "node {} is stopping", self_.name);
    }
    return future.get();
  }
  // The same for an operation that completes within the call.
  void run_on_engine(const std::function<void(Engine&)>& operation);

 private:
  KeySet resolve_initial_members();
  std::vector<std::string> apply_membership();
  void poll_archive_id();
  void handle_signal();
  void start_disk_monitoring();
  void load_clock_offset();
  void reload_configuration();
  void apply_configuration(ClusterConfig cluster, ApiCredentials credentials);

  NodeOptions options_;
  NodeConfig self_;
  SignalDescriptor signals_;
  PosixFileSystem file_system_;
  FileDescriptor directory_lock_;
  mutable std::mutex configuration_mutex_;  // Guards the next two members, which only the loop changes.
  ClusterConfig cluster_;
  ApiCredentials credentials_;
  TokenStore tokens_{file_system_, self_.data_directory / "api_tokens", is_legacy_token_file_valid};
  DiskReserve token_reserve_{file_system_, self_.data_directory / "api_tokens.reserve"};
  IngestMeter ingest_meter_;
  PosixFileSystem key_file_system_{{.private_directory = cluster_.key_directory / self_.name}};
  Membership membership_;
  NodeKeyRing keys_;
  SystemRandom random_;
  SystemEventLoop loop_;
  std::unique_ptr<TraceFileWriter> trace_;
  SystemLinkThreads link_threads_;
  std::unique_ptr<Archive> archive_;
  std::unique_ptr<Engine> engine_;
  std::optional<StallMonitor> stall_monitor_;
  std::optional<RetriedJob> token_loading_;
  WallTime start_time_;
};

}  // namespace obt
