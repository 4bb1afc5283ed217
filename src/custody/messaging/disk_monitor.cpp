#include "custody/messaging/disk_monitor.h"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>
#include <ranges>

#include "base/security/keyed_hash.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kEmptyDisk{"empty_disk", Severity::kWarning};
constexpr ProblemKind kDiskReplaced{"disk_replaced", Severity::kWarning};
constexpr ProblemKind kDiskRolledBack{"disk_rolled_back", Severity::kWarning};
constexpr std::string_view kHistoryRecord = "disk_history";
constexpr std::string_view kPeerRecordPrefix = "peer_disk/";
constexpr Duration kFirstReportDelay = 200ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kLossProblemLifetime = 24h;
constexpr const char* kRemedy =
    "Check that the right disk is mounted there. If not, stop the node, mount it and start the node again.";

constexpr std::size_t kMaximumEarlierDiskCount = 16;
// In each interval. One witness with the newest position suffices to notice a rollback.
constexpr std::size_t kMaximumUpdatedWitnessCount = 8;

}  // namespace

DiskMonitor::DiskMonitor(NodeContext& context, PeerTable& peers, MessageRouter& router,
                         std::uint64_t directory_fingerprint, OldDiskHandler handle_old_disk)
    : context_(context),
      peers_(peers),
      router_(router),
      handle_old_disk_(std::move(handle_old_disk)),
      history_(read_node_record<DiskHistory>(context.store, kHistoryRecord)) {
  context_.store.visit_records(RecordTable::kNode, [&](ByteView key, ByteView value) {
    if (!as_text(key).starts_with(kPeerRecordPrefix)) return;
    const auto record = decode_stored_value<PeerRecord>(value);
    peer_records_[record.node] = record;
  });
  history_.add_boot({context_.boot_id, get_state().position});
  history_.set_directory_fingerprint(directory_fingerprint);
  spdlog::info("event=disk_opened disk_id={} position={} is_empty={}", format_hex(history_.disk_id),
               get_state().position, get_state().position == 0);
  save_history();
  // Otherwise a copy could have tokens but no history, and count as a new disk.
  if (history_.is_unchecked && handle_old_disk_) context_.store.request_commit([] {});
  if (history_.old_disk_boot_id && handle_old_disk_) handle_old_disk_(*history_.old_disk_boot_id);

  router_.add_handler<DiskReport>(std::bind_front(&DiskMonitor::handle_report, this));
  router_.add_handler<DiskReportReply>(std::bind_front(&DiskMonitor::handle_reply, this));
  peers.contact_observers.add_observer(
      [this](NodeId, ContactState) { report_timer_.arm_after(kFirstReportDelay); });
}

DiskState DiskMonitor::get_state() const {
  return {history_.disk_id, context_.boot_id, context_.store.get_integrity().get_position()};
}

std::uint64_t DiskMonitor::compute_history_tag() const {
  const Bytes last_loss = history_.losses.empty() ? Bytes() : encode_tagged(history_.losses.back().state);
  return boost::endian::load_big_u64(
      compute_keyed_hash<MessageTag>({}, {history_.disk_id, last_loss}).data());
}

bool DiskMonitor::is_boot_checked() const {
  return std::ranges::any_of(witnesses_, [](const auto& entry) { return entry.second.knows_boot; });
}

void DiskMonitor::record_revocation() {
  context_.store.get_integrity().advance_position();
  save_history();
  context_.store.request_commit([this] {
    send_reports();
    if (is_boot_durable_) update_witnesses(SIZE_MAX);
  });
}

std::set<NodeId> DiskMonitor::list_witnesses() const {
  if (context_.is_station(context_.self)) return peers_.get_open_gateways();
  std::set<NodeId> witnesses = peers_.get_open_peers();
  if (context_.is_gateway(context_.self)) return witnesses;
  const PeerStatus* status = peers_.find_status(peers_.select_relay_station());
  if (status != nullptr && context_.is_gateway(status->gateway)) witnesses.insert(status->gateway);
  return witnesses;
}

void DiskMonitor::send_reports() {
  if (peers_.get_open_peers().empty()) return;
  if (!std::exchange(history_.boots.back().has_reported, true)) {
    save_history();
    context_.store.request_commit([this] {
      is_boot_durable_ = true;
      send_reports();
    });
  }
  if (!is_boot_durable_) return;
  for (const NodeId id : list_witnesses()) {
    if (!witnesses_[id].knows_boot) send_report(id);
  }
  update_witnesses(context_.is_orbital(context_.self) ? SIZE_MAX : kMaximumUpdatedWitnessCount);
  report_timer_.arm_after(kReportInterval);
}

// Those with the oldest positions go first, so the reports rotate through all witnesses.
void DiskMonitor::update_witnesses(std::size_t limit) {
  std::set<std::pair<std::uint64_t, NodeId>> outdated_witnesses;
  for (const NodeId id : list_witnesses()) {
    if (const std::uint64_t position = witnesses_[id].reported_position; position != get_state().position)
      outdated_witnesses.emplace(position, id);
  }
  for (const auto& [position, id] : outdated_witnesses | std::views::take(limit)) send_report(id);
}

void DiskMonitor::send_report(NodeId witness_id) {
  Witness& witness = witnesses_[witness_id];
  witness.reported_position = get_state().position;
  router_.send_message(witness_id, DiskReport{get_state(), witness.checked_boot_id, !witness.knows_boot});
}

void DiskMonitor::handle_report(const MessageOrigin& origin, const DiskReport& report) {
  const auto [item, is_first] = peer_records_.try_emplace(origin.node, PeerRecord{origin.node});
  DiskState& remembered = item->second.state;
  std::vector<BootId>& earlier_ids = item->second.earlier_disk_ids;
  if (is_first ||
      (remembered.boot_id == report.state.boot_id ? report.state.position > remembered.position
                                                  : report.checked_boot_id == remembered.boot_id)) {
    if (!is_first && remembered.disk_id != report.state.disk_id) earlier_ids.push_back(remembered.disk_id);
    std::erase(earlier_ids, report.state.disk_id);
    if (earlier_ids.size() > kMaximumEarlierDiskCount) earlier_ids.erase(earlier_ids.begin());
    remembered = report.state;
    put_node_record(context_.store, fmt::format("{}{}", kPeerRecordPrefix, origin.node), item->second);
  }
  if (report.requests_reply || remembered.boot_id != report.state.boot_id) {
    router_.send_message(
        origin.node, DiskReportReply{remembered, std::ranges::count(earlier_ids, report.state.disk_id) > 0});
  }
}

void DiskMonitor::handle_reply(const MessageOrigin& origin, const DiskReportReply& reply) {
  const auto witness = witnesses_.find(origin.node);
  if (witness == witnesses_.end()) return;
  const DiskState& remembered = reply.remembered_state;
  const bool is_same_disk = remembered.disk_id == history_.disk_id;
  const bool is_new_later_disk =
      !is_same_disk && history_.precedes_disk(remembered, origin.node, reply.is_superseded);
  const bool is_new_loss =
      !history_.contains_state(remembered) && history_.add_loss({origin.node, remembered});
  if (is_new_loss) {
    spdlog::warn("event={} witness={} remembered_disk_id={} remembered_position={}",
                 (is_same_disk ? kDiskRolledBack : kDiskReplaced).name, context_.get_name(origin.node),
                 format_hex(remembered.disk_id), remembered.position);
    expiry_timer_.cancel();
  }
  if (is_new_later_disk || (is_new_loss && is_same_disk)) {
    for (DiskHistory::Loss& loss : history_.losses) loss.is_later |= loss.state.disk_id == remembered.disk_id;
    history_.old_disk_boot_id = context_.boot_id;
    history_.witnesses.clear();
    history_.has_unlisted_witnesses = false;
    if (handle_old_disk_) handle_old_disk_(context_.boot_id);
  }
  // A gateway hears every disk of a node, and its own witnesses are always in contact.
  if (is_same_disk && remembered.boot_id != context_.boot_id &&
      (context_.is_gateway(origin.node) || context_.is_gateway(context_.self)))
    history_.has_unlisted_witnesses = false;
  const bool is_new_witness = std::ranges::count(history_.witnesses, origin.node) == 0;
  if (is_new_witness) history_.witnesses.push_back(origin.node);
  if (std::exchange(history_.is_unchecked, false) || is_new_loss || is_new_witness) save_history();

  const bool knew_boot = std::exchange(witness->second.knows_boot, remembered.boot_id == context_.boot_id);
  if (witness->second.knows_boot) {
    if (!knew_boot) spdlog::info("event=disk_remembered witness={}", context_.get_name(origin.node));
    return witness->second.checked_boot_id.reset();
  }
  context_.store.request_commit([this, id = origin.node, boot_id = remembered.boot_id] {
    witnesses_[id].checked_boot_id = boot_id;
    send_report(id);
  });
}

void DiskMonitor::expire_losses() {
  for (DiskHistory::Loss& loss : history_.losses) loss.is_expired = true;
  for (const ProblemKind kind : {kDiskReplaced, kDiskRolledBack}) context_.problems.clear_problem(kind);
  save_history();
}

void DiskMonitor::save_history() {
  put_node_record(context_.store, kHistoryRecord, history_);
  // Only a current member can relay a gateway's reply, and that member has the fleet document.
  context_.link_obstacles.set_awaiting_gateway(
      context_.key_directory.is_read_only && context_.is_orbital(context_.self) &&
      std::ranges::none_of(history_.witnesses, std::bind_front(&NodeContext::is_gateway, &context_)));
  update_problems();
}

void DiskMonitor::update_problems() {
  const std::string directory = context_.cluster.get_node(context_.self).data_directory;
  if (history_.is_unchecked && has_missed_plan_start_) {
    context_.problems.report_problem(
        kEmptyDisk,
        {.message = fmt::format("the node started on the empty data directory {}, and has not yet learned "
                                "whether it had an earlier disk",
                                directory),
         .remedy = kRemedy});
  } else {
    context_.problems.clear_problem(kEmptyDisk);
  }
  for (const DiskHistory::Loss& loss : history_.losses) {
    if (loss.is_expired) continue;
    const bool is_same_disk = loss.state.disk_id == history_.disk_id;
    context_.problems.report_problem(
        is_same_disk ? kDiskRolledBack : kDiskReplaced,
        {.message = fmt::format(
             "the data directory {} is {} the disk that {} remembers; what only that disk held is missing, "
             "and named API tokens must be created again",
             directory, is_same_disk ? "an older copy of" : "an empty or another disk, not",
             context_.get_name(loss.witness)),
         .remedy = kRemedy});
    expiry_timer_.arm_after(kLossProblemLifetime);
  }
}

}  // namespace obt
