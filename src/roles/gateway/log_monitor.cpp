#include "roles/gateway/log_monitor.h"

#include "archive/publication/node_publisher.h"

namespace obt {
namespace {

constexpr Duration kTickInterval = 5s;
constexpr std::size_t kPolledNodesPerTick = 4;
constexpr std::size_t kInformedGatewaysPerTick = 2;
constexpr std::size_t kNodesPerNotice = 256;
constexpr Duration kOwnershipDelay = 100ms;
// A gateway that has just started hears no other, and so takes itself for the owner of every node.
constexpr Duration kFirstContactTimeout = 2s;

// The next `count` of `nodes`, cyclically from `cursor`, which it advances.
std::vector<NodeId> take_next_nodes(const std::vector<NodeId>& nodes, std::size_t& cursor,
                                    std::size_t count) {
  std::vector<NodeId> selection;
  while (selection.size() < std::min(count, nodes.size()))
    selection.push_back(nodes[cursor++ % nodes.size()]);
  return selection;
}

}  // namespace

LogMonitor::LogMonitor(const NodeContext& context, const PeerTable& peers, MessageRouter& router,
                       const ArchiveMonitor& archive_monitor, ObjectStore& store,
                       PublicationDriver& publication, PullSource& pulls)
    : context_(context),
      peers_(peers),
      router_(router),
      archive_monitor_(archive_monitor),
      store_(store),
      publication_(publication),
      pulls_(pulls),
      owned_nodes_(context.cluster.list_nodes(Role::kOrbital)) {
  std::erase_if(owned_nodes_,
                [&](NodeId node) { return peers_.get_preferred_gateway(node) != context_.self; });
  std::ranges::sort(owned_nodes_);
  ownership_timer_.arm_after(kFirstContactTimeout);
  tick_timer_.arm_after(kTickInterval);
}

void LogMonitor::handle_notice(const MessageOrigin& origin, const LogNotice& notice) {
  if (!context_.is_gateway(origin.node)) return;
  for (const LogEnd& log : notice.logs) handle_log_end(log);
}

void LogMonitor::handle_log_end(const LogEnd& log) {
  // Each log is read again when this gateway finds a new epoch.
  if (log.end.position.epoch != archive_monitor_.get_epoch() || !is_log_key(log.end.log)) return;
  // While this gateway cannot use its store, it takes no record, and its read waits for the store.
  const bool takes_record = !log.record.empty() && !archive_monitor_.get_obstacle();
  if (takes_record) archive_monitor_.get_registry().extend_receipt(log.start, log.end);
  if (log.end.log.starts_with(kPublicationLogsKey)) {
    takes_record ? publication_.apply_batch(log) : publication_.read_up_to(log.orbital_node, log.end);
  } else if (context_.is_orbital(log.orbital_node)) {
    takes_record ? pulls_.apply_record(log) : pulls_.read_up_to(log.orbital_node, log.end);
  }
}

bool LogMonitor::require_log_end(const LogEnd& log) {
  const auto& [key, end] = log.end;
  if (end.epoch != archive_monitor_.get_epoch()) return end.epoch < archive_monitor_.get_epoch();
  const NodeId node = log.orbital_node;
  // During a rolling rename, the other gateway's key may be neither of these.
  if (key == format_log_key(Direction::kPush, context_.get_name(node))) {
    const NodePublisher* publisher = publication_.get_publisher().find_node(node);
    if (publisher != nullptr && publisher->get_log_end() >= end.next_index) return true;
    publication_.read_log(node);
    return false;
  }
  if (key != pulls_.get_log_key(node) || pulls_.get_log_end(node) >= end.next_index) return true;
  pulls_.read_log(node);
  return false;
}

void LogMonitor::handle_gateway_contact(NodeId gateway) {
  send_log_ends(gateway, pulls_.list_loaded_nodes());
}

void LogMonitor::handle_ownership_change() {
  ownership_timer_.arm_at(
      std::max(context_.get_time() + kOwnershipDelay, start_time_ + kFirstContactTimeout));
}

std::vector<LogEnd> LogMonitor::list_log_ends(std::span<const NodeId> orbital_nodes) {
  std::vector<LogEnd> logs;
  for (const NodeId node : orbital_nodes) {
    logs.push_back(
        {node, archive_monitor_.get_receipt(format_log_key(Direction::kPush, context_.get_name(node)))});
    if (pulls_.is_loaded(node))
      logs.push_back({node, archive_monitor_.get_receipt(pulls_.get_log_key(node))});
  }
  return logs;
}

void LogMonitor::send_log_ends(NodeId gateway, std::span<const NodeId> orbital_nodes) {
  for (std::size_t index = 0; index < orbital_nodes.size(); index += kNodesPerNotice) {
    LogNotice notice{
        list_log_ends(orbital_nodes.subspan(index, std::min(kNodesPerNotice, orbital_nodes.size() - index)))};
    std::erase_if(notice.logs, [&](const LogEnd& log) {
      return log.end.position.next_index == 0 ||
             (log.end.log.starts_with(kPullLogsKey) &&
              !peers_.list_other_followers(log.orbital_node).contains(gateway));
    });
    if (!notice.logs.empty()) router_.send_message(gateway, notice);
  }
}

// The former owner may have appended a record, and have stopped before it told anyone.
void LogMonitor::update_owned_nodes() {
  std::vector<NodeId> nodes = context_.cluster.list_nodes(Role::kOrbital);
  std::erase_if(nodes, [this](NodeId node) { return peers_.select_gateway(node) != context_.self; });
  std::ranges::sort(nodes);
  for (const NodeId node : nodes) {
    if (std::ranges::binary_search(owned_nodes_, node)) continue;
    publication_.read_log(node);
    pulls_.read_log(node);
  }
  owned_nodes_ = std::move(nodes);
  pulls_.load_designated_logs();
}

void LogMonitor::handle_tick() {
  tick_timer_.arm_after(kTickInterval);
  if (archive_monitor_.get_obstacle()) return;
  const std::vector gateways(peers_.get_open_gateways().begin(), peers_.get_open_gateways().end());
  for (const NodeId gateway : take_next_nodes(gateways, informed_count_, kInformedGatewaysPerTick))
    send_log_ends(gateway, owned_nodes_);
  if (!std::exchange(is_polling_, true)) poll_logs();
}

// Any gateway may append to any log, also one that this gateway cannot hear.
void LogMonitor::poll_logs() {
  const auto logs = std::make_shared<std::vector<LogEnd>>(
      list_log_ends(take_next_nodes(owned_nodes_, polled_count_, kPolledNodesPerTick)));
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, logs] {
        for (LogEnd& log : *logs) {
          std::uint64_t& index = log.end.position.next_index;
          if (store_.read_record(RecordLog(store_, log.end.log).format_key(index))) ++index;
        }
      },
      [this, logs](const std::optional<Error>&) {  // ArchiveMonitor reports the store's failures.
        is_polling_ = false;
        for (const LogEnd& log : *logs) handle_log_end(log);
      });
}

}  // namespace obt
