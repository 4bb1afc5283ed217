#include "archive/publication/chain_publisher.h"

namespace obt {

bool ChainPublisher::add_lineage(const Lineage& lineage, LineageSource source) {
  const bool has_new_chain = planner_.add_lineage(lineage, source);
  is_survey_outdated_ |= has_new_chain;
  if (has_new_chain || is_waiting()) request_update_();
  return has_new_chain;
}

void ChainPublisher::set_disk_history(const ClosedChains& closed, const Lineage& lineage) {
  planner_.set_disk_history(closed, lineage);
  if (is_waiting()) request_update_();
}

void ChainPublisher::force_link(const ChainId& chain) {
  if (!chains_.is_decided(chain)) forced_chain_ = chain;
  request_update_();
}

std::optional<ChainUpdate> ChainPublisher::propose_update(bool is_decommissioned) {
  is_survey_outdated_ |= planner_.add_forgotten_ancestors();
  is_survey_outdated_ |= planner_.add_logged_reports();
  const bool is_forced = forced_chain_ && !chains_.is_decided(*forced_chain_);
  NodeDecommission decommission = NodeDecommission::kNone;
  if (is_decommissioned) decommission = is_forced ? NodeDecommission::kForced : NodeDecommission::kDeclared;
  ChainUpdate update{planner_.plan_decisions(decommission)};
  // These decisions restore lost ordinals. Without them, a cursor in such a chain passes its successors.
  const bool restores_ordinal = std::ranges::any_of(update.decisions, [this](const ChainDecision& decision) {
    return decision.ordinal > 0 && decision.ordinal < chains_.get_head().ordinal;
  });
  if (restores_ordinal) return update;
  if (!has_undecided_chains() && !chains_.is_loss_suspected()) {
    if (std::exchange(survey_, nullptr)) client_.cancel_survey(orbital_node_);
    return std::nullopt;
  }
  const bool has_link = std::ranges::any_of(update.decisions, &ChainDecision::ordinal);
  if (!has_link && !update.decisions.empty()) return update;  // No survey can change these exclusions.

  if (!survey_ || is_survey_outdated_) head_push_count_ = count_head_pushes();
  const bool is_loss_suspected = chains_.is_loss_suspected() || planner_.has_sign_of_loss(head_push_count_);
  SurveyScope scope = is_loss_suspected ? SurveyScope::kAllNodes : SurveyScope::kUnrecordedPasses;
  if (has_link && is_forced) scope = SurveyScope::kReachableNodes;
  if (!survey_ || is_survey_outdated_ || (survey_->scope != scope && survey_->have_all_answered != true))
    start_survey(scope);

  if (!survey_->have_all_answered) {
    // The survey has no timeout, and the node may lose the proof of its chain's order with another disk.
    Lineage report = planner_.find_unlogged_report();
    return report.empty() ? std::nullopt : std::optional(ChainUpdate{.report = std::move(report)});
  }
  if (*survey_->have_all_answered) {
    update.survey = SurveyOutcome::kComplete;
  } else if (is_loss_suspected) {
    update.survey = SurveyOutcome::kOverdue;
  }
  const bool ends_suspicion = chains_.is_loss_suspected() && update.survey == SurveyOutcome::kComplete;
  return has_link || ends_suspicion ? std::optional(update) : std::nullopt;
}

void ChainPublisher::restart_planning() {
  planner_.erase_decided_chains();
  is_survey_outdated_ = true;
}

std::uint64_t ChainPublisher::count_head_pushes() const {
  std::uint64_t count = 0;
  for (const auto& [stream, cursor] : cursors_) {
    if (cursor.position.chain == chains_.get_head().chain) count += cursor.position.index;
  }
  return count;
}

void ChainPublisher::start_survey(SurveyScope scope) {
  is_survey_outdated_ = false;
  survey_ = std::make_shared<Survey>(Survey{scope});
  const auto finish_survey = [this, survey = survey_](bool have_all_answered) {
    survey->have_all_answered = have_all_answered;
    request_update_();
  };
  client_.start_survey({orbital_node_, scope, planner_.list_undecided_headers(), finish_survey});
}

}  // namespace obt
