#include "roles/node/node_runtime.h"

#include <sodium/utils.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "archive/object_store/directory/directory_store.h"
#include "base/config/removed_node.h"
#include "base/config/text_file.h"
#include "base/config/text_values.h"
#include "base/core/file_operations.h"
#include "base/platform/file_identity.h"
#include "custody/store/directory_owner.h"
#include "custody/store/journal/journal_files.h"
#include "format/plan/plan_file.h"
#include "roles/gateway/mirror/mirror_driver.h"
#include "roles/node/data_permissions.h"
#include "roles/node/fleet/member_resolution.h"
#include "roles/node/known_nodes.h"
#include "roles/node/known_payload_keys.h"
#include "transport/link/ltp/plain_link_layer.h"

namespace obt {
namespace {

constexpr Duration kArchiveIdPollInterval = 2s;
constexpr ProblemKind kReloadFailed{"reload_failed"};

FileDescriptor lock_data_directory(FileSystem& file_system, const ClusterConfig& cluster,
                                   const NodeConfig& node) {
  check_data_directory_renamed(file_system, node.data_directory, node.id, node.name);
  create_directories_durably(file_system, node.data_directory);
  FileDescriptor lock = acquire_lock_file(node.data_directory / "lock");
  reserve_data_directory(file_system, node.data_directory, node.id, node.name);
  restrict_data_directory(cluster, node);
  return lock;
}

// Adds the removed nodes to `cluster`.
KeySet load_keys_and_removed_nodes(FileSystem& file_system, ClusterConfig& cluster, const NodeConfig& self) {
  sync_key_files(file_system, cluster, self);
  restrict_fleet_state(cluster, self);
  const KnownNodes known_nodes(file_system, cluster, self);
  KeySet keys = load_key_set(cluster, self);
  add_known_payload_keys(file_system, cluster, self, keys);
  known_nodes.store_nodes(cluster, keys);
  cluster = known_nodes.add_removed_nodes(std::move(cluster));
  return known_nodes.retire_removed_keys(std::move(keys));
}

void check_nodes_retained(const ClusterConfig& current, const ClusterConfig& updated) {
  for (const NodeConfig& node : current.nodes) {
    const NodeConfig* successor = updated.find_node(node.id);
    if (successor == nullptr || successor->name != node.name || successor->role != node.role) {
      throw Error(ErrorCode::kInvalidArgument,
                  "removing node {} or changing its id or role needs a restart, or `obt fleet apply`",
                  node.name);
    }
  }
}

// `obt keygen` lists every peer, also an excluded one. So a peer that the file lacks keeps its keys. Returns
// the first such peer.
std::optional<NodeId> retain_missing_keys(const KeySet& previous, KeySet& keys, const ClusterConfig& cluster,
                                          const NodeConfig& self) {
  std::map<NodeId, std::vector<PublicKey>> retained_keys;
  decltype(retained_keys) retired_keys;
  for (const NodeConfig& node : cluster.nodes) {
    if (!needs_public_key(cluster, self, node) || !keys.list_public_keys(node.id).empty() ||
        previous.list_public_keys(node.id).empty())
      continue;
    retained_keys[node.id] = previous.list_public_keys(node.id);
    retired_keys[node.id] = previous.list_retired_keys(node.id);
  }
  const auto override_keys = [](auto& list_keys, const auto& overrides) {
    list_keys = [overrides, list_keys](NodeId node) {
      return overrides.contains(node) ? overrides.at(node) : list_keys(node);
    };
  };
  override_keys(keys.list_public_keys, retained_keys);
  override_keys(keys.list_retired_keys, retired_keys);
  return retained_keys.empty() ? std::nullopt : std::optional(retained_keys.begin()->first);
}

void check_transports_retained(const ClusterConfig& current, const ClusterConfig& updated, NodeId self) {
  if (current.crosslink_plan != updated.crosslink_plan)
    throw Error(ErrorCode::kInvalidArgument, "changing crosslink_plan needs a restart");
  // They determine the number of link threads.
  if (list_plain_peers(current, self) != list_plain_peers(updated, self))
    throw Error(ErrorCode::kInvalidArgument,
                "adding or removing a plain-ltp link of this node needs a restart");
  for (const NodeConfig& node : current.nodes) {
    const auto uses_tcp = [&](const ClusterConfig& cluster) {
      return cluster.get_link_protocol(self, node.id) == LinkProtocol::kTcp;
    };
    if (node.id != self &&
        (uses_tcp(current) != uses_tcp(updated) || current.ground_protocol != updated.ground_protocol)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "changing ground_protocol, or whether the link to {} uses tcp, needs a restart", node.name);
    }
  }
}

}  // namespace

NodeRuntime::NodeRuntime(ClusterConfig cluster, NodeId self, NodeOptions options)
    : options_(std::move(options)),
      self_(cluster.get_node(self)),
      signals_({SIGTERM, SIGINT, SIGHUP}),
      file_system_(create_file_system_options(self_, from_seconds(options_.sync_delay_seconds))),
      directory_lock_(lock_data_directory(file_system_, cluster, self_)),
      cluster_(std::move(cluster)),
      credentials_(load_api_credentials(cluster_, self_)),
      membership_({.data = {&file_system_, self_.data_directory},
                   .keys = {&key_file_system_, cluster_.key_directory / self_.name}},
                  cluster_, self, load_keys_and_removed_nodes(file_system_, cluster_, self_)),
      keys_(resolve_initial_members()),
      trace_(options_.trace_path.empty() ? nullptr : std::make_unique<TraceFileWriter>(options_.trace_path)),
      link_threads_(cluster_, self, loop_, [this] {
        if (trace_) trace_->flush_events();
      }) {
  load_clock_offset();
  start_time_ = loop_.get_wall_time();
  if (self_.role == Role::kArchive)
    archive_ = open_archive(cluster_.archive, self_.name, file_system_, random_);
  const InitialPlan initial_plan = read_initial_plan(cluster_, self, list_former_names(membership_));
  // A data directory of 0.3.0 has only the journal's reserve, and its disk may be full. A gateway needs its
  // catalog to free space, and an orbital node only its journal.
  if (self_.role == Role::kArchive) {
    DiskReserve journal_reserve(file_system_,
                                JournalFiles(file_system_, self_.data_directory).get_reserve_path());
    DiskReserve(file_system_, self_.data_directory / "catalog.reserve").create_from_reserve(journal_reserve);
  }
  fill_token_reserve();
  const Path key_path = cluster_.key_directory / self_.name;
  engine_ = create_engine(
      {.cluster = cluster_,
       .self = self,
       .initial_plan = initial_plan.plan,
       .keys = keys_,
       .loop = loop_,
       .random = random_,
       .link_threads = link_threads_,
       .file_system = file_system_,
       .archive = archive_.get(),
       .trace = trace_.get(),
       .catalog = {.database_path =
                       self_.role == Role::kStation ? Path() : self_.data_directory / "catalog.sqlite"},
       .plan_file_errors = initial_plan.errors,
       .directory_fingerprint = read_change_stamp(self_.data_directory / "node_id"),
       .handle_old_disk =
           [this](const BootId& boot_id) { tokens_.revoke_restored_tokens(format_hex(boot_id)); },
       .membership = &membership_,
       .apply_membership = std::bind_front(&NodeRuntime::apply_membership, this),
       .key_directory = {&key_file_system_, key_path, access(key_path.c_str(), W_OK) != 0}});
  if (trace_) loop_.set_iteration_handler([this] { trace_->flush_events(); });
  loop_.watch_descriptor(signals_.get_descriptor(), [this] { handle_signal(); });
  link_threads_.start_threads();
  if (archive_) poll_archive_id();
  start_disk_monitoring();
}

void NodeRuntime::start_disk_monitoring() {
  std::vector directories{self_.data_directory};
  if (archive_) directories.emplace_back(cluster_.archive.store);
  stall_monitor_.emplace(loop_, engine_->get_problems(), std::move(directories));
  if (tokens_.is_loaded()) return;
  token_loading_.emplace(
      loop_, engine_->get_problems(),
      RetryOptions{.subject = "api_tokens",
                   .action = "load the named tokens",
                   .remedy = "Make that file readable. The node's own token works meanwhile."},
      [this] { return JobAttempt{[this] { tokens_.load_tokens(); }}; });
  token_loading_->schedule_attempt();
}

KeySet NodeRuntime::resolve_initial_members() {
  cluster_ = resolve_members(std::move(cluster_), membership_, self_.id);
  return membership_.resolve_keys(cluster_);
}

std::vector<std::string> NodeRuntime::apply_membership() {
  MemberUpdate update = update_members(cluster_, membership_, self_.id);
  apply_configuration(std::move(update.cluster), credentials_);
  return std::move(update.deferred_changes);
}

SharedFleetDocument NodeRuntime::get_fleet_document() {
  return call_engine<SharedFleetDocument>(
      [this](Engine&, const auto& callback) { callback(membership_.get_document()); });
}

// A gateway that was started before `obt archive format` continues once its cluster file has the id.
void NodeRuntime::poll_archive_id() {
  if (cluster_.archive.id) return;
  const auto archive = std::make_shared<ArchiveConfig>();
  loop_.submit_work(
      WorkLane::kRequest, [this, archive] { *archive = load_cluster_config(options_.cluster_path).archive; },
      [this, archive](const std::optional<Error>&) {  // A file that is being edited may be invalid.
        const std::lock_guard lock(configuration_mutex_);
        cluster_.archive.id = archive->id;
        if (archive->id) cluster_.archive.mirror = archive->mirror;
        loop_.schedule_callback(loop_.get_time() + kArchiveIdPollInterval, [this] { poll_archive_id(); });
      });
}

NodeRuntime::~NodeRuntime() {
  link_threads_.stop_threads();
  if (MirrorDriver* mirror = engine_->find_store_mirror()) mirror->cancel_copies();
  loop_.discard_pending_work();
}

Archive& NodeRuntime::get_archive() {
  if (archive_) return *archive_;
  throw Error(ErrorCode::kInvalidArgument, "node {} has the role {}, expected archive", self_.name,
              to_string(self_.role));
}

std::shared_ptr<ObjectStore> NodeRuntime::open_file_store() {
  if (archive_) return archive_->get_object_store();
  return create_directory_store({self_.data_directory, self_.name}, file_system_, random_);
}

void NodeRuntime::fill_token_reserve() {
  if (const std::optional<FileStatus> status = file_system_.get_status(tokens_.get_path()))
    token_reserve_.resize_file(2 * status->size_bytes, /*margin_bytes=*/0);
}

ApiToken NodeRuntime::revoke_token(const std::string& name) {
  ApiToken token;
  token_reserve_.run_write([&] { token = tokens_.revoke_token(name); });
  fill_token_reserve();
  return token;
}

std::optional<ApiToken> NodeRuntime::find_token(std::string_view secret) const {
  const std::lock_guard lock(configuration_mutex_);
  const std::string& node_token = credentials_.node_token;
  if (secret.size() == node_token.size() &&
      sodium_memcmp(secret.data(), node_token.data(), secret.size()) == 0)
    return ApiToken{kNodeTokenName, TokenRole::kAdmin};
  return tokens_.find_token(secret);
}

std::shared_ptr<SSL_CTX> NodeRuntime::get_tls_context() const {
  const std::lock_guard lock(configuration_mutex_);
  return credentials_.tls_context;
}

void NodeRuntime::run_on_engine(const std::function<void(Engine&)>& operation) {
  call_engine<std::monostate>([&](Engine& engine, const auto& callback) {
    operation(engine);
    callback({});
  });
}

void NodeRuntime::handle_signal() {
  const std::optional<int> signal_number = signals_.read_signal();
  if (!signal_number) return;
  if (signal_number != SIGHUP) return loop_.request_stop();
  try {
    load_clock_offset();
  } catch (const Error& error) {
    spdlog::error("clock offset not reloaded: {}", error.what());
  }
  reload_configuration();
}

void NodeRuntime::load_clock_offset() {
  if (options_.clock_offset_path.empty() || !file_system_.get_status(options_.clock_offset_path)) return;
  const Duration offset =
      from_seconds(parse_number(trim_whitespace(read_text_file(options_.clock_offset_path))));
  loop_.set_wall_clock_offset(offset);
  link_threads_.set_wall_clock_offset(offset);
}

// Each file is loaded by itself, so that an error in another cannot keep a stolen key or token valid. A fleet
// document overrides the files' nodes, links and public keys.
void NodeRuntime::reload_configuration() {
  struct Reload {
    std::optional<ClusterConfig> cluster;
    std::optional<KeySet> keys;
    std::optional<ApiCredentials> credentials;
    std::vector<std::string> errors;
  };
  const auto reload = std::make_shared<Reload>();
  const auto run_step = [reload](const std::function<void()>& step) {
    try {
      step();
    } catch (const Error& error) {
      reload->errors.emplace_back(error.what());
    }
  };
  loop_.submit_work(
      WorkLane::kArchive,
      [this, reload, run_step, has_document = membership_.get_version() > 0] {
        ClusterConfig cluster = read_cluster(std::identity());
        run_step([&] {
          ClusterConfig updated = load_cluster_config(options_.cluster_path);
          updated = KnownNodes(file_system_, updated, self_).add_removed_nodes(updated);
          if (has_document) std::tie(updated.nodes, updated.links) = std::tie(cluster.nodes, cluster.links);
          check_nodes_retained(cluster, updated);
          check_transports_retained(cluster, updated, self_.id);
          reload->cluster = cluster = std::move(updated);
        });
        run_step([&] {
          ClusterConfig configured = cluster;
          std::erase_if(configured.nodes, is_removed_node);
          reload->keys = load_keys_and_removed_nodes(file_system_, configured, self_);
        });
        run_step([&] { reload->credentials = load_api_credentials(cluster, self_); });
      },
      [this, reload](const std::optional<Error>& error) {
        if (error) reload->errors.emplace_back(error->what());
        ClusterConfig cluster = reload->cluster.value_or(cluster_);
        if (membership_.get_version() > 0) {
          std::tie(cluster.nodes, cluster.links) = std::tie(cluster_.nodes, cluster_.links);
        } else if (const auto peer = reload->keys ? retain_missing_keys(membership_.get_file_keys(),
                                                                        *reload->keys, cluster, self_)
                                                  : std::nullopt) {
          reload->errors.push_back(fmt::format(
              "{} lacks the key of node {}, which stays valid: the file is truncated, or that node's removal "
              "needs a restart",
              get_key_paths(cluster, self_).public_keys.string(), cluster.get_node(*peer).name));
        }
        if (reload->keys) membership_.set_file_keys(*std::move(reload->keys));
        apply_configuration(std::move(cluster), reload->credentials.value_or(credentials_));
        ProblemRegistry& problems = engine_->get_problems();
        problems.clear_problem(kReloadFailed);
        if (reload->errors.empty())
          return spdlog::info("configuration reloaded: node_count={}", cluster_.nodes.size());
        const std::string causes = fmt::to_string(fmt::join(reload->errors, "; "));
        spdlog::error("configuration not reloaded: {}", causes);
        problems.report_problem(
            kReloadFailed,
            {.message = "the node has applied only its other files: " + causes,
             .remedy =
                 "Correct the file and send SIGHUP again, or restart the node if the change needs that."});
      });
}

void NodeRuntime::apply_configuration(ClusterConfig cluster, ApiCredentials credentials) {
  {
    const std::lock_guard lock(configuration_mutex_);
    // Copy assignment keeps references to the nodes valid unless a node was added.
    cluster_.nodes = cluster.nodes;
    cluster_.links = std::move(cluster.links);
    cluster_.archive.id = cluster.archive.id;
    cluster_.archive.mirror = cluster.archive.mirror;
    cluster_.space_mtu = cluster.space_mtu;
    if (!credentials.tls_context) credentials.tls_context = credentials_.tls_context;
    credentials_ = std::move(credentials);
  }
  link_threads_.set_cluster(cluster_);
  keys_.replace_keys(membership_.resolve_keys(cluster_));
  engine_->handle_cluster_change();
}

}  // namespace obt
