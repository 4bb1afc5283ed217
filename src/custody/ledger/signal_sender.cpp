#include "custody/ledger/signal_sender.h"

#include "custody/ledger/custody_policy.h"
#include "custody/ledger/storage_budget.h"

namespace obt {
namespace {

constexpr Duration kMinimumSignalInterval = 30ms;
constexpr Duration kMaximumSignalInterval = 250ms;
constexpr std::uint64_t kLinkBytesPerSignalByte = 1600;  // Signals take 0.06% of the link.
constexpr std::uint64_t kLinkBytesPerBacklogByte = 2;    // A backlog of signals may take half of it.
constexpr std::size_t kMaximumPendingQueries = 32;

// Names `holder` for the last holding of `signal`. Holdings with equal second copies share one item.
void add_second_holder(CustodySignal& signal, NodeId holder, const IntervalSet& excluded_segments) {
  auto copy = std::ranges::find_if(signal.second_copies, [&](const SecondCopy& other) {
    return other.holder == holder && other.excluded_segments == excluded_segments;
  });
  if (copy == signal.second_copies.end())
    copy = signal.second_copies.insert(copy, {{}, holder, excluded_segments});
  copy->holding_indices.add_range({signal.holdings.size() - 1, signal.holdings.size()});
}

}  // namespace

SignalSender::SignalSender(NodeContext& context, LinkLayer& link, PeerTable& peers, MessageRouter& router,
                           Ledger& ledger)
    : context_(context), link_(link), peers_(peers), router_(router), ledger_(ledger) {
  router_.add_handler<CustodyQuery>(std::bind_front(&SignalSender::handle_query, this));
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState) {
    if (const auto pending = pending_signals_.find(peer); pending != pending_signals_.end())
      pending->second.ids.clear();
    send_status(peer);
  });
  peers_.publishing_observers.add_observer([this] { broadcast_status(); });
}

void SignalSender::schedule_signal(NodeId peer, const TransferId& id) {
  if (!peers_.is_open(peer)) return;
  PendingSignal& pending = pending_signals_[peer];
  if (pending.ids.insert(id).second) schedule_flush(peer, pending);
}

void SignalSender::schedule_flush(NodeId peer, const PendingSignal& pending) {
  if (pending.ids.empty() || pending.is_committing) return;
  flush_queue_.insert({pending.earliest_time, peer});
  flush_timer_.arm_at(std::max(pending.earliest_time, context_.loop.get_time()));
}

void SignalSender::prepare_signal(NodeId recipient, std::span<const TransferId> ids,
                                  std::function<void(CustodySignal&)> callback) {
  CustodySignal signal{.version = ++version_};
  for (const TransferId& id : ids) add_holding(recipient, id, signal);
  ledger_.commit_changes(
      [this, recipient, signal = std::move(signal), callback = std::move(callback)]() mutable {
        for (const Holding& holding : signal.holdings) {
          if (holding.is_released) released_holding_observers.notify_observers(recipient, holding.id);
        }
        signal.credit_units = compute_credit_units(recipient);
        context_.policy->complete_signal(recipient, signal);
        callback(signal);
      });
}

void SignalSender::send_status(NodeId peer, std::uint64_t processed_work_count) {
  if (!peers_.is_open(peer)) return;
  PeerStatus status{.credit_units = compute_credit_units(peer), .plan_version = context_.plan->get_version()};
  status.processed_work_count = processed_work_count;
  status.cannot_publish = !peers_.can_publish(context_.self);
  status.handover_delay = peers_.get_handover_delay(context_.self);
  status.has_failed_disk = peers_.has_failed_disk(context_.self);
  status.uses_plan_requests = true;
  if (!context_.is_orbital(context_.self)) status.fleet_version = context_.fleet_version;
  context_.policy->complete_status(peer, status);
  router_.send_message(peer, status, std::min(kPiggybackDelay, peers_.get_state_age(peer)));
}

void SignalSender::broadcast_status() {
  for (const NodeId peer : peers_.get_open_peers()) send_status(peer);
}

void SignalSender::add_holding(NodeId recipient, const TransferId& id, CustodySignal& signal) {
  const CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr)
    return signal.holdings.push_back(context_.policy->describe_holding_without_entry(recipient, id));
  const IntervalSet& durable_ranges = context_.store.get_durable_ranges(entry->id);  // No external payload.
  Claim claim{.manifest_revision = entry->get_manifest_revision(), .ranges = durable_ranges};
  context_.policy->complete_claim(*entry, recipient, claim);
  Holding& holding =
      signal.holdings.emplace_back(Holding{.id = id, .manifest_revision = claim.manifest_revision});
  if (!entry->descriptor) return;
  ledger_.record_trace(TraceEventType::kSignalled, *entry, recipient, durable_ranges);
  holding.segments = convert_to_segments(claim.ranges, *entry->descriptor);
  if (entry->payload_tag != 0 && !holding.segments.empty())
    signal.payload_tags[signal.holdings.size() - 1] = entry->payload_tag;
  holding.replicated_segments = convert_to_segments(claim.replicated, *entry->descriptor);
  holding.standby_segments = convert_to_segments(claim.standby, *entry->descriptor);
  holding.evicted_segments = convert_to_segments(claim.evicted, *entry->descriptor);
  for (const auto& [holder, ranges] : claim.second_copies)
    add_second_holder(signal, holder, convert_to_segments(claim.replicated - ranges, *entry->descriptor));
}

std::uint64_t SignalSender::compute_credit_units(NodeId peer) const {
  // Bounds the memory for fragments when the disk is slower than the links.
  const std::uint64_t memory_bytes =
      subtract_saturating(link_.get_receive_window_bytes(), context_.store.get_pending_bytes());
  return std::min(memory_bytes, context_.policy->get_credit_bytes(peer)) / kLoadUnitBytes;
}

std::map<NodeId, Duration> SignalSender::measure_silences(std::span<const NodeId> nodes) const {
  std::map<NodeId, Duration> silences;
  for (const NodeId node : nodes) {
    if (peers_.can_signal(node)) continue;
    const NodeConfig* config = context_.cluster.find_node(node);
    const bool is_decommissioned =
        config == nullptr || config->is_removed || context_.policy->is_decommissioned(node);
    silences[node] = is_decommissioned ? Duration::max() : peers_.get_observed_silence(node);
  }
  return silences;
}

void SignalSender::flush_signals() {
  const MonotonicTime now = context_.loop.get_time();
  while (!flush_queue_.empty()) {
    const auto [earliest_time, peer] = *flush_queue_.begin();
    if (earliest_time > now) return flush_timer_.arm_at(earliest_time);
    flush_queue_.erase(flush_queue_.begin());
    if (PendingSignal& pending = pending_signals_.at(peer); !pending.ids.empty())
      send_pending_signal(peer, pending);
  }
}

void SignalSender::send_pending_signal(NodeId peer, PendingSignal& pending) {
  std::vector<TransferId> ids;
  while (!pending.ids.empty() && ids.size() < kMaximumIdsPerMessage) {
    ids.push_back(pending.ids.extract(pending.ids.begin()).value());
  }
  const bool is_truncated = !pending.ids.empty();
  pending.is_committing = true;
  pending.earliest_time = context_.loop.get_time();
  prepare_signal(peer, ids, [this, peer, is_truncated, &pending](const CustodySignal& signal) {
    const bool is_space_link = context_.is_orbital(peer) || context_.is_orbital(context_.self);
    if (peers_.is_open(peer)) router_.send_message(peer, signal, is_space_link ? kPiggybackDelay : 0s);
    const std::optional<Duration> interval = compute_transmission_time(
        encode_tagged(signal).size() * (is_truncated ? kLinkBytesPerBacklogByte : kLinkBytesPerSignalByte),
        link_.get_status(peer).send_rate);
    pending.earliest_time += is_truncated
                                 ? interval.value_or(kMaximumSignalInterval)
                                 : std::clamp(is_space_link ? interval.value_or(kMaximumSignalInterval) : 0s,
                                              kMinimumSignalInterval, kMaximumSignalInterval);
    pending.is_committing = false;
    schedule_flush(peer, pending);
  });
}

void SignalSender::handle_query(const MessageOrigin& origin, const CustodyQuery& query) {
  const NodeId peer = origin.node;
  if (std::max(query.ids.size(), query.custodians.size()) > kMaximumIdsPerMessage ||
      pending_query_counts_[peer] == kMaximumPendingQueries)
    return;
  ++pending_query_counts_[peer];
  context_.listener->handle_custody_query(peer, query);
  // The first commit drains pending writes, so that the reply covers every fragment that preceded the query.
  ledger_.commit_changes([this, peer, query] {
    context_.policy->prepare_reply(query.ids, [this, peer, query] { send_reply(peer, query); });
  });
}

void SignalSender::send_reply(NodeId peer, const CustodyQuery& query) {
  prepare_signal(peer, query.ids,
                 [this, peer, nonce = query.nonce, custodians = query.custodians](CustodySignal& signal) {
                   --pending_query_counts_[peer];
                   signal.query_nonce = nonce;
                   signal.silent_nodes = measure_silences(custodians);
                   router_.send_message(peer, signal);
                 });
}

}  // namespace obt
