#include "archive/publication/publisher.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/object_store/directory/directory_store.h"
#include "archive/publication/node_publisher.h"
#include "archive/publication/staging_cleaner.h"

namespace obt {
namespace {

std::shared_ptr<ObjectStore> open_inbox_store(const PublisherEnvironment& environment) {
  const NodeConfig& node = environment.cluster.get_node(environment.self);
  const DirectoryStoreOptions options{.root = node.data_directory,
                                      .owner_name = node.name,
                                      .collects_tar_layouts = true,
                                      .mirrors_records = true};
  return create_directory_store(options, environment.file_system, environment.random);
}

// An inbox's log keeps its name when the node is renamed. Blocks.
std::string find_inbox_log_name(ObjectStore& store, const std::map<std::string, SnapshotRecord>& states,
                                const std::string& node_name) {
  if (!states.empty()) return states.contains(node_name) ? node_name : states.begin()->first;
  try {
    for (const std::string& name : store.list_children(kPublicationLogsKey)) {
      if (is_log_key(format_log_key(Direction::kPush, name))) return name;
    }
  } catch (const Error& error) {
    spdlog::warn("cannot list the inbox's log: {}", error.what());  // The node must start nevertheless.
  }
  return node_name;
}

// Release 0.3.0 started another log after each rename, which numbered the pulls from 1 again.
void merge_inbox_sequences(std::map<std::string, SnapshotRecord>& states, const std::string& log_name) {
  SnapshotRecord& current = states[log_name];
  for (const SnapshotRecord& state : std::views::values(states)) {
    for (const auto& [name, stream] : state.streams) {
      std::uint64_t& last_sequence = current.streams[name].cursor.last_sequence;
      last_sequence = std::max(last_sequence, stream.cursor.last_sequence);
    }
  }
}

}  // namespace

Publisher::Publisher(const PublisherEnvironment& environment, PublisherClient& client,
                     const std::shared_ptr<ObjectStore>& archive_store)
    : object_store_(archive_store ? archive_store : open_inbox_store(environment)),
      context_(new PublisherContext{environment, *object_store_, client, /*is_inbox=*/!archive_store}),
      cleaner_(std::make_unique<StagingCleaner>(environment.loop, environment.problems, *object_store_,
                                                context_->staging_progress)) {
  std::map<std::string, SnapshotRecord> states = load_log_states(environment.store, environment.cluster);
  std::vector<NodeId> initial_nodes{environment.self};
  if (context_->is_inbox) {
    NodeConfig config = environment.cluster.get_node(environment.self);
    config.name = find_inbox_log_name(*object_store_, states, config.name);
    merge_inbox_sequences(states, config.name);
    nodes_[config.id] = std::make_unique<NodePublisher>(*context_, config, states[config.name]);
  } else {
    for (auto& [name, state] : states)
      stored_states_[name] = std::make_shared<SnapshotRecord>(std::move(state));
    initial_nodes = environment.cluster.list_nodes(Role::kOrbital);
    std::erase_if(initial_nodes, [&](NodeId id) { return !client.is_initial_node(id); });
  }
  if (initial_nodes.empty()) cleaner_->start_cleanup();
  for (const NodeId id : initial_nodes) {
    unread_nodes_.insert(id);
    // Cleanup waits for the logs, because an interrupted batch needs the objects that it names.
    get_node(id).refresh_outcomes([this, id] {
      unread_nodes_.erase(id);
      if (has_read_logs()) cleaner_->start_cleanup();
    });
  }
}

Publisher::~Publisher() = default;

NodePublisher* Publisher::find_node(NodeId orbital_node) const {
  const auto node = nodes_.find(orbital_node);
  return node == nodes_.end() ? nullptr : node->second.get();
}

bool Publisher::has_log_state(NodeId orbital_node) const {
  return nodes_.contains(orbital_node) ||
         stored_states_.contains(context_->environment.cluster.get_node(orbital_node).name);
}

NodePublisher& Publisher::get_node(NodeId orbital_node) {
  if (NodePublisher* node = find_node(orbital_node)) return *node;
  const NodeConfig& config = context_->environment.cluster.get_node(orbital_node);
  const auto state = stored_states_.extract(config.name);
  auto node = std::make_unique<NodePublisher>(*context_, config, state ? *state.mapped() : SnapshotRecord());
  node->refresh_outcomes();
  return *(nodes_[orbital_node] = std::move(node));
}

StreamPublisher* Publisher::find_stream(const TransferId& id) const {
  const auto entry = context_->pending_streams.find(id);
  return entry == context_->pending_streams.end() ? nullptr : entry->second;
}

void Publisher::add_manifest(const Manifest& manifest) {
  OBT_CHECK(context_->is_inbox == (manifest.direction == Direction::kPull));
  const StreamPublisher* stream = find_stream(manifest.id);
  // A push that was abandoned before its stream was known has an outcome, but still needs a decision.
  const bool is_missing_push = !context_->is_inbox && !manifest.content;
  const bool is_undecided = stream ? stream->get_node() == manifest.orbital_node &&
                                         stream->get_manifest(manifest.id).stream == manifest.stream
                                   : is_missing_push || !context_->client.has_outcome(manifest.id);
  if (is_undecided && context_->environment.cluster.find_node(manifest.orbital_node) != nullptr)
    get_node(manifest.orbital_node).add_manifest(manifest);
}

void Publisher::remove_manifest(const TransferId& id) {
  if (StreamPublisher* stream = find_stream(id)) stream->remove_manifest(id);
}

void Publisher::notify_progress(const TransferId& id) {
  if (StreamPublisher* stream = find_stream(id)) stream->notify_progress(id);
}

void Publisher::request_abandonment(const TransferId& id) {
  if (StreamPublisher* stream = find_stream(id)) stream->request_abandonment(id);
}

void Publisher::abandon_predecessors(const TransferId& id) {
  if (const StreamPublisher* stream = find_stream(id))
    get_node(stream->get_node()).abandon_predecessors(stream->get_manifest(id));
}

void Publisher::supply_from_payload(const TransferId& id, const TransferId& source_id) {
  CustodyStore& store = context_->environment.store;
  if (store.get_durable_ranges(source_id).empty()) return;  // An empty payload needs no source.
  StreamPublisher* stream = find_stream(id);
  if (!stream || !find_stream(source_id)) return;
  stream->set_source(
      id, ForeignPayload{store.open_reader(source_id),
                         std::make_shared<Manifest>(find_stream(source_id)->get_manifest(source_id))});
  context_->supplied_transfers[source_id].insert(id);
}

void Publisher::supply_from_file(const TransferId& id, const Path& path) {
  if (StreamPublisher* stream = find_stream(id)) stream->set_source(id, path);
}

void Publisher::supply_from_copy(const TransferId& id, const TransferId& copy_id, const Content& content) {
  if (StreamPublisher* stream = find_stream(id)) {
    stream->set_source(
        id, ForeignPayload{context_->environment.store.open_reader(copy_id),
                           std::make_shared<Manifest>(Manifest{.content = content}), /*may_be_linked=*/true});
  }
}

void Publisher::set_recovering(bool is_recovering) {
  context_->is_recovering = is_recovering;
  for (const auto& [id, node] : nodes_) node->refresh_outcomes();
}

std::map<std::string, std::uint64_t> Publisher::list_log_ends() const {
  std::map<std::string, std::uint64_t> ends;
  for (const auto& [id, node] : nodes_) ends[Path(node->get_log_key()).filename()] = node->get_log_end();
  return ends;
}

bool Publisher::is_store_saturated() const { return context_->bulk_queue.is_saturated(); }

Obstacle Publisher::find_obstacle(const TransferId& id) const {
  const StreamPublisher* stream = find_stream(id);
  return stream ? stream->find_obstacle(id) : Obstacle{};
}

std::optional<TransferId> Publisher::find_stream_head(const TransferId& id) const {
  const StreamPublisher* stream = find_stream(id);
  return stream ? stream->find_head(id) : std::nullopt;
}

std::optional<MissingPush> Publisher::find_missing_push(const TransferId& id) const {
  const auto stream = context_->blocked_streams.find(id);
  if (stream == context_->blocked_streams.end()) return std::nullopt;
  std::optional<MissingPush> missing = stream->second->find_missing_push();
  return missing && missing->manifest.id == id ? missing : std::nullopt;
}

std::vector<TransferId> Publisher::list_missing_ids() const {
  const auto ids = std::views::keys(context_->blocked_streams);
  return {ids.begin(), ids.end()};
}

std::optional<std::string> Publisher::find_error(const TransferId& id) const {
  const StreamPublisher* stream = find_stream(id);
  if (!stream) return std::nullopt;
  const std::optional<std::string>& staging_error = stream->get_staging_error(id);
  return staging_error ? staging_error : nodes_.at(stream->get_node())->get_log_error();
}

}  // namespace obt
