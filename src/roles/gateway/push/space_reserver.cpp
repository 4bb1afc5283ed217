#include "roles/gateway/push/space_reserver.h"

#include "archive/object_store/object_store.h"
#include "archive/publication/gateway_store.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr Duration kPausedUpdateInterval = 50ms;
constexpr Duration kIdleUpdateInterval = 1s;
constexpr std::size_t kMaximumPauseCount = 256;         // In a PeerStatus. Other streams only get rejections.
constexpr std::size_t kMaximumResumedPushCount = 1024;  // Of one queue, in one update.
// The first fragments of a push can overtake the verification of its manifest, which has the file's size.
constexpr std::uint64_t kAssumedFileBytes = 512 * kMebibyte;

std::uint64_t estimate_required_bytes(const CustodyStore& store, const Manifest& push) {
  return push.content->payload_bytes +
         estimate_staging_bytes(*push.content, /*can_link=*/is_disk_shared(store) && !push.encryption);
}

}  // namespace

void SpaceReserver::Space::add_space(const Space& other) {
  required_bytes += other.required_bytes;
  unwritten_bytes += other.unwritten_bytes;
}

void SpaceReserver::Space::subtract_space(const Space& other) {
  required_bytes -= other.required_bytes;
  unwritten_bytes -= other.unwritten_bytes;
}

const TransferId& SpaceReserver::Queue::get_any_id() const {
  return (reserved_pushes.empty() ? unreserved_pushes : reserved_pushes).rbegin()->first.second;
}

SpaceReserver::SpaceReserver(const NodeContext& context, FileSystem& file_system, const ObjectStore& store,
                             Ledger& ledger, const Publisher& publisher, Callbacks callbacks)
    : context_(context),
      file_system_(file_system),
      store_(store),
      ledger_(ledger),
      publisher_(publisher),
      callbacks_(std::move(callbacks)) {}

SpaceReserver::QueueKey SpaceReserver::get_queue_key(const Manifest& manifest) {
  return {manifest.orbital_node, manifest.stream, manifest.order.position.chain};
}

SpaceReserver::PushKey SpaceReserver::get_push_key(const Manifest& manifest) {
  return {manifest.order.position.index, manifest.id};
}

bool SpaceReserver::admit_fragment(const PayloadDescriptor& descriptor) {
  if (store_.is_remote() || !would_use_store_disk(context_.store, descriptor) || is_reserved(descriptor.id))
    return true;
  Budget budget = measure_budget();
  const CustodyEntry* entry = ledger_.find_entry(descriptor.id);
  const auto item = entry && entry->manifest ? queues_.find(get_queue_key(*entry->manifest)) : queues_.end();
  if (item == queues_.end()) {
    return reserved_space_.unwritten_bytes + 2 * (descriptor.size_bytes + kAssumedFileBytes) <=
           budget.free_bytes;
  }
  Queue& queue = item->second;
  const auto end = queue.unreserved_pushes.upper_bound(get_push_key(*entry->manifest));
  if (find_first_unfit_push(queue, end, budget) != end) {
    if (!std::exchange(queue.is_paused, true)) pause_timer_.arm_after(0s);
    return false;
  }
  while (queue.unreserved_pushes.begin() != end) {
    const auto [key, space] = *queue.unreserved_pushes.begin();
    erase_push(queue, key);
    add_push(queue, key, space, /*has_reservation=*/true);
  }
  return true;
}

const Error* SpaceReserver::find_blockage(const TransferId& id) const {
  const auto blockage = blockages_.find(id);
  return blockage == blockages_.end() ? nullptr : &blockage->second;
}

bool SpaceReserver::is_reserved(const TransferId& id) const {
  const CustodyEntry* entry = ledger_.find_entry(id);
  const auto item = entry && entry->manifest ? queues_.find(get_queue_key(*entry->manifest)) : queues_.end();
  return item != queues_.end() && item->second.reserved_pushes.contains(get_push_key(*entry->manifest));
}

// A push that its stream has continued without has no head, and waits for no other push either.
bool SpaceReserver::is_next_in_stream(const TransferId& id) const {
  const std::optional<TransferId> head = publisher_.find_stream_head(id);
  return !head || (head == id && publisher_.find_obstacle(id).kind == ObstacleKind::kNone);
}

SpaceReserver::Budget SpaceReserver::measure_budget() const {
  std::uint64_t free_bytes = context_.store.get_available_disk_bytes();
  try {
    if (!is_disk_shared(context_.store))
      free_bytes = file_system_.get_available_bytes(context_.cluster.archive.store);
  } catch (const Error&) {
    free_bytes = UINT64_MAX;  // The write to the store fails too, and reports the cause.
  }
  return {subtract_saturating(free_bytes, context_.store.get_pending_bytes())};
}

// Omits the streams that cannot use their reservations, so that no two streams wait for each other, and a
// file that exceeds the disk blocks only its own.
std::uint64_t SpaceReserver::count_active_unwritten_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [key, queue] : queues_) {
    const std::optional<TransferId> head = publisher_.find_stream_head(queue.get_any_id());
    if (head && is_reserved(*head) && !publisher_.find_error(*head))
      size_bytes += queue.reserved_space.unwritten_bytes;
  }
  return size_bytes;
}

// Nothing tells when files will be deleted, so all reserved pushes must fit without a deletion. A push that
// waits for another one must also leave as much free space as is reserved: for the next push of each other
// stream, and for predecessors whose manifests have not arrived.
SpaceReserver::PushMap::const_iterator SpaceReserver::find_first_unfit_push(const Queue& queue,
                                                                            PushMap::const_iterator end,
                                                                            Budget& budget) const {
  Space added_space;
  const std::optional<TransferId> head = publisher_.find_stream_head(queue.get_any_id());
  if (const CustodyEntry* entry = head ? ledger_.find_entry(*head) : nullptr; entry && entry->manifest) {
    const auto head_queue = queues_.find(get_queue_key(*entry->manifest));
    if (head_queue != queues_.end() && &head_queue->second != &queue)
      added_space = head_queue->second.unreserved_space;
  }
  for (auto push = queue.unreserved_pushes.begin(); push != end; ++push) {
    added_space.add_space(push->second);
    if (reserved_space_.unwritten_bytes + reserved_space_.required_bytes + added_space.unwritten_bytes +
            added_space.required_bytes <=
        budget.free_bytes)
      continue;
    if (!is_next_in_stream(push->first.second)) return push;
    if (!budget.active_unwritten_bytes) budget.active_unwritten_bytes = count_active_unwritten_bytes();
    if (*budget.active_unwritten_bytes + added_space.unwritten_bytes > budget.free_bytes) return push;
  }
  return end;
}

// Resuming a push reserves nothing, because its data may be in orbit while that of another stream is at hand.
void SpaceReserver::update_pauses() {
  Budget budget = measure_budget();
  // Such a disk grants no credit, so no fragment arrives that admit_fragment() could reject.
  const bool is_disk_full = is_disk_shared(context_.store) && budget.free_bytes < kMaximumFragmentBytes;
  std::vector<PausedPushes> paused_pushes;
  std::map<TransferId, Error> blockages;
  const auto add_blockage = [&](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (!entry || !entry->manifest || ledger_.has_whole_payload(*entry) || !is_next_in_stream(id)) return;
    blockages.emplace(
        id, Error(ErrorCode::kStorageExhausted,
                  "cannot receive transfer {}: No space left on the store's device for required_bytes={}",
                  to_string(id), estimate_required_bytes(context_.store, *entry->manifest)));
  };
  for (auto& [key, queue] : queues_) {
    if (const auto head = is_disk_full ? publisher_.find_stream_head(queue.get_any_id()) : std::nullopt)
      add_blockage(*head);
    if (!queue.is_paused) continue;
    const PushMap& pushes = queue.unreserved_pushes;
    const auto end = std::ranges::next(pushes.begin(), kMaximumResumedPushCount, pushes.end());
    const auto push = std::find_if(find_first_unfit_push(queue, end, budget), end, [this](const auto& item) {
      return would_use_store_disk(context_.store,
                                  ledger_.find_entry(item.first.second)->manifest->get_descriptor());
    });
    queue.is_paused = push != pushes.end();
    if (!queue.is_paused) continue;
    const auto& [orbital_node, stream, chain] = key;
    const auto& [index, id] = push->first;
    if (index > 0 && paused_pushes.size() < kMaximumPauseCount)
      paused_pushes.push_back({orbital_node, stream, {chain, index}});
    if (push == pushes.begin()) add_blockage(id);
    pause_timer_.arm_after(kPausedUpdateInterval);
  }
  if (is_disk_shared(context_.store) && !queues_.empty()) pause_timer_.arm_after(kIdleUpdateInterval);
  update_blockages(std::move(blockages));
  if (std::exchange(paused_pushes_, paused_pushes) != paused_pushes) callbacks_.handle_pause_change();
}

void SpaceReserver::update_blockages(std::map<TransferId, Error> blockages) {
  const std::map<TransferId, Error> previous_blockages = std::exchange(blockages_, std::move(blockages));
  for (const auto& [id, error] : previous_blockages) {
    if (!blockages_.contains(id)) callbacks_.handle_blockage(id, std::nullopt);
  }
  for (const auto& [id, error] : blockages_) {
    if (!previous_blockages.contains(id)) callbacks_.handle_blockage(id, error);
  }
}

// A payload that has data on the store's disk is reserved, also after a restart.
void SpaceReserver::update_push(const CustodyEntry& entry) {
  if (store_.is_remote()) return;
  if (entry.direction != Direction::kPush || !entry.manifest) return;
  if (entry.is_closed()) return remove_push(entry);
  const CustodyStore& store = context_.store;
  const std::uint64_t required_bytes = estimate_required_bytes(store, *entry.manifest);
  const std::uint64_t held_bytes = ledger_.get_held_ranges(entry).count_bytes();
  Queue& queue = queues_[get_queue_key(*entry.manifest)];
  const PushKey key = get_push_key(*entry.manifest);
  const bool was_reserved = erase_push(queue, key);
  add_push(
      queue, key, {required_bytes, subtract_saturating(required_bytes, held_bytes)},
      was_reserved || (held_bytes > 0 && (is_disk_shared(store) || is_payload_spilled(store, entry.id))));
  if (is_disk_shared(store)) pause_timer_.arm_after(kIdleUpdateInterval);
}

void SpaceReserver::add_push(Queue& queue, const PushKey& key, const Space& space, bool has_reservation) {
  (has_reservation ? queue.reserved_pushes : queue.unreserved_pushes).emplace(key, space);
  (has_reservation ? queue.reserved_space : queue.unreserved_space).add_space(space);
  if (has_reservation) reserved_space_.add_space(space);
}

bool SpaceReserver::erase_push(Queue& queue, const PushKey& key) {
  if (const auto push = queue.unreserved_pushes.extract(key))
    queue.unreserved_space.subtract_space(push.mapped());
  const auto push = queue.reserved_pushes.extract(key);
  if (!push) return false;
  queue.reserved_space.subtract_space(push.mapped());
  reserved_space_.subtract_space(push.mapped());
  return true;
}

void SpaceReserver::remove_push(const CustodyEntry& entry) {
  const auto item = entry.manifest ? queues_.find(get_queue_key(*entry.manifest)) : queues_.end();
  if (item == queues_.end()) return;
  Queue& queue = item->second;
  erase_push(queue, get_push_key(*entry.manifest));
  if (queue.reserved_pushes.empty() && queue.unreserved_pushes.empty()) queues_.erase(item);
}

}  // namespace obt
