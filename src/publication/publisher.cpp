#include "publication/publisher.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "object_store/directory/directory_store.h"
#include "publication/archive.h"
#include "publication/node_publisher.h"
#include "publication/staging_cleaner.h"

namespace obt {
namespace {

// Restores the stored state, and routes each call to its node or stream.
class LogPublisher final : public Publisher {
 public:
  LogPublisher(const PublisherEnvironment& environment, std::shared_ptr<ObjectStore> object_store,
               PublisherClient& client, bool is_inbox)
      : object_store_(std::move(object_store)),
        context_{environment, *object_store_, client, is_inbox},
        stored_states_(load_log_states(environment.store, environment.cluster)),
        cleaner_(environment.loop, *object_store_),
        recovery_timer_(environment.loop, [this] { list_logs(); }) {
    recovery_timer_.arm_after(0s);
  }

  void add_manifest(const Manifest& manifest) override {
    OBT_CHECK(context_.is_inbox == (manifest.direction == Direction::kPull));
    NodePublisher* node = find_node(manifest.orbital_node);
    const StreamPublisher* stream = find_stream(manifest.id);
    // A push that was abandoned before its stream was known has an outcome, but still needs a decision.
    const bool is_missing_push = !context_.is_inbox && !manifest.content;
    const bool is_undecided = stream ? stream->get_node() == manifest.orbital_node &&
                                           stream->get_manifest(manifest.id).stream == manifest.stream
                                     : is_missing_push || !context_.client.has_outcome(manifest.id);
    if (node && is_undecided) node->add_manifest(manifest);
  }

  void remove_manifest(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->remove_manifest(id);
  }

  void notify_progress(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->notify_progress(id);
  }

  void request_abandonment(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->request_abandonment(id);
  }

  void abandon_predecessors(const TransferId& id) override {
    if (const StreamPublisher* stream = find_stream(id))
      nodes_.at(stream->get_node()).abandon_predecessors(stream->get_manifest(id));
  }

  void supply_from_payload(const TransferId& id, const TransferId& source_id) override {
    CustodyStore& store = context_.environment.store;
    if (store.get_durable_ranges(source_id).empty()) return;  // An empty payload needs no source.
    StreamPublisher* stream = find_stream(id);
    if (!stream || !find_stream(source_id)) return;
    stream->set_source(
        id,
        ForeignPayload{store.open_reader(source_id),
                       std::make_shared<Content>(*find_stream(source_id)->get_manifest(source_id).content)});
    context_.supplied_transfers[source_id].insert(id);
  }

  void supply_from_file(const TransferId& id, const Path& path) override {
    if (StreamPublisher* stream = find_stream(id)) stream->set_source(id, path);
  }

  void refresh_outcomes(NodeId orbital_node, std::function<void()> callback) override {
    if (NodePublisher* node = find_node(orbital_node)) return node->refresh_outcomes(std::move(callback));
    EventLoop& loop = context_.environment.loop;
    loop.schedule_callback(loop.get_time(), std::move(callback));
  }

  void restate_outcomes(NodeId orbital_node, const std::vector<PublicationOutcome>& outcomes,
                        std::function<void()> callback) override {
    find_node(orbital_node)->restate_outcomes(outcomes, std::move(callback));
  }
  void restart_log(NodeId orbital_node) override { find_node(orbital_node)->restart_log(); }
  void resume_log(NodeId orbital_node) override { find_node(orbital_node)->resume_log(); }

  void set_disk_history(NodeId orbital_node, const ClosedChains& closed, const Lineage& lineage) override {
    find_node(orbital_node)->set_disk_history(closed, lineage);
  }

  std::optional<ChainSummary> exchange_lineage(NodeId orbital_node, const Lineage& lineage) override {
    NodePublisher* node = find_node(orbital_node);
    return node ? node->exchange_lineage(lineage) : std::nullopt;
  }

  bool is_chain_open(NodeId orbital_node, const ChainId& chain) const override {
    const auto node = nodes_.find(orbital_node);
    return node != nodes_.end() && node->second.get_chains().find_epoch(chain) &&
           !node->second.get_chains().awaits_survey(chain);
  }

  Obstacle find_obstacle(const TransferId& id) const override {
    const StreamPublisher* stream = find_stream(id);
    return stream ? stream->find_obstacle(id) : Obstacle{};
  }

  std::optional<MissingPush> find_missing_push(const TransferId& id) const override {
    const auto stream = context_.blocked_streams.find(id);
    if (stream == context_.blocked_streams.end()) return std::nullopt;
    std::optional<MissingPush> missing = stream->second->find_missing_push();
    return missing && missing->manifest.id == id ? missing : std::nullopt;
  }

  std::vector<TransferId> list_missing_ids() const override {
    const auto ids = std::views::keys(context_.blocked_streams);
    return {ids.begin(), ids.end()};
  }

  std::optional<std::string> find_error(const TransferId& id) const override {
    const StreamPublisher* stream = find_stream(id);
    if (!stream) return std::nullopt;
    const std::optional<std::string>& staging_error = stream->get_staging_error(id);
    return staging_error ? staging_error : nodes_.at(stream->get_node()).get_log_error();
  }

  bool has_read_logs() const override { return has_read_logs_; }

 private:
  // Null for a node that is not in the cluster.
  NodePublisher* find_node(NodeId id) {
    const NodeConfig* config = context_.environment.cluster.find_node(id);
    if (config == nullptr) return nullptr;
    if (const auto node = nodes_.find(id); node != nodes_.end()) return &node->second;
    const auto state = stored_states_.extract(config->name);
    return &nodes_.try_emplace(id, context_, *config, state ? state.mapped() : SnapshotRecord())
                .first->second;
  }

  StreamPublisher* find_stream(const TransferId& id) const {
    const auto entry = context_.pending_streams.find(id);
    return entry == context_.pending_streams.end() ? nullptr : entry->second;
  }

  void list_logs() {
    const auto names = std::make_shared<std::vector<std::string>>();
    context_.environment.loop.submit_work(
        WorkLane::kRequest, [this, names] { *names = object_store_->list_children(kRecordsKey); },
        [this, names](const std::optional<Error>& error) {
          if (!error) return read_logs(*names);
          spdlog::warn("listing the publication logs will be retried: {}", error->what());
          recovery_timer_.arm_after(recovery_delay_.take_delay());
        });
  }

  // Cleanup waits for the logs, because an interrupted batch needs the objects that it names.
  void read_logs(const std::vector<std::string>& names) {
    for (const NodeConfig& node : context_.environment.cluster.nodes) {
      // A log that only this disk knows of is read too, which detects its loss.
      if (!std::ranges::binary_search(names, node.name) && !stored_states_.contains(node.name)) continue;
      ++unread_log_count_;
      refresh_outcomes(node.id, [this] {
        if (--unread_log_count_ == 0) finish_recovery();
      });
    }
    if (unread_log_count_ == 0) finish_recovery();
  }

  void finish_recovery() {
    has_read_logs_ = true;
    cleaner_.start_cleanup();
  }

  std::shared_ptr<ObjectStore> object_store_;
  PublisherContext context_;
  std::map<std::string, SnapshotRecord> stored_states_;  // Of the nodes that are not yet in nodes_.
  std::map<NodeId, NodePublisher> nodes_;
  StagingCleaner cleaner_;
  Timer recovery_timer_;
  RetryDelay recovery_delay_;
  std::size_t unread_log_count_ = 0;
  bool has_read_logs_ = false;
};

}  // namespace

std::unique_ptr<Publisher> create_archive_publisher(const PublisherEnvironment& environment, Archive& archive,
                                                    PublisherClient& client) {
  return std::make_unique<LogPublisher>(environment, archive.get_object_store(), client, /*is_inbox=*/false);
}

std::unique_ptr<Publisher> create_inbox_publisher(const PublisherEnvironment& environment,
                                                  PublisherClient& client) {
  const NodeConfig& node = environment.cluster.get_node(environment.self);
  const DirectoryStoreOptions options{.root = node.data_directory,
                                      .owner_name = node.name,
                                      .retains_noncanonical_tars = false,
                                      .mirrors_records = true};
  return std::make_unique<LogPublisher>(
      environment, create_directory_store(options, environment.file_system, environment.random), client,
      /*is_inbox=*/true);
}

}  // namespace obt
