#include "custody/order/chain_planner.h"

#include <ranges>

namespace obt {
namespace {

// An ancestor without a proof may be newer or older than the head, and no stored state can tell which. A
// plausible clock can only make its adoption conditional. `descendant` is known to come after the head.
bool appears_older_than_head(const ChainHeader& ancestor, const ChainDecision& head,
                             const ChainHeader& descendant) {
  return kEarliestSetClock < ancestor.start_time && ancestor.start_time < head.start_time &&
         head.start_time <= descendant.start_time;
}

// The ordinals after the last linked chain of `predecessors`.
Range find_conflicting_ordinals(const ChainOrder& order, const std::set<ChainId>& predecessors,
                                std::uint64_t head_ordinal) {
  Range ordinals{1, head_ordinal + 1};
  for (const ChainId& chain : predecessors) {
    if (order.has_verdict(chain, ChainVerdict::kLink))
      ordinals.begin = std::max(ordinals.begin, *order.find_ordinal(chain) + 1);
  }
  return ordinals;
}

}  // namespace

bool ChainPlanner::add_lineage(const Lineage& lineage, LineageSource source) {
  if (last_addition_.first == lineage && last_addition_.second == source) return false;
  last_addition_ = {lineage, source};
  bool has_new_chain = false;
  std::vector<ChainId> ancestors;
  std::set<ChainId> after;
  for (const ChainHeader& header : lineage) {
    after.insert(header.after.begin(), header.after.end());
    if (after.contains(header.chain)) continue;  // No valid header comes after itself.
    const bool is_decided = order_.is_decided(header.chain);
    if (!is_decided || header.chain == order_.get_head().chain) {
      const auto [entry, is_new] = statements_.try_emplace(header.chain, Statement{header, ancestors});
      entry->second.after.insert(after.begin(), after.end());
      entry->second.has_manifest |= source != LineageSource::kReport;
      entry->second.has_lost_link |= source == LineageSource::kLinkedManifest;
      if (ancestors.size() > entry->second.ancestors.size()) entry->second.ancestors = ancestors;
      has_new_chain |= is_new && !is_decided;
    }
    ancestors.push_back(header.chain);
    after.insert(header.chain);
  }
  return has_new_chain;
}

void ChainPlanner::set_disk_history(const ClosedChains& closed, const Lineage& lineage) {
  closed_chains_ = closed;
  disk_history_.clear();
  for (const ChainId& chain : closed.chains) disk_history_.push_back({chain});
  disk_history_.insert(disk_history_.end(), lineage.begin(), lineage.end());
}

bool ChainPlanner::add_forgotten_ancestors() {
  std::size_t index = disk_history_.size();  // Of the first chain after the last decided one.
  while (index > 0 && !order_.is_decided(disk_history_[index - 1].chain)) --index;
  if (index >= closed_chains_.chains.size() || (index == 0 && closed_chains_.is_truncated)) return false;
  return add_lineage(disk_history_, LineageSource::kReport);
}

bool ChainPlanner::add_logged_reports() {
  bool has_new_chain = false;
  for (const auto& [chain, lineage] : order_.get_reports())
    has_new_chain |= add_lineage(lineage, LineageSource::kReport);
  return has_new_chain;
}

Lineage ChainPlanner::find_unlogged_report() const {
  const auto has_heard_of_chain = [this](const ChainHeader& header) {
    return !header.after.empty() && !order_.is_decided(header.chain);
  };
  Lineage report(disk_history_.begin() + std::ssize(closed_chains_.chains), disk_history_.end());
  if (std::ranges::none_of(report, has_heard_of_chain) || order_.is_decided(report.back().chain)) return {};
  const auto logged = order_.get_reports().find(report.back().chain);
  if (logged == order_.get_reports().end()) return report;
  // Another gateway may have logged a later report.
  return list_named_chains(report).size() > list_named_chains(logged->second).size() ? report : Lineage();
}

// If older records have expired, the disk's undecided chains before a linked one get the ordinals that no
// chain has. Release 0.3.0 can close a chain before an older, undecided one, which then follows it in
// disk_history_. So the search skips the ordinals of the disk's own chains.
std::vector<ChainDecision> ChainPlanner::restore_lost_ordinals() const {
  std::set<std::uint64_t> disk_ordinals;
  for (const ChainHeader& header : disk_history_) {
    if (const auto ordinal = order_.find_ordinal(header.chain)) disk_ordinals.insert(*ordinal);
  }
  std::vector<ChainDecision> decisions;
  std::uint64_t ordinal = 0;
  for (const ChainHeader& header : std::views::reverse(disk_history_)) {
    if (order_.is_decided(header.chain)) {
      ordinal = order_.find_ordinal(header.chain).value_or(ordinal);
      continue;
    }
    while (ordinal > 1 && disk_ordinals.contains(ordinal - 1)) --ordinal;
    if (ordinal <= 1 || order_.list_ordinals().contains(ordinal - 1)) continue;
    decisions.push_back({.chain = header.chain, .ordinal = --ordinal});
    disk_ordinals.insert(ordinal);
  }
  return decisions;
}

void ChainPlanner::erase_decided_chains() {
  last_addition_ = {};
  std::erase_if(statements_, [this](const auto& entry) {
    return order_.is_decided(entry.first) && entry.first != order_.get_head().chain;
  });
}

ChainSummary ChainPlanner::compose_summary(const Lineage& lineage) const {
  ChainSummary summary{.head = order_.get_head().chain};
  const std::vector<ChainId> named_chains = list_named_chains(lineage);
  std::ranges::copy_if(named_chains, std::back_inserter(summary.decided),
                       [this](const ChainId& chain) { return order_.is_decided(chain); });
  for (const Statement* statement : list_undecided(order_)) {
    if (std::ranges::count(named_chains, statement->header.chain) == 0)
      summary.undecided.push_back(statement->header.chain);
  }
  return summary;
}

std::vector<ChainHeader> ChainPlanner::list_undecided_headers() const {
  std::vector<ChainHeader> headers;
  for (const Statement* statement : list_undecided(order_)) headers.push_back(statement->header);
  return headers;
}

bool ChainPlanner::has_sign_of_loss(std::uint64_t head_push_count) const {
  const Statements undecided = list_undecided(order_);
  if (undecided.empty()) return false;
  const Statement* newest = find_newest();
  const ChainId& head = order_.get_head().chain;
  const bool lacks_pushes = std::ranges::any_of(undecided, [&](const Statement* statement) {
    return !statement->ancestors.empty() && statement->ancestors.back() == head &&
           statement->header.parent_push_count < head_push_count;
  });
  return lacks_pushes || newest == nullptr || (head != kInitialChain && !newest->has_ancestor(head)) ||
         list_undecided_ancestors(order_, *newest).size() + 1 < undecided.size();
}

std::vector<ChainDecision> ChainPlanner::plan_decisions(NodeDecommission decommission) const {
  const bool is_in_service = decommission == NodeDecommission::kNone;
  if (std::vector<ChainDecision> restored = restore_lost_ordinals(); !restored.empty()) return restored;
  const Statement* newest = find_newest();
  if (list_undecided(order_).empty() || (newest == nullptr && is_in_service)) return {};
  // The links of its ancestors may be lost too, and only the node's report names those.
  if (disk_history_.empty() && is_in_service &&
      std::ranges::any_of(list_undecided(order_), &Statement::has_lost_link))
    return {};
  ChainOrder order = order_;
  std::vector<ChainDecision> decisions;
  const auto decide_chain = [&](const Statement& statement, ChainVerdict verdict, Range conflicts = {}) {
    ChainDecision& decision = decisions.emplace_back(ChainDecision{
        statement.header.chain, verdict, statement.header.start_time, 0, order.get_head().chain, conflicts});
    if (decision.get_verdict() != ChainVerdict::kExclude) decision.ordinal = order.get_head().ordinal + 1;
    order.apply_decision(decision);
  };
  while (const Statement* next = select_next_link(order, newest)) {
    const Statements ancestors = list_undecided_ancestors(order, *next);
    const auto last_vetoed =
        std::find_if(ancestors.rbegin(), ancestors.rend(), [&](const Statement* ancestor) {
          return appears_older_than_head(ancestor->header, order.get_head(), next->header);
        });
    const std::uint64_t head_ordinal = order.get_head().ordinal;
    for (const Statement* ancestor : std::span(ancestors.begin(), last_vetoed.base()))
      decide_chain(*ancestor, ChainVerdict::kExclude,
                   find_conflicting_ordinals(order, ancestor->after, head_ordinal));
    for (const Statement* ancestor : std::span(last_vetoed.base(), ancestors.end()))
      decide_chain(*ancestor, ChainVerdict::kAdopt);
    decide_chain(*next, ChainVerdict::kLink);
  }
  if (newest == nullptr && decommission != NodeDecommission::kForced)
    return decisions;  // One of the rest may be running.
  // A remaining chain may have had a lost ordinal, which only the node's report can tell.
  if (disk_history_.empty() && is_in_service && order.list_ordinals().size() < order.get_head().ordinal)
    return decisions;
  for (const Statement* statement : list_undecided(order)) decide_chain(*statement, ChainVerdict::kExclude);
  return decisions;
}

ChainPlanner::Statements ChainPlanner::list_undecided(const ChainOrder& order) const {
  Statements undecided;
  for (const auto& [chain, statement] : statements_) {
    if (!order.is_decided(chain)) undecided.push_back(&statement);
  }
  return undecided;
}

ChainPlanner::Statements ChainPlanner::list_undecided_ancestors(const ChainOrder& order,
                                                                const Statement& statement) const {
  Statements ancestors;
  for (const ChainId& chain : statement.ancestors) {
    if (!order.is_decided(chain) && statements_.contains(chain)) ancestors.push_back(&statements_.at(chain));
  }
  return ancestors;
}

const ChainPlanner::Statement* ChainPlanner::find_newest() const {
  const Statements undecided = list_undecided(order_);
  for (const auto& entry : statements_) {
    const auto is_covered = [&](const ChainId& chain) {
      return chain == entry.first || entry.second.is_after(chain);
    };
    if (is_covered(order_.get_head().chain) && std::ranges::all_of(undecided, [&](const Statement* other) {
          return is_covered(other->header.chain);
        }))
      return &entry.second;
  }
  return nullptr;
}

// Any chain that passes the guard is safe to link. Of several, this takes the one that excludes least.
const ChainPlanner::Statement* ChainPlanner::select_next_link(const ChainOrder& order,
                                                              const Statement* newest) const {
  const auto is_after_head = [&](const Statement* statement) {
    return statement->is_after(order.get_head().chain);
  };
  const auto is_on_current_disk = [&](const Statement* statement) {
    return newest != nullptr && (statement == newest || newest->has_ancestor(statement->header.chain));
  };
  Statements candidates = list_undecided(order);
  std::erase_if(candidates, [&](const Statement* statement) {
    const Statements ancestors = list_undecided_ancestors(order, *statement);
    const bool has_pushes =
        statement->has_manifest || std::ranges::any_of(ancestors, &Statement::has_manifest);
    return !is_after_head(statement) || std::ranges::any_of(ancestors, is_after_head) ||
           !(has_pushes || is_on_current_disk(statement));
  });
  const auto next = std::ranges::min_element(candidates, {}, [&](const Statement* statement) {
    const auto older_count = std::ranges::count_if(
        candidates, [&](const Statement* other) { return statement->is_after(other->header.chain); });
    return std::tuple(older_count, is_on_current_disk(statement), statement->header.start_time);
  });
  return next == candidates.end() ? nullptr : *next;
}

}  // namespace obt
