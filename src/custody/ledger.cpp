#include "custody/ledger.h"

namespace obt {
namespace {

// With the store's commit delay of 50 ms, this keeps the checkpoint interval below 100 ms.
constexpr Duration kCheckpointDelay = 30ms;

}  // namespace

bool is_pull_reply(const Manifest& manifest) {
  return manifest.direction == Direction::kPull && manifest.signer != manifest.orbital_node &&
         manifest.state != TransferState::kQueued;
}

Ledger::Ledger(NodeContext& context) : context_(context) {
  context_.store.visit_records(RecordTable::kCustody, [&](ByteView, ByteView value) {
    auto entry = decode_stored_value<CustodyEntry>(value);
    entry.activity_time = context_.loop.get_time();
    CustodyEntry* slot = ensure_entry(entry.id, entry.orbital_node, entry.direction);
    *slot = std::move(entry);
  });
  // A fragment can become durable before the first checkpoint of its entry.
  for (const PayloadDescriptor& descriptor : context_.store.list_payloads()) {
    CustodyEntry* entry = ensure_entry(descriptor.id, descriptor.orbital_node, descriptor.direction);
    if (entry != nullptr) entry->descriptor = descriptor;
  }
}

CustodyEntry* Ledger::find_entry(const TransferId& id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

CustodyEntry* Ledger::ensure_entry(const TransferId& id, NodeId orbital_node, Direction direction) {
  if (CustodyEntry* entry = find_entry(id)) {
    return entry->orbital_node == orbital_node && entry->direction == direction ? entry : nullptr;
  }
  CustodyEntry& entry = entries_[id] = {.id = id,
                                        .orbital_node = orbital_node,
                                        .direction = direction,
                                        .activity_time = context_.loop.get_time()};
  node_index_.emplace(orbital_node, id);
  schedule_notification(entry);
  return &entry;
}

std::vector<CustodyEntry*> Ledger::list_entries(NodeId orbital_node) {
  std::vector<CustodyEntry*> entries;
  for (auto key = node_index_.lower_bound({orbital_node, {}});
       key != node_index_.end() && key->first == orbital_node; ++key) {
    entries.push_back(find_entry(key->second));
  }
  return entries;
}

const IntervalSet& Ledger::get_held_ranges(const CustodyEntry& entry) const {
  return context_.store.get_durable_ranges(entry.id);
}

bool Ledger::has_whole_payload(const CustodyEntry& entry) const {
  return entry.descriptor && context_.store.has_whole_payload(*entry.descriptor);
}

bool Ledger::is_empty(const CustodyEntry& entry) const {
  return !entry.manifest && entry.receiving.empty() && get_held_ranges(entry).empty();
}

bool Ledger::merge_manifest(CustodyEntry& entry, const Manifest& manifest) {
  std::optional<Manifest>& known = is_pull_reply(manifest) ? entry.reply : entry.manifest;
  if (known && known->revision >= manifest.revision) return false;
  known = manifest;
  if (is_pull_reply(manifest)) entry.reply_key_generation = context_.keys.get_generation();
  if (const Content* content = entry.find_content()) {
    const PayloadDescriptor descriptor{entry.id, entry.orbital_node, entry.direction, content->payload_bytes,
                                       content->segment_bytes};
    // The signed manifest overrides a descriptor that came from a fragment.
    if (entry.descriptor && entry.descriptor != descriptor) release_payload(entry);
    entry.descriptor = descriptor;
  }
  entry.activity_time = context_.loop.get_time();
  mark_changed(entry);
  return true;
}

void Ledger::mark_changed(const CustodyEntry& entry) {
  unsaved_ids_.insert(entry.id);
  checkpoint_timer_.arm_after(kCheckpointDelay);
  schedule_notification(entry);
}

void Ledger::schedule_notification(const CustodyEntry& entry) {
  unnotified_ids_.insert(entry.id);
  notification_timer_.arm_after(0s);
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
    schedule_notification(*durable_entry);
  });
}

void Ledger::release_ranges(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause) {
  record_release(entry, ranges, cause);
  context_.store.release_ranges(entry.id, ranges);
}

void Ledger::record_release(CustodyEntry& entry, const IntervalSet& ranges, TraceEventType cause) {
  if (ranges.empty()) return;
  CustodyCounters& counters = context_.counters;
  (cause == TraceEventType::kEvicted ? counters.evicted_bytes : counters.corrupt_bytes) +=
      ranges.count_bytes();
  record_trace(cause, entry, kNoNode, ranges);
  entry.pinned -= ranges;
  entry.standby -= ranges;
  mark_changed(entry);
}

void Ledger::release_payload(CustodyEntry& entry) {
  record_trace(TraceEventType::kReleased, entry, kNoNode, get_held_ranges(entry));
  context_.store.remove_payload(entry.id);
  entry.pinned.clear();
  entry.standby.clear();
}

void Ledger::release_entry(CustodyEntry& entry) {
  const TransferId id = entry.id;
  release_observers.notify_observers(entry);
  release_payload(entry);
  context_.store.erase_record(RecordTable::kCustody, encode_value(id));
  node_index_.erase({entry.orbital_node, id});
  entries_.erase(id);
}

void Ledger::record_trace(TraceEventType type, const CustodyEntry& entry, NodeId peer,
                          const IntervalSet& ranges) const {
  if (context_.trace == nullptr || (ranges.empty() && type != TraceEventType::kReleased)) return;
  context_.trace->record_event({type, entry.id, entry.direction, peer, ranges});
}

void Ledger::write_checkpoint() {
  checkpoint_timer_.cancel();
  for (const TransferId& id : std::exchange(unsaved_ids_, {})) {
    const CustodyEntry* entry = find_entry(id);
    if (entry != nullptr)
      context_.store.put_record(RecordTable::kCustody, encode_value(id), encode_stored_value(*entry));
  }
}

void Ledger::notify_changes() {
  for (const TransferId& id : std::exchange(unnotified_ids_, {})) {
    if (CustodyEntry* entry = find_entry(id)) change_observers.notify_observers(*entry);
  }
}

}  // namespace obt
