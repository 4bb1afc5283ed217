#include "custody/messaging/planned_rate.h"

#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr std::size_t kRateSamplePassCount = 4;
constexpr std::size_t kDurationSamplePassCount = 16;
constexpr BitRate kTypicalDownlink = BitRate::from_mbps(300);
constexpr BitRate kTypicalUplink = BitRate::from_mbps(20);

}  // namespace

BitRate estimate_planned_rate(const NodeContext& context, NodeId node, Direction direction) {
  std::optional<BitRate> lowest_rate;
  for (const Pass& pass :
       list_upcoming_passes(*context.plan, node, context.get_wall_time(), kRateSamplePassCount)) {
    const BitRate rate =
        compute_mean_rate(pass, direction == Direction::kPush ? &Contact::downlink : &Contact::uplink);
    if (rate > BitRate{}) lowest_rate = std::min(rate, lowest_rate.value_or(rate));
  }
  return lowest_rate.value_or(direction == Direction::kPush ? kTypicalDownlink : kTypicalUplink);
}

Duration estimate_pass_duration(const NodeContext& context, NodeId node) {
  const std::vector<Pass> passes =
      list_upcoming_passes(*context.plan, node, context.get_wall_time(), kDurationSamplePassCount);
  Duration total_duration{};
  for (const Pass& pass : passes) total_duration += pass.end - pass.start;
  return passes.empty() ? 0s : total_duration / std::ssize(passes);
}

}  // namespace obt
