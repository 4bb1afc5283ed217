#include "push/sink/spill_cleaner.h"

#include "publication/spilled_payload.h"

namespace obt {
namespace {

constexpr Duration kCleanupInterval = 1h;
// Lets a running gateway remove its own chunks first, and limits the rate of listings.
constexpr Duration kCleanupDelay = 5s;
constexpr Duration kRelistingDelay = 1min;

bool is_payload_obsolete(const Catalog& catalog, const TransferId& id) {
  const std::optional<TransferStatus> status = catalog.read_status(id);
  return status && is_final(get_reported_state(*status));
}

}  // namespace

std::set<TransferId> remove_final_chunks(ObjectStore& store, const Catalog& catalog,
                                         const std::set<std::string>& skipped_gateways) {
  std::set<TransferId> pending_ids;
  for (const std::string& gateway_name : store.list_children(kSpillKey)) {
    if (skipped_gateways.contains(gateway_name)) continue;
    const std::string key = fmt::format("{}/{}", kSpillKey, gateway_name);
    std::map<TransferId, std::vector<BlockingJob>> removals;
    for (const std::string& name : store.list_children(key)) {
      if (const std::optional<SpillChunk> chunk = parse_chunk_name(name))
        removals[chunk->descriptor.id].emplace_back(
            [&, chunk] { store.remove_record(chunk->format_key(key)); });
    }
    for (const auto& [id, jobs] : removals) {
      if (is_payload_obsolete(catalog, id)) {
        store.run_jobs(jobs);
      } else {
        pending_ids.insert(id);
      }
    }
  }
  return pending_ids;
}

SpillCleaner::SpillCleaner(const NodeContext& context, PeerTable& peers, const Catalog& catalog,
                           ObjectStore& store, std::function<bool()> is_catalog_current)
    : context_(context),
      peers_(peers),
      catalog_(catalog),
      store_(store),
      is_catalog_current_(std::move(is_catalog_current)),
      job_(context.loop, context.problems,
           {.subject = "spill cleanup", .action = "remove the chunks of final transfers below spill/"},
           [this] { return prepare_cleanup(); }) {
  peers.ownership_observers.add_observer([this] { schedule_cleanup(); });
  schedule_cleanup();
}

void SpillCleaner::schedule_cleanup() { job_.schedule_attempt(kCleanupDelay); }

void SpillCleaner::handle_outcome(const TransferId& id) {
  if (pending_ids_.erase(id) > 0 || job_.is_running()) schedule_cleanup();
  // A silent gateway may have spilled since the last listing.
  if (peers_.get_open_gateways().size() + 1 < context_.cluster.list_nodes(Role::kArchive).size())
    job_.schedule_attempt(kRelistingDelay);
}

JobAttempt SpillCleaner::prepare_cleanup() {
  if (!is_catalog_current_()) {
    job_.schedule_attempt(kCleanupDelay);
    return {};
  }
  const auto pending_ids = std::make_shared<std::set<TransferId>>();
  // A running gateway removes its own chunks, which it may read until it learns of the outcome.
  std::set<std::string> running_gateways;
  for (const NodeId gateway : peers_.get_open_gateways()) running_gateways.insert(context_.get_name(gateway));
  return {[=, this] { *pending_ids = remove_final_chunks(store_, catalog_, running_gateways); },
          [this, pending_ids] {
            pending_ids_ = std::move(*pending_ids);
            // The return of a missing file makes its chunks obsolete, but is no outcome.
            job_.schedule_attempt(pending_ids_.empty() ? kCleanupInterval : kRelistingDelay);
          }};
}

}  // namespace obt
