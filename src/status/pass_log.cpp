#include "status/pass_log.h"

#include <spdlog/spdlog.h>

#include "status/messages.h"

namespace obt {
namespace {

constexpr std::size_t kNodeHistoryLimit = 256;
constexpr std::size_t kFleetHistoryLimit = 8192;

}  // namespace

PassLog::PassLog(NodeContext& context, LinkLayer& link, PeerTable& peers, BundleReceiver& receiver,
                 ClaimTracker& claims)
    : context_(context), link_(link) {
  peers.contact_observers.add_observer(std::bind_front(&PassLog::handle_contact_state, this));
  receiver.stored_observers.add_observer([this](NodeId peer, const CustodyEntry& entry, Range range) {
    count_bytes(peer, entry.direction, range.size());
  });
  claims.acknowledgment_observers.add_observer(
      [this](NodeId peer, const CustodyEntry& entry, const IntervalSet& ranges) {
        // A station also signals the shards that it has prefetched, which have not crossed the link.
        if ((entry.direction == Direction::kPull) == (peer == entry.orbital_node)) {
          count_bytes(peer, entry.direction, ranges.count_bytes());
        }
      });
}

void PassLog::merge_pass(const PassRecord& pass) {
  history_[{pass.start, pass.node, pass.station}] = pass;
  const bool is_gateway = context_.is_gateway(context_.self);
  if (history_.size() > (is_gateway ? kFleetHistoryLimit : kNodeHistoryLimit)) {
    history_start_ = std::max(history_start_, history_.extract(history_.begin()).mapped().end);
  }
}

std::vector<PassRecord> PassLog::list_passes() const {
  std::vector<PassRecord> passes;
  passes.reserve(history_.size());
  for (const auto& [key, pass] : history_) passes.push_back(pass);
  append_open_passes(passes);
  return passes;
}

std::vector<PassRecord> PassLog::take_updates() {
  append_open_passes(unreported_passes_);
  return std::exchange(unreported_passes_, {});
}

void PassLog::append_open_passes(std::vector<PassRecord>& passes) const {
  for (const auto& [peer, pass] : open_passes_) passes.emplace_back(pass).end = context_.get_wall_time();
}

void PassLog::handle_contact_state(NodeId peer, ContactState state) {
  const NodeContext& context = context_;
  const bool is_in_orbit = context.is_orbital(context.self);
  if (state == ContactState::kOpen && (is_in_orbit || context.is_orbital(peer))) {
    spdlog::info("event=pass_opened peer={}", context.get_name(peer));
    open_passes_[peer] = {.node = is_in_orbit ? context.self : peer,
                          .station = is_in_orbit ? peer : context.self,
                          .start = context_.get_wall_time(),
                          .is_open = true};
  } else if (auto closed = open_passes_.extract(peer)) {
    PassRecord& pass = closed.mapped();
    const MonotonicTime now = context_.get_time();
    pass.end = context_.get_wall_time() - (now - link_.get_status(peer).last_heard_time.value_or(now));
    pass.is_open = false;
    spdlog::info("event=pass_closed peer={} downlink_bytes={} uplink_bytes={}", context.get_name(peer),
                 pass.downlink_bytes, pass.uplink_bytes);
    merge_pass(pass);
    if (unreported_passes_.size() < kMaximumItemsPerMessage) unreported_passes_.push_back(pass);
  }
}

void PassLog::count_bytes(NodeId peer, Direction direction, std::uint64_t size_bytes) {
  const auto pass = open_passes_.find(peer);
  if (pass == open_passes_.end()) return;
  (direction == Direction::kPush ? pass->second.downlink_bytes : pass->second.uplink_bytes) += size_bytes;
}

}  // namespace obt
