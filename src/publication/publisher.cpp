#include "publication/publisher.h"

#include <spdlog/spdlog.h>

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
        cleaner_(environment.loop, *object_store_),
        recovery_timer_(environment.loop, [this] { list_logs(); }) {
    restore_records();
    recovery_timer_.arm_after(0s);
  }

  void add_manifest(const Manifest& manifest) override {
    NodePublisher* node = find_node(manifest.orbital_node);
    if (!node) return;
    StreamPublisher& stream = node->get_stream(manifest.stream);
    const StreamPublisher* pending_stream = find_stream(manifest.id);
    // A push that was abandoned before its stream was known has an outcome, but still needs a decision.
    const bool is_placeholder = !context_.is_inbox && !manifest.content;
    if (pending_stream ? pending_stream == &stream
                       : is_placeholder || !context_.client.has_outcome(manifest.id)) {
      stream.add_manifest(manifest);
    }
  }

  void remove_manifest(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->remove_manifest(id);
  }

  void notify_progress(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->notify_progress(id);
  }

  void mark_orphaned(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->mark_orphaned(id);
  }

  void request_abandonment(const TransferId& id) override {
    if (StreamPublisher* stream = find_stream(id)) stream->request_abandonment(id);
  }

  void supply_from_payload(const TransferId& id, const TransferId& source_id) override {
    CustodyStore& store = context_.environment.store;
    if (store.get_durable_ranges(source_id).empty()) return;  // An empty payload needs no source.
    StreamPublisher* stream = find_stream(id);
    if (!stream) return;
    stream->set_source(id, store.open_reader(source_id));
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

  std::optional<TransferId> find_blocker(const TransferId& id) const override {
    const StreamPublisher* stream = find_stream(id);
    return stream ? stream->find_blocker(id) : std::nullopt;
  }

  bool has_read_logs() const override { return has_read_logs_; }

 private:
  // Null for a node that is not in the cluster.
  NodePublisher* find_node(NodeId id) {
    const NodeConfig* config = context_.environment.cluster.find_node(id);
    return config ? &nodes_.try_emplace(id, context_, *config).first->second : nullptr;
  }

  StreamPublisher* find_stream(const TransferId& id) const {
    const auto entry = context_.pending_streams.find(id);
    return entry == context_.pending_streams.end() ? nullptr : entry->second;
  }

  void restore_records() {
    std::map<TransferId, Manifest> abandonments;
    context_.environment.store.visit_records(
        RecordTable::kPublisher, [&](ByteView encoded_key, ByteView value) {
          const auto key = decode_value<PublisherRecordKey>(encoded_key);
          NodePublisher* node = find_node(key.orbital_node);
          if (!node) return;
          switch (key.kind) {
            case PublisherRecordKind::kLog:
              return node->restore_position(decode_stored_value<PublicationLogPosition>(value));
            case PublisherRecordKind::kStream:
              return node->get_stream(key.stream).restore_position(decode_stream_position(value));
            case PublisherRecordKind::kAbandonment:
              abandonments[key.id] = decode_stored_value<Manifest>(value);
          }
        });
    for (const auto& [id, manifest] : abandonments) {
      nodes_.at(manifest.orbital_node).get_stream(manifest.stream).restore_abandonment(manifest);
    }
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
      if (!std::ranges::binary_search(names, node.name)) continue;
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
