#include "archive/status/pass_problems.h"

#include <ranges>

#include "base/config/text_values.h"
#include "format/manifest/fragment.h"

namespace obt {
namespace {

constexpr Duration kProblemUpdateDelay = 1s;
constexpr Duration kIdleUpdateInterval = 60s;
constexpr Duration kMaximumProblemAge = 24h;  // For a node that has left the plan.
constexpr std::size_t kExaminedPassCount = 4096;

// The failed passes of one station or orbital node since its latest good pass.
struct FailureStreak {
  std::vector<const PassRecord*> passes;  // The newest first.
  std::set<NodeId> peers;
  bool has_ended = false;
};

// A late start or a cutoff is routine, and the other causes have problems of their own.
bool is_link_failure(PassCause cause) {
  using enum PassCause;
  return cause == kNoSignal || cause == kNoUplink || cause == kPacketLoss || cause == kLowRate;
}

// find_cause() tolerates the lack of one segment, so it cannot yet find fault with a slow direction.
bool is_too_early_to_judge(const PassRecord& pass) {
  const auto is_undecided = [](const PassDirection& direction) {
    return direction.is_saturated && direction.planned_bytes > 0 &&
           direction.planned_bytes < 2 * std::uint64_t{kMaximumSegmentBytes};
  };
  return pass.is_open && (pass.end - pass.start < kMinimumJudgedPassDuration || is_undecided(pass.downlink) ||
                          is_undecided(pass.uplink));
}

std::map<NodeId, FailureStreak> find_failure_streaks(const PassHistory& history, WallTime now) {
  std::map<NodeId, FailureStreak> streaks;
  for (const PassRecord& pass : history.get_records() | std::views::values | std::views::reverse |
                                    std::views::take(kExaminedPassCount)) {
    const bool has_failed = is_link_failure(find_cause(pass));
    const bool is_inconclusive = pass.failure != PassCause::kNone || is_too_early_to_judge(pass);
    const bool is_recent =
        pass.get_last_time() >= now - kMaximumProblemAge && pass.start <= now + kToleratedPassClockOffset;
    if (!is_recent || (!has_failed && is_inconclusive)) continue;
    for (const auto& [node, peer] : {std::pair{pass.node, pass.station}, {pass.station, pass.node}}) {
      FailureStreak& streak = streaks[node];
      streak.has_ended |= !has_failed;
      if (streak.has_ended) continue;
      streak.passes.push_back(&pass);
      streak.peers.insert(peer);
    }
  }
  return streaks;
}

}  // namespace

PassProblems::PassProblems(const NodeContext& context, PassHistory& history, ProblemRegistry& problems)
    : context_(context), history_(history), problems_(problems) {
  history.change_observers.add_observer(
      [this](const PassRecord&) { update_timer_.arm_after(kProblemUpdateDelay); });
  update_problems();
}

// A failed pass has two ends. One that fails with several peers explains the failures of those peers.
// Otherwise the station is listed, or else an orbital node that has failed repeatedly.
void PassProblems::update_problems() {
  const auto streaks = find_failure_streaks(history_, context_.get_wall_time());
  std::map<NodeId, ProblemKind> kinds;
  for (const auto& [node, streak] : streaks) {
    if (streak.passes.empty()) continue;
    const FailureStreak& peer_streak = streaks.at(*streak.peers.begin());
    const bool is_shared = peer_streak.peers.contains(node);
    const bool is_suspect = context_.is_station(node) ? !is_shared || peer_streak.peers.size() == 1
                                                      : !is_shared && streak.passes.size() > 1;
    if (streak.peers.size() > 1 || is_suspect) kinds[node] = report_problem(node, streak.passes);
  }
  for (const auto& [node, kind] : std::exchange(reported_kinds_, kinds)) {
    if (!kinds.contains(node) || kinds.at(node).name != kind.name)
      problems_.clear_problem(kind, context_.get_name(node));
  }
  if (!kinds.empty()) update_timer_.arm_after(kIdleUpdateInterval);
}

ProblemKind PassProblems::report_problem(NodeId node, const std::vector<const PassRecord*>& failed_passes) {
  const PassRecord& latest = *failed_passes.front();
  const ProblemKind kind = latest.is_missed ? kMissedPass : kDegradedPass;
  const std::string name = context_.get_name(node);
  std::string message = fmt::format(
      "the pass of {} over {} at {} {}: {}", context_.get_name(latest.node),
      context_.get_name(latest.station), format_time(std::chrono::floor<std::chrono::seconds>(latest.start)),
      latest.is_missed ? "was missed" : "was degraded", explain_cause(find_cause(latest)));
  if (failed_passes.size() > 1) message += fmt::format(" ({} passes in a row)", failed_passes.size());
  problems_.report_problem(
      kind,
      {name, node, std::move(message),
       fmt::format("Check its radio, its process and the plan. Its passes: obt passes --with {} --node {}",
                   name, context_.get_name(context_.self))});
  return kind;
}

}  // namespace obt
