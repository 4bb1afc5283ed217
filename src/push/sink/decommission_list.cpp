#include "push/sink/decommission_list.h"

#include <spdlog/spdlog.h>

#include "config/removed_node.h"
#include "object_store/record_format.h"

namespace obt {
namespace {

constexpr const char* kListKey = "decommissioned";  // Its children are named after the nodes.
constexpr Duration kRefreshDelay = 2s;

std::string format_key(const std::string& name) { return fmt::format("{}/{}", kListKey, name); }

}  // namespace

DecommissionList::DecommissionList(const NodeContext& context, PeerTable& peers,
                                   std::shared_ptr<ObjectStore> store)
    : context_(context), peers_(peers), store_(std::move(store)) {
  peers_.contact_observers.add_observer([this](NodeId node, ContactState state) {
    if (state == ContactState::kOpen) handle_node_heard(node);
  });
  read_timer_.arm_after(0s);
}

void DecommissionList::add_node(NodeId node, EventLoop::Completion completion) {
  const std::string name = context_.get_name(node);
  if (node == context_.self) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} cannot decommission itself; stop it and ask another archive node", name);
  }
  returned_names_.erase(name);
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, name, time = context_.get_wall_time()] {
        store_->replace_record(format_key(name), encode_record(time));
      },
      [this, name, completion = std::move(completion)](const std::optional<Error>& error) {
        ++version_;
        if (!error && names_.insert(name).second) {
          spdlog::warn("event=node_decommissioned node={}", name);
          change_observers.notify_observers();
        }
        completion(error);
      });
}

void DecommissionList::handle_node_heard(NodeId node) {
  const std::string name = context_.get_name(node);
  if (names_.erase(name) == 0) return;
  spdlog::warn("event=decommissioned_node_returned node={}", name);
  ++version_;
  returned_names_.insert(name);
  read_timer_.arm_after(0s);
  change_observers.notify_observers();
}

bool DecommissionList::is_gone(NodeId node) const {
  const NodeConfig* config = context_.cluster.find_node(node);
  return config != nullptr &&
         (is_removed_node(*config) || (names_.contains(config->name) && !peers_.is_open(node)));
}

void DecommissionList::schedule_refresh() { read_timer_.arm_after(kRefreshDelay); }

void DecommissionList::read_store() {
  if (std::exchange(is_reading_, true)) return schedule_refresh();
  const auto names = std::make_shared<std::set<std::string>>();
  const auto read_names = [this, names, returned_names = returned_names_] {
    for (const std::string& name : returned_names) store_->remove_record(format_key(name));
    for (const std::string& name : store_->list_children(kListKey)) names->insert(name);
  };
  const auto apply_names = [this, names, version = version_](const std::optional<Error>& error) {
    is_reading_ = false;
    if (error || version != version_) return schedule_refresh();
    returned_names_.clear();
    if (std::exchange(names_, *names) != *names) change_observers.notify_observers();
    if (std::exchange(has_read_store_, true)) return;
    for (const NodeId node : peers_.get_open_peers()) handle_node_heard(node);
  };
  context_.loop.submit_work(WorkLane::kRequest, read_names, apply_names);
}

}  // namespace obt
