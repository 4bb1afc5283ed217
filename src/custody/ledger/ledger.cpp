#include "custody/ledger/ledger.h"

#include <ranges>

#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

// With the store's commit delay of 50 ms, this keeps the checkpoint interval below 100 ms.
constexpr Duration kCheckpointDelay = 30ms;

}  // namespace

bool is_pull_reply(const Manifest& manifest) {
  return manifest.direction == Direction::kPull && manifest.signer != manifest.orbital_node &&
         manifest.outcome.state != TransferState::kQueued;
}

Ledger::Ledger(NodeContext& context) : context_(context) {
  context_.store.visit_records(RecordTable::kCustody, [&](ByteView, ByteView value) {
    CustodyEntry entry = decode_entry_record(value);
    entry.activity_time = context_.loop.get_time();
    CustodyEntry* slot = ensure_entry(entry.id, entry.orbital_node, entry.direction);
    *slot = std::move(entry);
  });
  // A fragment can become durable before the first checkpoint of its entry.
  for (const PayloadDescriptor& descriptor : context_.store.list_payloads()) {
    CustodyEntry* entry = ensure_entry(descriptor.id, descriptor.orbital_node, descriptor.direction);
    if (entry == nullptr) continue;
    entry->descriptor = descriptor;
    // The source of a push stores its plaintext.
    if (entry->direction == Direction::kPush && entry->orbital_node == context_.self)
      entry->descriptor->is_encrypted = entry->find_encryption() != nullptr;
  }
  for (const auto& [id, entry] : entries_) raise_events(entry, kAllEntryEvents);
}

CustodyEntry* Ledger::find_entry(const TransferId& id) {
  const auto entry = entry_index_.find(id);
  return entry == entry_index_.end() ? nullptr : entry->second;
}

CustodyEntry* Ledger::ensure_entry(const TransferId& id, NodeId orbital_node, Direction direction) {
  if (CustodyEntry* entry = find_entry(id)) {
    return entry->orbital_node == orbital_node && entry->direction == direction ? entry : nullptr;
  }
  CustodyEntry& entry = entries_[id] = {.id = id,
                                        .orbital_node = orbital_node,
                                        .direction = direction,
                                        .activity_time = context_.loop.get_time(),
                                        .payload_generation = ++last_payload_generation_};
  entry_index_.emplace(id, &entry);
  node_entries_[orbital_node].emplace(id, &entry);
  raise_event(entry, EntryEvent::kCreated);
  return &entry;
}

std::vector<CustodyEntry*> Ledger::list_entries(NodeId orbital_node) {
  const auto node = node_entries_.find(orbital_node);
  if (node == node_entries_.end()) return {};
  const auto entries = node->second | std::views::values;
  return {entries.begin(), entries.end()};
}

CustodyEntry* Ledger::find_next_entry(NodeId orbital_node, const std::optional<TransferId>& after_id) {
  const auto node = node_entries_.find(orbital_node);
  if (node == node_entries_.end()) return nullptr;
  const auto next = after_id ? node->second.upper_bound(*after_id) : node->second.begin();
  return next == node->second.end() ? nullptr : next->second;
}

std::vector<NodeId> Ledger::list_orbital_nodes() const {
  const auto nodes = node_entries_ | std::views::keys;
  return {nodes.begin(), nodes.end()};
}

std::size_t Ledger::count_entries(NodeId orbital_node) const {
  const auto node = node_entries_.find(orbital_node);
  return node == node_entries_.end() ? 0 : node->second.size();
}

const IntervalSet& Ledger::get_held_ranges(const CustodyEntry& entry) const {
  return has_external_payload(entry) ? external_ranges_.at(entry.id)
                                     : context_.store.get_durable_ranges(entry.id);
}

bool Ledger::has_whole_payload(const CustodyEntry& entry) const {
  return entry.descriptor && context_.store.has_whole_payload(*entry.descriptor);
}

bool Ledger::is_empty(const CustodyEntry& entry) const {
  return !entry.manifest && entry.receiving.empty() && get_held_ranges(entry).empty();
}

bool Ledger::merge_manifest(CustodyEntry& entry, const Manifest& manifest) {
  OBT_CHECK(manifest.id == entry.id && !is_pull_reply(manifest));
  if (entry.manifest && entry.manifest->revision >= manifest.revision) return false;
  entry.manifest = manifest;
  record_trace(TraceEventType::kManifestStored, entry, kNoNode, {});
  update_descriptor(entry);
  return true;
}

void Ledger::announce_content(CustodyEntry& entry, const std::optional<Content>& content,
                              const std::optional<PayloadEncryption>& encryption) {
  entry.announced_content = content;
  entry.announced_encryption = content ? encryption : std::nullopt;
  update_descriptor(entry);
}

void Ledger::update_descriptor(CustodyEntry& entry) {
  if (const Content* content = entry.find_content()) {
    const PayloadEncryption* encryption = entry.find_encryption();
    const PayloadDescriptor descriptor{entry.id,
                                       entry.orbital_node,
                                       entry.direction,
                                       content->payload_bytes,
                                       content->segment_bytes,
                                       encryption != nullptr};
    const PayloadTag tag =
        entry.direction == Direction::kPull ? compute_payload_tag(*content, encryption) : 0;
    // The signed manifest overrides a descriptor that came from a fragment.
    if (entry.descriptor && (entry.descriptor != descriptor || !are_tags_compatible(entry.payload_tag, tag)))
      entry.direction == Direction::kPull ? reset_payload(entry) : release_payload(entry);
    entry.payload_tag = tag;
    entry.descriptor = descriptor;
  }
  entry.activity_time = context_.loop.get_time();
  save_entry(entry);
  raise_event(entry, EntryEvent::kManifestChanged);
}

void Ledger::save_entry(const CustodyEntry& entry) {
  unsaved_ids_.insert(entry.id);
  checkpoint_timer_.arm_after(kCheckpointDelay);
}

void Ledger::commit_changes(std::function<void()> callback) {
  write_checkpoint();
  context_.store.request_commit(std::move(callback));
}

void Ledger::commit_manifest(CustodyEntry& entry) {
  entry.is_tentative = true;
  commit_changes([this, id = entry.id] {
    CustodyEntry* durable_entry = find_entry(id);
    if (durable_entry == nullptr) return;
    durable_entry->is_tentative = false;
    raise_event(*durable_entry, EntryEvent::kManifestChanged);
  });
}

void Ledger::add_external_payload(const CustodyEntry& entry) {
  external_ranges_[entry.id] = entry.get_payload_range();
  raise_event(entry, EntryEvent::kRangesStored);
}

void Ledger::release_ranges(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause) {
  entry.freed |= ranges;
  record_release(entry, ranges, cause);
  context_.store.release_ranges(entry.id, ranges);
}

void Ledger::record_release(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause) {
  if (ranges.empty()) return;
  if (cause == TraceEventType::kEvicted) {
    context_.counters.evicted_bytes += ranges.count_bytes();
  } else {
    context_.policy->confirm_corruption(
        entry, [this, size_bytes = ranges.count_bytes()] { context_.counters.corrupt_bytes += size_bytes; });
  }
  record_trace(cause, entry, kNoNode, ranges);
  drop_observers.notify_observers(entry, ranges, cause);
  save_entry(entry);
  raise_event(entry, EntryEvent::kRangesDropped);
}

void Ledger::release_payload(CustodyEntry& entry) {
  entry.freed |= get_held_ranges(entry);
  record_trace(TraceEventType::kReleased, entry, kNoNode, get_held_ranges(entry));
  drop_observers.notify_observers(entry, entry.get_payload_range(), TraceEventType::kReleased);
  context_.store.remove_payload(entry.id);
  external_ranges_.erase(entry.id);
  raise_event(entry, EntryEvent::kRangesDropped);
}

void Ledger::reset_payload(CustodyEntry& entry) {
  release_payload(entry);
  entry.payload_generation = ++last_payload_generation_;
  for (auto& [peer, progress] : entry.peers) {
    progress.resolve_ranges(IntervalSet(progress.unconfirmed));
    for (IntervalSet* ranges : {&progress.claim.ranges, &progress.implied, &progress.in_flight})
      ranges->clear();
  }
  save_entry(entry);
}

void Ledger::release_entry(CustodyEntry& entry) {
  const TransferId id = entry.id;
  release_observers.notify_observers(entry);
  context_.listener->handle_entry_release(entry);
  release_payload(entry);
  erase_observers.notify_observers(entry);
  context_.store.erase_record(RecordTable::kCustody, encode_value(id));
  const auto node = node_entries_.find(entry.orbital_node);
  node->second.erase(id);
  if (node->second.empty()) node_entries_.erase(node);
  if (delivered_entry_ == &entry) delivered_entry_ = nullptr;
  pending_events_.erase(id);
  entry_index_.erase(id);
  entries_.erase(id);
}

void Ledger::record_trace(TraceEventType type, const CustodyEntry& entry, NodeId peer,
                          const IntervalSet& ranges) const {
  const bool needs_ranges = type != TraceEventType::kReleased && type != TraceEventType::kManifestStored;
  if (context_.trace == nullptr || (needs_ranges && ranges.empty())) return;
  context_.trace->record_event({type, entry.id, entry.direction, peer, ranges});
}

void Ledger::write_checkpoint() {
  checkpoint_timer_.cancel();
  for (const TransferId& id : std::exchange(unsaved_ids_, {})) {
    CustodyEntry* entry = find_entry(id);
    if (entry == nullptr) continue;
    checkpoint_observers.notify_observers(*entry);
    context_.store.put_record(RecordTable::kCustody, encode_value(id), encode_stored_value(*entry));
    entry->sections.clear();
  }
}

void Ledger::subscribe(EntryEvents events, EntryHandler handler) {
  subscriptions_.push_back({events, std::move(handler)});
}

void Ledger::raise_events(const CustodyEntry& entry, EntryEvents events) {
  EntryEvents& pending = pending_events_[entry.id];
  pending = pending | events;
  event_timer_.arm_after(0s);
}

void Ledger::call_after_events(std::function<void()> callback) {
  after_event_callbacks_.push_back(std::move(callback));
  event_timer_.arm_after(0s);
}

void Ledger::deliver_events() {
  const auto callbacks = std::exchange(after_event_callbacks_, {});
  for (const auto& [id, events] : std::exchange(pending_events_, {})) {
    delivered_entry_ = find_entry(id);
    for (const Subscription& subscription : subscriptions_) {
      if (delivered_entry_ != nullptr && subscription.events.intersects(events))
        subscription.handler(*delivered_entry_);
    }
    if (delivered_entry_ != nullptr) context_.listener->handle_entry_events(*delivered_entry_, events);
  }
  for (const auto& callback : callbacks) callback();
}

}  // namespace obt
