#include "node/heap_prefaulter.h"

namespace obt {
namespace {

constexpr Duration kLeadTime = 2s;
constexpr Duration kBufferedDuration =
    600ms;  // Of data that is read ahead, awaits repair or is being written.
constexpr std::uint64_t kMinimumOrbitalBytes = 5 * kMebibyte;  // A slower link uses no huge pages.
constexpr std::uint64_t kMaximumOrbitalBytes = 64 * kMebibyte;
constexpr std::uint64_t kMinimumStationBytes =
    20 * kMebibyte;  // Below it, the socket buffer covers the stalls.
constexpr std::uint64_t kMaximumStationBytes = 84 * kMebibyte;
constexpr std::size_t kSearchedContactCount = 64;

std::uint64_t compute_buffered_bytes(const Contact& contact) {
  return compute_capacity_bytes(contact.downlink, kBufferedDuration);
}

}  // namespace

HeapPrefaulter::HeapPrefaulter(CustodyAgent& agent, PlanDistributor& plans) : agent_(agent) {
  timer_.arm_after(0s);
  plans.change_observers.add_observer([this] { timer_.arm_after(0s); });
  if (!agent_.context.is_orbital(agent_.context.self)) return;
  agent_.ledger.subscribe({EntryEvent::kCreated}, [this](const CustodyEntry& entry) {
    if (!timer_.is_armed() && entry.get_payload_range().size() >= kMinimumOrbitalBytes) timer_.arm_after(0s);
  });
}

void HeapPrefaulter::prepare_next_pass() {
  const NodeContext& context = agent_.context;
  const std::uint64_t minimum_bytes =
      context.is_orbital(context.self) ? kMinimumOrbitalBytes : kMinimumStationBytes;
  const std::uint64_t backlog_bytes = estimate_backlog_bytes();
  const WallTime now = agent_.get_wall_time();
  const std::vector<Contact> contacts =
      context.plan->list_upcoming_contacts(context.self, now, kSearchedContactCount);
  if (contacts.empty() || backlog_bytes < minimum_bytes) return;

  const auto contact = std::ranges::find_if(
      contacts, [&](std::uint64_t size_bytes) { return size_bytes >= minimum_bytes; },
      compute_buffered_bytes);
  if (contact == contacts.end()) return timer_.arm_after(contacts.back().end - now);
  if (contact->start > now + kLeadTime) return timer_.arm_after(contact->start - kLeadTime - now);
  timer_.arm_after(contact->end - now);
  // A pass that is under way already uses that memory.
  if (contact->start > now && !has_space_contact())
    prefault_memory(std::min(backlog_bytes, compute_buffered_bytes(*contact)));
}

bool HeapPrefaulter::has_space_contact() const {
  const NodeContext& context = agent_.context;
  return std::ranges::any_of(agent_.peers.get_open_peers(), [&](NodeId peer) {
    return context.is_orbital(peer) || context.is_orbital(context.self);
  });
}

std::uint64_t HeapPrefaulter::estimate_backlog_bytes() const {
  if (!agent_.context.is_orbital(agent_.context.self)) return kMaximumStationBytes;
  std::uint64_t size_bytes = 0;
  for (const auto& [id, entry] : agent_.ledger.get_entries()) {
    if (entry.direction == Direction::kPush)
      size_bytes += (entry.get_payload_range() - entry.get_claimed_ranges()).count_bytes();
    if (size_bytes >= kMaximumOrbitalBytes) return kMaximumOrbitalBytes;
  }
  return size_bytes;
}

// The last completion frees all buffers. Until then the allocator cannot return one of them twice.
void HeapPrefaulter::prefault_memory(std::uint64_t size_bytes) {
  const auto buffers = std::make_shared<std::vector<Buffer>>(size_bytes / kMebibyte);
  for (Buffer& buffer : *buffers) {
    agent_.context.loop.submit_work(
        WorkLane::kWrite,
        [&buffer] {
          buffer = Buffer::allocate_aligned(kMebibyte);
          std::ranges::fill(buffer.get_view(), 0);
        },
        [buffers](const std::optional<Error>&) {});
  }
}

}  // namespace obt
