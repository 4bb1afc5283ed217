#include "order/chain_order.h"

namespace obt {

void ChainOrder::apply_decision(const ChainDecision& decision) {
  decisions_[decision.chain] = decision;
  if (decision.verdict == ChainVerdict::kExclude) return;
  if (!is_decided(decision.previous_head))
    decisions_[decision.previous_head] = {.chain = decision.previous_head, .epoch = decision.epoch - 1};
  if (decision.epoch >= head_.epoch) head_ = decision;
}

void ChainOrder::apply_survey(SurveyOutcome outcome) {
  if (outcome == SurveyOutcome::kOverdue) suspected_epoch_ = surveyed_epoch_ + 1;
  if (outcome != SurveyOutcome::kComplete) return;
  surveyed_epoch_ = head_.epoch;
  suspected_epoch_.reset();
}

void ChainOrder::suspect_loss(const ChainId& chain) {
  if (find_epoch(chain) > surveyed_epoch_ && !awaits_survey(chain)) suspected_epoch_ = find_epoch(chain);
}

std::optional<std::uint64_t> ChainOrder::find_epoch(const ChainId& chain) const {
  if (chain == kInitialChain) return 0;
  const auto entry = decisions_.find(chain);
  if (entry == decisions_.end() || entry->second.verdict == ChainVerdict::kExclude) return std::nullopt;
  return entry->second.epoch;
}

std::set<std::uint64_t> ChainOrder::list_epochs() const {
  std::set<std::uint64_t> epochs;
  for (const auto& [chain, decision] : decisions_) {
    if (decision.verdict != ChainVerdict::kExclude) epochs.insert(decision.epoch);
  }
  return epochs;
}

bool ChainOrder::has_verdict(const ChainId& chain, ChainVerdict verdict) const {
  const auto entry = decisions_.find(chain);
  return entry != decisions_.end() && entry->second.verdict == verdict;
}

}  // namespace obt
