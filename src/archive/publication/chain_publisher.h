// Decides when one orbital node's chains are put in order: after a survey of the ground nodes.
#pragma once

#include "archive/publication/publication_log.h"
#include "custody/order/chain_planner.h"

namespace obt {

class ChainPublisher {
 public:
  // request_update asks the owner to call propose_update() from a later callback.
  ChainPublisher(const ChainOrder& chains, const std::map<std::string, StreamCursor>& cursors,
                 NodeId orbital_node, PublisherClient& client, std::function<void()> request_update)
      : chains_(chains),
        cursors_(cursors),
        orbital_node_(orbital_node),
        client_(client),
        request_update_(std::move(request_update)) {}

  bool add_lineage(const Lineage& lineage, LineageSource source);  // Returns whether it has a new chain.
  void set_disk_history(const ClosedChains& closed, const Lineage& lineage);
  ChainSummary compose_summary(const Lineage& lineage) const { return planner_.compose_summary(lineage); }
  // An operator has released a stream of this undecided chain, so its link waits for no silent node.
  void force_link(const ChainId& chain);
  // Starts or cancels the survey. Returns the update that can be logged now, without its chain ends.
  std::optional<ChainUpdate> propose_update(bool is_decommissioned);
  void restart_planning();  // Call it when the log has changed the chains.
  bool has_undecided_chains() const { return !planner_.list_undecided_headers().empty(); }
  bool is_waiting() const { return survey_ != nullptr; }

 private:
  struct Survey {
    SurveyScope scope = SurveyScope::kAllNodes;
    std::optional<bool> have_all_answered;  // Unset while it runs.
  };

  std::uint64_t count_head_pushes() const;
  void start_survey(SurveyScope scope);

  const ChainOrder& chains_;
  const std::map<std::string, StreamCursor>& cursors_;
  NodeId orbital_node_;
  PublisherClient& client_;
  std::function<void()> request_update_;
  ChainPlanner planner_{chains_};
  std::shared_ptr<Survey> survey_;
  bool is_survey_outdated_ = false;    // A chain may have started since it began.
  std::uint64_t head_push_count_ = 0;  // When the survey began.
  std::optional<ChainId> forced_chain_;
};

}  // namespace obt
