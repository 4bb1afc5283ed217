#include "push/sink/fork_resolver.h"

#include "transfer/manifest_queries.h"
#include "transfer/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kCompletionDelay = 50ms;

}  // namespace

ForkResolver::ForkResolver(CustodyAgent& agent, const SourceTracker& sources, ManifestCollector& collector)
    : agent_(agent), sources_(sources), collector_(collector) {
  const auto schedule_completion = [this](const CustodyEntry&) {
    if (!forks_.empty()) completion_timer_.arm_after(kCompletionDelay);
  };
  agent_.ledger.change_observers.add_observer(schedule_completion);
  agent_.ledger.release_observers.add_observer(schedule_completion);
}

void ForkResolver::resolve_fork(const Manifest& manifest, bool is_fork_evident,
                                std::function<void()> callback) {
  collector_.collect_manifests(manifest.orbital_node, manifest.stream, is_fork_evident,
                               [this, fork = Fork{manifest, std::move(callback)}](bool) {
                                 forks_.push_back(fork);
                                 completion_timer_.arm_after(0s);
                               });
}

void ForkResolver::complete_forks() {
  forks_.remove_if([this](const Fork& fork) {
    if (!is_order_known(fork.manifest)) return false;
    // The ledger's pending notifications, which tell the publisher what is orphaned, run first.
    agent_.context.loop.schedule_callback(agent_.get_time(), fork.callback);
    return true;
  });
}

// The ids of two branches come from a clock that may have stepped, so the node must say which branch it no
// longer knows. The publisher puts that one first, unless it is blocked by a missing manifest.
bool ForkResolver::is_order_known(const Manifest& first_push) const {
  const CustodyEntry* entry = agent_.ledger.find_entry(first_push.id);
  const SourceKnowledge& knowledge = sources_.get_knowledge(first_push.id);
  const bool is_reported =
      entry == nullptr || (sources_.is_confirmed(*entry) &&
                           (knowledge.source_status || knowledge.is_orphaned || entry->is_closed()));
  const std::vector<CustodyEntry*> entries =
      list_stream_entries(agent_.ledger, first_push.orbital_node, Direction::kPush, first_push.stream);
  const bool is_newest = std::ranges::any_of(entries, [&](const CustodyEntry* other) {
    return have_same_process_tag(other->id, first_push.id) && sources_.is_submitted_since_boot(other->id);
  });
  // A lost root goes before every push that the node knows, so it must not wait for their lost successors.
  const bool is_lost_root = entry != nullptr && knowledge.is_orphaned && is_branch_root(*entry);
  const auto follows_known_push = [&](const TransferId& id) {
    return std::ranges::any_of(entries, [&](const CustodyEntry* earlier) {
      return earlier->id < id && have_same_process_tag(earlier->id, id) && sources_.is_confirmed(*earlier) &&
             !sources_.get_knowledge(earlier->id).is_orphaned;
    });
  };
  return std::ranges::all_of(entries, [&](const CustodyEntry* other) {
    if (have_same_process_tag(other->id, first_push.id) || !is_branch_root(*other)) return true;
    if (is_lost_root && follows_known_push(other->id)) return true;
    const bool is_older =
        (is_newest || other->id < first_push.id) && sources_.get_knowledge(other->id).is_orphaned;
    return is_reported && sources_.is_confirmed(*other) && !is_older;
  });
}

bool ForkResolver::is_branch_root(const CustodyEntry& entry) const {
  const std::optional<TransferId>& predecessor_id = entry.manifest->predecessor;
  const CustodyEntry* predecessor = predecessor_id ? agent_.ledger.find_entry(*predecessor_id) : nullptr;
  return predecessor == nullptr || !predecessor->manifest;
}

}  // namespace obt
