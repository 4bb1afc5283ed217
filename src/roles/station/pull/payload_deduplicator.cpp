#include "roles/station/pull/payload_deduplicator.h"

#include "roles/station/pull/prefetch_horizon.h"

namespace obt {
namespace {

// After these, a pull fetches its ranges itself.
constexpr Duration kContentTimeout = 1s;
constexpr Duration kFetchStallTimeout = 2s;
constexpr Duration kWaitCheckInterval = 250ms;
constexpr Duration kReleaseStepInterval = 20ms;
constexpr std::uint64_t kReleaseWindowBytes = 8 * kMebibyte;

// The segments of `descriptor` that overlap `ranges` and are contained in held_ranges.
IntervalSet select_held_segments(const IntervalSet& ranges, const IntervalSet& held_ranges,
                                 const PayloadDescriptor& descriptor) {
  const auto expand_to_segments = [&](const IntervalSet& unaligned) {
    const std::uint64_t segment_bytes = descriptor.segment_bytes;
    IntervalSet segments;
    for (const Range& range : unaligned) {
      segments.add_range({range.begin / segment_bytes * segment_bytes,
                          std::min(round_up_to_multiple(range.end, segment_bytes), descriptor.size_bytes)});
    }
    return segments;
  };
  const IntervalSet segments = expand_to_segments(ranges & held_ranges);
  return segments - expand_to_segments(segments - held_ranges);
}

}  // namespace

PayloadDeduplicator::PayloadDeduplicator(NodeContext& context, Ledger& ledger, const StorageBudget& storage,
                                         BundleReceiver& receiver)
    : context_(context), ledger_(ledger), storage_(storage), receiver_(receiver) {
  ledger_.subscribe({EntryEvent::kManifestChanged, EntryEvent::kRangesStored},
                    [this](const CustodyEntry& entry) {
                      if (entry.direction != Direction::kPull || waiting_nodes_.empty()) return;
                      notify_waiting_node(entry.orbital_node);
                      for (const CustodyEntry* other : payloads_.list_matches(entry))
                        notify_waiting_node(other->orbital_node);
                    });
}

IntervalSet PayloadDeduplicator::select_fetched_ranges(NodeId orbital_node, const TransferId& id,
                                                       IntervalSet missing, std::uint64_t lead_class) {
  if (missing.empty()) return missing;
  const CustodyEntry* entry = ledger_.find_entry(id);
  const std::uint64_t missing_bytes = missing.count_bytes();
  if (entry == nullptr || entry->find_content() == nullptr) {
    if (should_await_content(orbital_node, id)) missing.clear();
  } else {
    missing -= copies_.get(id).incoming_ranges;
    IntervalSet expected_ranges;
    for (const CustodyEntry* other : payloads_.list_matches(*entry)) {
      missing -= copy_ranges(*other, *entry, missing);
      expected_ranges |= get_expected_ranges(*other, lead_class);
    }
    // Ranges that this pull has demanded may be in flight, and other pulls may be waiting for them.
    if (const Fetch* fetch = find_fetch(orbital_node, id)) expected_ranges -= fetch->ranges;
    missing -= expected_ranges;
  }
  if (missing.count_bytes() < missing_bytes) add_waiting_node(orbital_node);
  return missing;
}

void PayloadDeduplicator::record_demand(const Demand& demand) {
  std::map<TransferId, Fetch> fetches;
  for (const DemandItem& item : demand.items) {
    const Fetch* previous = find_fetch(demand.orbital_node, item.id);
    const bool is_new = previous == nullptr || (previous->ranges.empty() && !item.ranges.empty());
    fetches[item.id] = {item.ranges, item.rank, is_new ? context_.get_time() : previous->start_time};
  }
  fetches_[demand.orbital_node] = std::move(fetches);
}

const PayloadDeduplicator::Fetch* PayloadDeduplicator::find_fetch(NodeId orbital_node,
                                                                  const TransferId& id) const {
  const auto node = fetches_.find(orbital_node);
  return node != fetches_.end() && node->second.contains(id) ? &node->second.at(id) : nullptr;
}

// Waiting costs a round trip to the gateway, so a pull that cannot have a duplicate does not wait.
bool PayloadDeduplicator::should_await_content(NodeId orbital_node, const TransferId& id) const {
  if (fetches_.size() == fetches_.count(orbital_node)) return false;
  const CustodyEntry* entry = ledger_.find_entry(id);
  if (entry != nullptr && entry->manifest && names_.list_matches(*entry).empty()) return false;
  const Fetch* fetch = find_fetch(orbital_node, id);
  return fetch == nullptr ||
         (fetch->ranges.empty() && context_.get_time() - fetch->start_time < kContentTimeout);
}

// The ranges that `entry` will hold soon enough for a pull with lead_class.
IntervalSet PayloadDeduplicator::get_expected_ranges(const CustodyEntry& entry,
                                                     std::uint64_t lead_class) const {
  if (copies_.get(entry.id).is_unreadable) return {};
  const Fetch* fetch = find_fetch(entry.orbital_node, entry.id);
  if (fetch == nullptr || fetch->lead_class > std::max(lead_class + 1, kStarvedLeadClass) ||
      context_.get_time() - std::max(fetch->start_time, entry.activity_time) > kFetchStallTimeout)
    return entry.receiving;
  return entry.receiving | (fetch->ranges - ledger_.get_held_ranges(entry));
}

// Returns the ranges whose copy it has started.
IntervalSet PayloadDeduplicator::copy_ranges(const CustodyEntry& source, const CustodyEntry& target,
                                             const IntervalSet& ranges) {
  if (ranges.empty() || copies_.get(source.id).is_unreadable) return {};
  IntervalSet segments = select_held_segments(
      ranges, ledger_.get_held_ranges(source),
      std::ranges::max(*source.descriptor, *target.descriptor, {}, &PayloadDescriptor::segment_bytes));
  for (const Range& range : segments) {
    for (std::uint64_t offset = range.begin; offset < range.end; offset += kMaximumFragmentBytes)
      copy_fragment(source, target, {offset, std::min(offset + kMaximumFragmentBytes, range.end)});
  }
  return segments;
}

// The copy is verified and accounted for like a fragment from a gateway.
void PayloadDeduplicator::copy_fragment(const CustodyEntry& source, const CustodyEntry& target, Range range) {
  copies_.edit(target).incoming_ranges.add_range(range);
  context_.store.read_fragment(
      source.id, range,
      [this, range, source_id = source.id, descriptor = *target.descriptor,
       generation = target.payload_generation](std::optional<Fragment> fragment) {
        if (const CustodyEntry* read_entry = ledger_.find_entry(source_id);
            read_entry != nullptr && !fragment)
          copies_.edit(*read_entry).is_unreadable |=
              ledger_.get_held_ranges(*read_entry).contains_range(range);
        const CustodyEntry* entry = ledger_.find_entry(descriptor.id);
        if (entry == nullptr) return;
        copies_.edit(*entry).incoming_ranges.remove_range(range);
        if (!fragment || entry->payload_generation != generation) return;
        if (std::exchange(fragment->descriptor, descriptor).segment_bytes != descriptor.segment_bytes)
          fragment->inner_states.clear();
        receiver_.handle_fragment(context_.cluster.list_nodes(Role::kArchive).front(), *std::move(fragment));
      });
}

void PayloadDeduplicator::discard_copies(CustodyEntry& entry) {
  for (CustodyEntry* other : payloads_.list_matches(entry)) ledger_.reset_payload(*other);
  ledger_.reset_payload(entry);
}

void PayloadDeduplicator::release_pull(CustodyEntry& entry) {
  if (releases_.contains(entry.id)) return;
  IntervalSet uncopied_ranges = ledger_.get_held_ranges(entry);
  if (!continue_release(entry, uncopied_ranges)) return ledger_.release_entry(entry);
  releases_[entry.id] = std::move(uncopied_ranges);
  release_timer_.arm_after(kReleaseStepInterval);
}

// Returns whether the entry's payload is still needed.
bool PayloadDeduplicator::continue_release(const CustodyEntry& entry, IntervalSet& uncopied_ranges) {
  const CustodyEntry* target = nullptr;
  IntervalSet incoming_ranges;
  for (const CustodyEntry* other : payloads_.list_matches(entry)) {
    if (other->is_closed() || releases_.contains(other->id)) continue;
    target = other;
    incoming_ranges |= copies_.get(other->id).incoming_ranges;
    uncopied_ranges -= ledger_.get_held_ranges(*other) | other->receiving | incoming_ranges;
  }
  if (target == nullptr) return false;
  const IntervalSet ranges = uncopied_ranges.get_prefix(round_up_to_segments(
      subtract_saturating(kReleaseWindowBytes, (incoming_ranges | target->receiving).count_bytes())));
  // Like prefetching, this evicts nothing and leaves half of the free storage to others.
  if (ranges.count_bytes() > storage_.get_free_bytes() / 2) return false;
  incoming_ranges |= copy_ranges(entry, *target, ranges);
  uncopied_ranges -= ranges;
  return !uncopied_ranges.empty() || !incoming_ranges.empty();
}

void PayloadDeduplicator::continue_releases() {
  for (auto release = releases_.begin(); release != releases_.end();) {
    CustodyEntry* entry = ledger_.find_entry(release->first);
    if (entry != nullptr && continue_release(*entry, release->second)) {
      ++release;
      continue;
    }
    release = releases_.erase(release);
    if (entry != nullptr) ledger_.release_entry(*entry);
  }
  if (!releases_.empty()) release_timer_.arm_after(kReleaseStepInterval);
}

void PayloadDeduplicator::add_waiting_node(NodeId orbital_node) {
  waiting_nodes_.insert(orbital_node);
  wait_timer_.arm_after(kWaitCheckInterval);
}

void PayloadDeduplicator::notify_waiting_node(NodeId orbital_node) {
  if (waiting_nodes_.erase(orbital_node) > 0) update_observers.notify_observers(orbital_node);
}

}  // namespace obt
