#include "roles/gateway/bases/checkpoint_restorer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/files/published_files.h"
#include "archive/publication/base_store.h"
#include "archive/status/status_text.h"

namespace obt {
namespace {

constexpr Duration kRestorePollInterval = 2s;
constexpr Duration kRequestInterval = 2s;
constexpr Duration kRequestIntervalAfterLoss = 1h;  // The node's disk may be restored too.
constexpr std::size_t kMaximumFilesPerNode = 256;   // A node has no more copies.

BaseFile describe_base(const TransferStatus& file) {
  return {file.sequence, file.name, file.content->size_bytes, file.content->sha256,
          file.content->is_directory};
}

// A node ignores a request for a final transfer, so the request has an id that no transfer has.
TransferId derive_request_id(const TransferId& file_id) { return {0, file_id.nonce}; }

// Returns false if the file remains missing. The node supplies its copy under current_name.
bool restore_file(const std::shared_ptr<ObjectStore>& shared_store, Catalog& catalog,
                  const TransferStatus& file, const std::string& current_name) {
  ObjectStore& store = *shared_store;
  if (store.find_absent_objects({format_file_key(file)}).empty()) return true;
  const BaseStore owner(store, "objects/" + file.node_name, file.stream);
  if (!owner.restore_visible_file(describe_base(file), owner) &&
      (current_name == file.node_name || !BaseStore(store, "objects/" + current_name, file.stream)
                                              .restore_visible_file(describe_base(file), owner)))
    return false;
  // An abandonment during the write has found no object to remove. Any gateway may have logged it.
  PublishedFiles(catalog, shared_store).apply_new_deletions();
  if (catalog.read_status(file.id).value_or(file).is_deleted) {
    store.remove_object(format_file_key(file));
    return true;
  }
  spdlog::warn("event=checkpoint_restored id={} path={}", to_string(file.id), file.path);
  return true;
}

}  // namespace

CheckpointRestorer::CheckpointRestorer(const NodeContext& context, const PeerTable& peers,
                                       MessageRouter& router, Catalog& catalog,
                                       std::shared_ptr<ObjectStore> store)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      store_(std::move(store)),
      job_(context.loop, context.problems,
           {.subject = "missing checkpoints",
            .action = "restore a missing checkpoint from its retained base",
            .lane = WorkLane::kArchive,
            .maximum_retry_delay = 60s},
           [this] { return prepare_restoration(); }) {
  job_.schedule_attempt();
}

JobAttempt CheckpointRestorer::prepare_restoration() {
  job_.schedule_attempt(kRestorePollInterval);
  if (catalog_.get_missing_count() == 0 || !peers_.can_publish(context_.self)) {
    requests_.clear();
    return {};
  }
  std::map<NodeId, std::string> node_names;
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (peers_.select_gateway(node) == context_.self) node_names[node] = context_.get_name(node);
  }
  std::set<TransferId> lost_request_ids;
  for (const auto& [id, request] : requests_ | std::views::values | std::views::join) {
    if (request.next_time > context_.get_time() + kRequestInterval) lost_request_ids.insert(id);
  }
  const auto files = std::make_shared<std::vector<TransferStatus>>();  // They remain missing.
  return {[this, node_names, lost_request_ids, files] {
            // A file keeps the name that its node had.
            for (const std::string& name : store_->list_children(kPublicationLogsKey)) {
              for (TransferStatus& file : catalog_.list_missing_files(kMaximumFilesPerNode, name)) {
                if (file.node_name == name && node_names.contains(file.orbital_node) &&
                    file.state == TransferState::kVisible && file.content && file.content->can_be_base &&
                    (lost_request_ids.contains(derive_request_id(file.id)) ||
                     !restore_file(store_, catalog_, file, node_names.at(file.orbital_node))))
                  files->push_back(std::move(file));
              }
            }
          },
          [this, files] { update_requests(*files); }};
}

void CheckpointRestorer::update_requests(const std::vector<TransferStatus>& files) {
  auto previous_requests = std::exchange(requests_, {});
  for (const TransferStatus& file : files) {
    const TransferId id = derive_request_id(file.id);
    requests_[file.orbital_node][id] = {{id, file.stream, describe_base(file), file.priority},
                                        previous_requests[file.orbital_node][id].next_time};
  }
  for (const auto& [node, requests] : requests_) send_requests(node);
}

// The newest files go first, because the node is most likely to have those.
void CheckpointRestorer::send_requests(NodeId orbital_node) {
  if (!requests_.contains(orbital_node) || !router_.has_path(orbital_node)) return;
  std::size_t sent_count = 0;
  for (auto& [id, request] : requests_.at(orbital_node) | std::views::reverse) {
    if (context_.get_time() < request.next_time) continue;
    request.next_time = context_.get_time() + kRequestInterval;
    router_.send_message(orbital_node, request.message);
    if (++sent_count == kMaximumBasesPerMessage) return;
  }
}

void CheckpointRestorer::handle_loss(NodeId orbital_node, const TransferId& request_id) {
  if (requests_.contains(orbital_node) && requests_.at(orbital_node).contains(request_id))
    requests_.at(orbital_node).at(request_id).next_time = context_.get_time() + kRequestIntervalAfterLoss;
}

}  // namespace obt
