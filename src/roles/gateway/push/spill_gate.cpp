#include "roles/gateway/push/spill_gate.h"

#include "archive/object_store/object_store.h"
#include "archive/publication/gateway_store.h"

namespace obt {
namespace {

constexpr Duration kSpillGateInterval = 100ms;
// A payload that has begun to spill never moves to the disk, so each must show its load before the next
// begins.
constexpr Duration kNewSpillInterval = 5s;
constexpr std::size_t kMaximumSpillPauseCount = 256;  // In a PeerStatus. Other pushes only get rejections.

}  // namespace

bool SpillGate::may_spill(const TransferId& id) const {
  return !publisher_.is_store_saturated() &&
         (is_payload_spilled(context_.store, id) || context_.get_time() >= next_spill_time_);
}

// A payload of one part costs the store little, and may be urgent.
bool SpillGate::admit_fragment(const PayloadDescriptor& descriptor) {
  if (descriptor.size_bytes <= kMinimumPartBytes || !would_spill(context_.store, descriptor)) return true;
  if (may_spill(descriptor.id)) {
    if (!is_payload_spilled(context_.store, descriptor.id))
      next_spill_time_ = context_.get_time() + kNewSpillInterval;
    return true;
  }
  if (rejected_ids_.insert(descriptor.id).second) timer_.arm_after(0s);
  return false;
}

// Each call resumes only the oldest push that can now be stored, so that it gets the space.
void SpillGate::update_pauses() {
  std::vector<PausedPushes> paused_pushes;
  bool has_resumed_push = false;
  std::erase_if(rejected_ids_, [&](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr || !entry->manifest) return true;
    const Manifest& manifest = *entry->manifest;
    if ((may_spill(id) || !would_spill(context_.store, manifest.get_descriptor())) &&
        !std::exchange(has_resumed_push, true))
      return true;
    if (manifest.order.position && paused_pushes.size() < kMaximumSpillPauseCount)
      paused_pushes.push_back({manifest.orbital_node, manifest.stream, manifest.order.position});
    return false;
  });
  if (!rejected_ids_.empty()) timer_.arm_after(kSpillGateInterval);
  if (std::exchange(paused_pushes_, paused_pushes) != paused_pushes) handle_pause_change_();
}

}  // namespace obt
