#include "roles/gateway/push/decommission_list.h"

#include <spdlog/spdlog.h>

#include "base/config/removed_node.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr const char* kListKey = "decommissioned";  // Its children are named after the nodes.
constexpr std::uint64_t kMaximumReportedVersion =
    UINT32_MAX;  // A faulty station cannot exhaust the versions.
constexpr std::string_view kNoticesRecord = "decommission_notices";
constexpr Duration kMinimumStoreInterval = 1s;
constexpr int kAgePerStoreInterval = 64;

}  // namespace

DecommissionList::DecommissionList(const NodeContext& context, PeerTable& peers, MessageRouter& router,
                                   CommandLog& log, ObjectStore& store, std::function<void()> handle_change)
    : context_(context),
      peers_(peers),
      router_(router),
      log_(log),
      handle_change_(std::move(handle_change)),
      stored_notices_(read_node_record<std::map<NodeId, DecommissionNotice>>(context.store, kNoticesRecord)),
      listing_job_(context.loop, context.problems, {.subject = kListKey, .action = "list decommissioned/"},
                   [this, &store] { return prepare_listing(store); }) {}

void DecommissionList::handle_peer_status(NodeId node, const PeerStatus& status) {
  if (context_.is_station(node) && status.service && status.service->version <= kMaximumReportedVersion)
    submit_service(node, *status.service);
  handle_node_heard(node);
  for (const auto& [orbital_node, nonce] : status.returned_nodes) {
    if (context_.is_station(node) && context_.is_orbital(orbital_node) &&
        nonce == get_command_nonce(orbital_node))
      end_decommission(orbital_node);
  }
}

void DecommissionList::add_node(NodeId node, EventLoop::Completion completion) {
  const std::string name = context_.get_name(node);
  if (node == context_.self) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} cannot decommission itself; stop it and ask another archive node", name);
  }
  log_.submit_command({.type = CommandType::kSetService,
                       .node_name = name,
                       .service = {ServiceState::kDecommissioned, 0, get_service(node).cancellation_count},
                       .node = node},
                      std::move(completion));
}

void DecommissionList::handle_node_heard(NodeId node) {
  const auto read_time = read_times_.find({node, get_command_nonce(node)});
  if (read_time == read_times_.end() || context_.get_time() >= read_time->second + kReceiveQueueDelay)
    end_decommission(node);
}

void DecommissionList::end_decommission(NodeId node) {
  const ServiceRecord service = get_service(node);
  if (service.state != ServiceState::kDecommissioned) return;
  spdlog::warn("event=decommissioned_node_returned node={}", context_.get_name(node));
  submit_service(node, {ServiceState::kInService, service.version + 1, service.cancellation_count});
}

std::map<NodeId, DecommissionNotice> DecommissionList::list_notices() const {
  std::map<NodeId, DecommissionNotice> notices;
  for (const auto& [key, read_time] : read_times_) {
    const auto [node, nonce] = key;
    if (!context_.is_orbital(node) || nonce != get_command_nonce(node) ||
        get_service(node).state != ServiceState::kDecommissioned)
      continue;
    notices[node] = {nonce, context_.get_time() - read_time};
    if (stored_notices_.contains(node) && stored_notices_.at(node).nonce == nonce)
      notices[node].minimum_age += stored_notices_.at(node).minimum_age;
  }
  return notices;
}

// The next process continues these ages. They omit its downtime, so they stay lower bounds.
void DecommissionList::store_notices() {
  const std::map<NodeId, DecommissionNotice> notices = list_notices();
  if (!notices.empty()) put_node_record(context_.store, kNoticesRecord, notices);
  for (const auto& [node, notice] : notices)
    store_timer_.arm_after(std::max(kMinimumStoreInterval, notice.minimum_age / kAgePerStoreInterval));
}

bool DecommissionList::is_decommissioned(NodeId node) const {
  const NodeConfig* config = context_.cluster.find_node(node);
  return config != nullptr &&
         ((is_removed_node(*config) && !config->has_outdated_name) ||
          (get_service(node).state == ServiceState::kDecommissioned && !peers_.is_open(node)));
}

bool DecommissionList::is_out_of_service(NodeId node) const {
  return is_decommissioned(node) ||
         (get_service(node).state == ServiceState::kDrained && !peers_.is_open(node));
}

ServiceRecord DecommissionList::get_service(NodeId node) const {
  const std::string name = context_.get_name(node);
  const ServiceRecord logged = log_.get_service(name, node);
  const auto submitted = submitted_services_.find(node);
  if (submitted != submitted_services_.end() && submitted->second.version > logged.version)
    return submitted->second;
  const bool is_listed = logged.version == 0 && listed_names_.contains(name);
  return is_listed ? ServiceRecord{ServiceState::kDecommissioned} : logged;
}

std::uint64_t DecommissionList::get_command_nonce(NodeId node) const {
  const LoggedCommand* command = log_.find_service_command(context_.get_name(node), node);
  return command == nullptr ? 0 : command->nonce;
}

void DecommissionList::submit_service(NodeId node, const ServiceRecord& service) {
  if (service.version <= get_service(node).version) return;
  submitted_services_[node] = service;
  log_.submit_command({.type = CommandType::kSetService,
                       .node_name = context_.get_name(node),
                       .service = service,
                       .node = node});
  handle_change_();
}

// A contact stays open for seconds after its peer has died, so only a reply shows that the node is alive.
void DecommissionList::handle_service_change() {
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (get_service(node.id).state != ServiceState::kDecommissioned ||
        !read_times_.try_emplace({node.id, get_command_nonce(node.id)}, context_.get_time()).second)
      continue;
    spdlog::warn("event=node_decommissioned node={}", node.name);
    store_timer_.arm_after(kMinimumStoreInterval);
    context_.loop.schedule_callback(context_.get_time() + kReceiveQueueDelay, [this, id = node.id] {
      if (peers_.is_open(id)) router_.send_message(id, StatusRequest{});
    });
  }
  handle_change_();
}

JobAttempt DecommissionList::prepare_listing(ObjectStore& store) {
  const auto names = std::make_shared<std::vector<std::string>>();
  return {[&store, names] { *names = store.list_children(kListKey); },
          [this, names] {
            listed_names_ = {names->begin(), names->end()};
            if (!names->empty()) handle_service_change();
          }};
}

}  // namespace obt
