#include "custody/order/chain_order.h"

namespace obt {

void ChainOrder::apply_decision(const ChainDecision& decision) {
  decisions_[decision.chain] = decision;
  reports_.erase(decision.chain);
  if (decision.get_verdict() == ChainVerdict::kExclude) return;
  if (!is_decided(decision.previous_head))
    decisions_[decision.previous_head] = {.chain = decision.previous_head, .ordinal = decision.ordinal - 1};
  if (decision.ordinal >= head_.ordinal) head_ = decision;
}

void ChainOrder::apply_report(const Lineage& lineage) {
  if (!lineage.empty() && !is_decided(lineage.back().chain)) reports_[lineage.back().chain] = lineage;
}

void ChainOrder::apply_survey(SurveyOutcome outcome) {
  if (outcome == SurveyOutcome::kOverdue) suspected_ordinal_ = surveyed_ordinal_ + 1;
  if (outcome != SurveyOutcome::kComplete) return;
  surveyed_ordinal_ = head_.ordinal;
  suspected_ordinal_.reset();
}

void ChainOrder::suspect_loss(const ChainId& chain) {
  if (find_ordinal(chain) > surveyed_ordinal_ && !awaits_survey(chain))
    suspected_ordinal_ = find_ordinal(chain);
}

std::vector<ChainDecision> ChainOrder::list_lost_decisions(const ChainOrder& previous) const {
  if (previous.find_ordinal(head_.chain) != head_.ordinal) return {};
  const std::set<std::uint64_t> ordinals = list_ordinals();
  std::vector<ChainDecision> decisions;
  for (const auto& [chain, decision] : previous.decisions_) {
    if (!is_decided(chain) && !ordinals.contains(decision.ordinal)) decisions.push_back(decision);
  }
  std::ranges::sort(decisions, {}, &ChainDecision::ordinal);
  return decisions;
}

std::optional<std::uint64_t> ChainOrder::find_ordinal(const ChainId& chain) const {
  if (chain == kInitialChain) return 0;
  const auto entry = decisions_.find(chain);
  if (entry == decisions_.end() || entry->second.get_verdict() == ChainVerdict::kExclude) return std::nullopt;
  return entry->second.ordinal;
}

std::set<std::uint64_t> ChainOrder::list_ordinals() const {
  std::set<std::uint64_t> ordinals;
  for (const auto& [chain, decision] : decisions_) {
    if (decision.get_verdict() != ChainVerdict::kExclude) ordinals.insert(decision.ordinal);
  }
  return ordinals;
}

Range ChainOrder::get_conflicting_ordinals(const ChainId& chain) const {
  const auto entry = decisions_.find(chain);
  return entry == decisions_.end() ? Range() : entry->second.conflicting_ordinals;
}

bool ChainOrder::has_verdict(const ChainId& chain, ChainVerdict verdict) const {
  const auto entry = decisions_.find(chain);
  return entry != decisions_.end() && entry->second.get_verdict() == verdict;
}

}  // namespace obt
