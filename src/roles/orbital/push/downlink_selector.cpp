#include "roles/orbital/push/downlink_selector.h"

#include <ranges>

#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

// How long an otherwise idle link waits for the merged signals before it resends ranges from a cutoff.
constexpr Duration kMergeTimeout = 250ms;
constexpr Duration kBlindManifestInterval = 500ms;
constexpr std::size_t kMaximumRepeatedManifests = 16;
constexpr std::size_t kExaminedPushCount = 64;

// A station may have another payload of such a pull, from a reply or a prefetch, until it has the request.
bool has_payload_choice(const Manifest& request) {
  const std::optional<Content>& content = request.content;
  return content && !is_final(request.outcome.state) &&
         (request.pull.offered_base || !content->alternatives.empty() || !content->get_origin().empty());
}

}  // namespace

DownlinkSelector::DownlinkSelector(NodeContext& context, PeerTable& peers, MessageRouter& router,
                                   Ledger& ledger, FlowTable& flows, TransferSchedule& schedule,
                                   StationBypass& bypass)
    : loop_(context.loop),
      obstacles_(context.link_obstacles),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      flows_(flows),
      schedule_(schedule),
      bypass_(bypass) {
  flows_.sent_observers.add_observer([this](const CustodyEntry& entry, Range range) {
    if (unsent_ranges_.contains(entry.id)) unsent_ranges_.edit(entry).remove_range(range);
    if (!is_sending_blind() || blind_ids_.size() == kMaximumRepeatedManifests) return;
    blind_ids_.insert(entry.id);
    manifest_timer_.arm_after(kBlindManifestInterval);
  });
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == Direction::kPush && entry.manifest)
      pushes_by_digest_.emplace(entry.manifest->content->sha256, id);
  }
  schedule_.rank_observers.add_observer(std::bind_front(&DownlinkSelector::offer_entry, this));
  schedule_.withholding_observers.add_observer([this] { offer_all_entries(); });
  bypass.change_observers.add_observer([this] { offer_all_entries(); });
  context.link_obstacles.change_observers.add_observer([this] { offer_all_entries(); });
  context.link_obstacles.grant_observers.add_observer([this] { handle_grant_change(); });
  schedule_.order_observers.add_observer([this] {
    for (const NodeId station : list_stations()) flows_.get_flow(station).update_ranks();
  });
}

void DownlinkSelector::add_new_push(const CustodyEntry& entry) {
  unsent_ranges_.edit(entry) = entry.get_payload_range();
  pushes_by_digest_.emplace(entry.manifest->content->sha256, entry.id);
}

// The archive completes a failed push from another push of the same file to its stream.
bool DownlinkSelector::may_archive_have_file(const CustodyEntry& entry) const {
  if (!has_unsent_ranges(entry.id)) return true;
  return !entry.peers.empty() &&
         std::ranges::any_of(list_equal_pushes(entry),
                             [this](const CustodyEntry* other) { return !has_unsent_ranges(other->id); });
}

std::vector<const CustodyEntry*> DownlinkSelector::list_equal_pushes(const CustodyEntry& entry) const {
  const Sha256Digest& sha256 = entry.manifest->content->sha256;
  std::vector<const CustodyEntry*> pushes;
  for (auto key = pushes_by_digest_.lower_bound({sha256, {}});
       key != pushes_by_digest_.end() && key->first == sha256; ++key) {
    const CustodyEntry* other = ledger_.find_entry(key->second);
    if (other != &entry && other->manifest->stream == entry.manifest->stream) pushes.push_back(other);
  }
  return pushes;
}

// A visible push follows the outcomes of those that it has completed. An abandoned one need not.
void DownlinkSelector::handle_release(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush || !entry.manifest) return;
  if (entry.manifest->outcome.state == TransferState::kAbandoned && !has_unsent_ranges(entry.id)) {
    for (const CustodyEntry* other : list_equal_pushes(entry)) {
      if (!other->peers.empty()) unsent_ranges_.erase(other->id);
    }
  }
  pushes_by_digest_.erase({entry.manifest->content->sha256, entry.id});
}

std::vector<NodeId> DownlinkSelector::list_stations() const {
  std::vector<NodeId> stations;
  std::ranges::merge(peers_.get_open_peers(), peers_.get_blind_peers(), std::back_inserter(stations));
  return stations;
}

// Sending blind puts ranges in doubt, so it must not compete with a contact that is known to work.
bool DownlinkSelector::is_usable(NodeId station) const {
  // An inhibited link would discard the ranges, which would count as sent.
  if (obstacles_.is_inhibited() || obstacles_.is_awaiting_gateway()) return false;
  return !schedule_.is_withheld(station) && !bypass_.is_avoided(station) &&
         (peers_.is_open(station) || is_sending_blind());
}

bool DownlinkSelector::is_sending_blind() const {
  return std::ranges::none_of(peers_.get_open_peers(),
                              [this](NodeId peer) { return obstacles_.get_pass_grant(peer).has_downlink; });
}

// The end of a file is still sent if it has been read ahead. That fills the link until the next source's data
// arrives.
bool DownlinkSelector::may_start_ranges(NodeId station) const {
  return is_usable(station) && obstacles_.get_pass_grant(station).has_downlink;
}

WaitingPushes DownlinkSelector::list_waiting_pushes() const {
  const std::vector<TransferId> ids = schedule_.list_next_pushes(kExaminedPushCount);
  WaitingPushes pushes;
  for (const TransferId& id : ids) {
    const CustodyEntry& entry = *ledger_.find_entry(id);
    IntervalSet ranges = ledger_.get_held_ranges(entry);
    for (const auto& [peer, progress] : entry.peers) {
      ranges -= progress.claim.ranges | progress.in_flight;
      if (peers_.is_open(peer)) ranges -= progress.unconfirmed;
    }
    const auto is_paused = [&](NodeId station) { return peers_.is_push_paused(station, entry.manifest); };
    if (!peers_.get_open_peers().empty() && std::ranges::all_of(peers_.get_open_peers(), is_paused))
      ranges.clear();
    // The last one stands for those that are not examined.
    if (!ranges.empty() || (ids.size() == kExaminedPushCount && id == ids.back()))
      pushes.entries.push_back(&entry);
    pushes.size_bytes += ranges.count_bytes();
  }
  if (ids.size() == kExaminedPushCount) pushes.size_bytes = schedule_.get_backlog_bytes(Direction::kPush);
  return pushes;
}

// A push that loses its grant in mid-file yields at once, and what was read ahead may go to another station.
void DownlinkSelector::handle_grant_change() {
  const std::vector<const CustodyEntry*> pushes = list_waiting_pushes().entries;
  const std::vector<NodeId> stations = list_stations();
  const bool has_grant =
      std::ranges::any_of(stations, std::bind_front(&DownlinkSelector::may_start_ranges, this));
  for (const NodeId station : stations) {
    if (!may_start_ranges(station) &&
        (has_grant || (!pushes.empty() && !pushes.front()->get_progress(station).in_flight.empty())))
      flows_.get_flow(station).discard_read_ahead();
  }
  offer_all_entries();
}

bool DownlinkSelector::may_send_payload(const CustodyEntry& entry, NodeId station) const {
  return entry.direction == Direction::kPush && may_start_ranges(station) &&
         !peers_.is_push_paused(station, entry.manifest);
}

void DownlinkSelector::offer_entry(const CustodyEntry& entry) {
  for (const NodeId station : list_stations()) flows_.get_flow(station).offer_entry(entry);
}

void DownlinkSelector::offer_all_entries() {
  const std::vector<NodeId> stations = list_stations();
  if (stations.empty()) return;
  for (const NodeId station : stations) {
    if (!is_usable(station)) flows_.get_flow(station).discard_read_ahead();
    const Duration age = peers_.get_state_age(station);
    if (peers_.is_open(station) && age < kMergeTimeout) offer_timer_.arm_after(kMergeTimeout - age);
  }
  // The scan of a long queue takes seconds, and is not in send order.
  for (const TransferId& id : schedule_.list_next_pushes(LedgerScan::kBatchEntryCount))
    offer_entry(*ledger_.find_entry(id));
  offer_scan_.start();
}

// Without an uplink no loss is reported, and the ground cannot use a push's data without its manifest.
void DownlinkSelector::repeat_blind_manifests() {
  for (const TransferId& id : std::exchange(blind_ids_, {})) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr || !is_sending_blind()) continue;
    for (const NodeId station : peers_.get_blind_peers()) entry->peers[station].sent_manifest_revision = 0;
    offer_entry(*entry);
  }
}

// Every station that gets data also gets the manifest, so that the data outlives this node and any one
// station.
const Manifest* DownlinkSelector::select_manifest(const CustodyEntry& entry, NodeId station) const {
  const auto has_manifest = [&](const PeerProgress& progress) {
    return progress.claim.manifest_revision >= entry.get_manifest_revision();
  };
  const PeerProgress& progress = entry.get_progress(station);
  const bool is_required = progress.in_flight.empty() && progress.claim.ranges.empty() &&
                                   !progress.is_manifest_required && !has_payload_choice(*entry.manifest)
                               ? std::ranges::none_of(entry.peers | std::views::values, has_manifest)
                               : !has_manifest(progress);
  return is_required ? &*entry.manifest : nullptr;
}

IntervalSet DownlinkSelector::select_ranges(const CustodyEntry& entry, NodeId station) const {
  if (!may_send_payload(entry, station)) return {};
  IntervalSet ranges = ledger_.get_held_ranges(entry) - entry.get_progress(station).claim.provisional;
  for (const auto& [peer, progress] : entry.peers) {
    ranges -= progress.claim.ranges | progress.in_flight | progress.unconfirmed;
  }
  return ranges;
}

IntervalSet DownlinkSelector::select_fallback_ranges(const CustodyEntry& entry, NodeId station) const {
  if (!may_send_payload(entry, station)) return {};
  const bool is_merge_overdue = peers_.is_open(station) && peers_.get_state_age(station) >= kMergeTimeout;
  IntervalSet blind;
  IntervalSet cut_off;
  IntervalSet lagging;
  IntervalSet eligible = ledger_.get_held_ranges(entry) - entry.get_progress(station).sent_in_blind_window;
  for (const auto& [peer, progress] : entry.peers) {
    // A station in contact answers an audit within one round trip.
    IntervalSet resendable;
    if (!peers_.is_open(peer))
      resendable = is_merge_overdue ? progress.blind | progress.cut_off : progress.blind;
    blind |= progress.blind;
    cut_off |= progress.cut_off;
    if (!progress.in_flight.empty() && flows_.get_flow(peer).is_outpaced_by(flows_.get_flow(station))) {
      lagging |= progress.in_flight;
    } else {
      eligible -= progress.in_flight;
    }
    eligible -= progress.claim.ranges | (progress.unconfirmed - resendable);
  }
  // Most blind ranges found no link, whereas half of those at a cutoff arrived.
  const IntervalSet probably_missing = ((blind - cut_off) | lagging) & eligible;
  return probably_missing.empty() ? cut_off & eligible : probably_missing;
}

// Covers a manifest that is stranded at a station which reaches no gateway, or has released the transfer.
void DownlinkSelector::resend_missing_manifests(NodeId gateway, const CustodySignal& gateway_reply) {
  ManifestList list;
  std::size_t size_bytes = 0;
  for (const Holding& holding : gateway_reply.holdings) {
    if (size_bytes >= kMaximumControlMessageBytes / 4) break;  // The next audit finds the rest.
    CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry != nullptr && !entry->is_tentative &&
        holding.manifest_revision < entry->get_manifest_revision() &&
        select_manifest(*entry, kNoNode) == nullptr) {
      size_bytes += encode_tagged(list.manifests.emplace_back(*entry->manifest)).size();
    }
  }
  if (!list.manifests.empty()) router_.send_message(gateway, list);
}

}  // namespace obt
