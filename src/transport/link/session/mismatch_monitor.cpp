#include "transport/link/session/mismatch_monitor.h"

namespace obt {
namespace {

constexpr int kRequiredBeaconCount = 3;  // Fewer may have been damaged on the way.
constexpr Duration kAnswerInterval = 500ms;

}  // namespace

bool MismatchMonitor::record_mismatch(const PeerMismatch& mismatch) {
  if (environment_.cluster.get_node(status_.peer).is_removed) return false;
  beacon_count_ = std::min(beacon_count_ + 1, kRequiredBeaconCount);
  if (beacon_count_ == kRequiredBeaconCount && std::exchange(status_.mismatch, mismatch) != mismatch) {
    environment_.problems.report_problem(
        kPeerIncompatibleProblem,
        describe_mismatch(environment_.cluster, environment_.self, status_.peer, mismatch));
  }
  const MonotonicTime now = environment_.loop.get_time();
  if (now < next_answer_time_) return false;
  next_answer_time_ = now + kAnswerInterval;
  if (mismatch.kind == MismatchKind::kKeys) ++status_.unknown_key_count;
  return true;
}

void MismatchMonitor::clear_mismatch() {
  beacon_count_ = 0;
  if (!std::exchange(status_.mismatch, std::nullopt)) return;
  environment_.problems.clear_problem(kPeerIncompatibleProblem,
                                      environment_.cluster.get_node(status_.peer).name);
}

}  // namespace obt
