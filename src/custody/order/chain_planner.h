// Collects the headers of one orbital node's undecided chains, and derives the decisions that they allow.
#pragma once

#include <set>

#include "custody/order/chain_order.h"
#include "custody/order/lineage.h"

namespace obt {

// kLinkedManifest: its node had heard that its chain was linked, so it omits the chain's ancestors.
enum class LineageSource { kReport, kManifest, kLinkedManifest };

enum class NodeDecommission {
  kNone,
  kDeclared,  // An operator has declared the node gone. Its process may nevertheless run, and return.
  kForced,    // An operator has also released a stream of an undecided chain.
};

class ChainPlanner {
 public:
  explicit ChainPlanner(const ChainOrder& order) : order_(order) {}

  // Returns whether it names an undecided chain that was unknown.
  bool add_lineage(const Lineage& lineage, LineageSource source);
  void set_disk_history(const ClosedChains& closed, const Lineage& lineage);  // From the node's last report.
  // Adds the disk's closed chains if the log has lost every decision from theirs on. The order must be
  // current. Returns whether one was unknown.
  bool add_forgotten_ancestors();
  bool add_logged_reports();    // Returns whether one names an undecided chain that was unknown.
  void erase_decided_chains();  // Call it when the order has changed.

  ChainSummary compose_summary(const Lineage& lineage) const;
  // The node's last report, if it has heard of a chain that its disk lacked and the log does not show that.
  // Otherwise empty.
  Lineage find_unlogged_report() const;
  std::vector<ChainHeader> list_undecided_headers() const;
  // Whether no single disk has both the head, with head_push_count pushes, and every undecided chain.
  bool has_sign_of_loss(std::uint64_t head_push_count = 0) const;
  // Decides every undecided chain, or none: the running process is unknown until a header comes after all the
  // others and the head. For a decommissioned node it decides those that need no report.
  std::vector<ChainDecision> plan_decisions(NodeDecommission decommission = NodeDecommission::kNone) const;

 private:
  // The union of what a chain's process has stated.
  struct Statement {
    ChainHeader header;
    std::vector<ChainId> ancestors;  // Oldest first.
    std::set<ChainId> after;         // With the ancestors, and what they come after.
    bool has_manifest = false;       // Of this chain or a descendant.
    bool has_lost_link = false;      // The chain was linked, in a record that the log lacks.

    bool is_after(const ChainId& chain) const { return chain == kInitialChain || after.contains(chain); }
    bool has_ancestor(const ChainId& chain) const { return std::ranges::count(ancestors, chain) > 0; }
  };
  using Statements = std::vector<const Statement*>;

  Statements list_undecided(const ChainOrder& order) const;
  Statements list_undecided_ancestors(const ChainOrder& order, const Statement& statement) const;
  std::vector<ChainDecision> restore_lost_ordinals() const;
  const Statement* find_newest() const;
  const Statement* select_next_link(const ChainOrder& order, const Statement* newest) const;

  const ChainOrder& order_;
  ClosedChains closed_chains_;
  Lineage disk_history_;  // closed_chains_, then the reported lineage. Empty before a report.
  std::map<ChainId, Statement> statements_;          // Of the undecided chains and the head.
  std::pair<Lineage, LineageSource> last_addition_;  // Consecutive manifests usually repeat it.
};

}  // namespace obt
