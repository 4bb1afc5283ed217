#include "roles/node/heap_prefaulter.h"

#include "format/plan/pass.h"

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
constexpr std::size_t kSearchedPassCount = 64;
constexpr std::size_t kMinimumPageBytes = 4096;

std::uint64_t compute_buffered_bytes(const Pass& pass) {
  return compute_capacity_bytes(std::ranges::max(pass.rows, {}, &Contact::downlink).downlink,
                                kBufferedDuration);
}

}  // namespace

HeapPrefaulter::HeapPrefaulter(CustodyAgent& agent, PlanKeeper& plans) : agent_(agent) {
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
  const std::vector<Pass> passes = list_upcoming_passes(*context.plan, context.self, now, kSearchedPassCount);
  if (passes.empty() || backlog_bytes < minimum_bytes) return;

  const auto pass = std::ranges::find_if(
      passes, [&](std::uint64_t size_bytes) { return size_bytes >= minimum_bytes; }, compute_buffered_bytes);
  if (pass == passes.end()) return timer_.arm_after(passes.back().end - now);
  if (pass->start > now + kLeadTime) return timer_.arm_after(pass->start - kLeadTime - now);
  timer_.arm_after(pass->end - now);
  // A pass that is under way already uses that memory.
  if (pass->start > now && !has_space_contact())
    prefault_memory(std::min(backlog_bytes, compute_buffered_bytes(*pass)));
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
          for (std::size_t offset = 0; offset < buffer.size(); offset += kMinimumPageBytes)
            buffer.get_view()[offset] = 0;
        },
        [buffers](const std::optional<Error>&) {});
  }
}

}  // namespace obt
