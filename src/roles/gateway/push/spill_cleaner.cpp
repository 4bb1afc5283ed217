#include "roles/gateway/push/spill_cleaner.h"

#include "archive/publication/spilled_payload.h"
#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

constexpr Duration kCleanupInterval = 1h;
// Lets a running gateway remove its own chunks first, and limits the rate of listings.
constexpr Duration kCleanupDelay = 5s;
constexpr Duration kRelistingDelay = 1min;
constexpr ProblemKind kOrphanedSpill{"orphaned_spill"};

}  // namespace

bool SpillCleaner::is_payload_obsolete(const TransferId& id) const {
  const std::optional<TransferStatus> push = catalog_.read_status(id);
  return push && is_final(push->state) &&
         allows_release(files_.read_file_states({&*push, 1}).front().condition);
}

SpillCleaner::ChunkSizes SpillCleaner::remove_final_chunks(const std::set<std::string>& skipped_gateways,
                                                           const std::set<TransferId>& held_ids) const {
  ChunkSizes chunk_sizes;
  for (const std::string& gateway_name : store_.list_children(kSpillKey)) {
    if (skipped_gateways.contains(gateway_name)) continue;
    const std::string key = fmt::format("{}/{}", kSpillKey, gateway_name);
    std::map<TransferId, std::vector<BlockingJob>> removals;
    for (const std::string& name : store_.list_children(key)) {
      const std::optional<SpillChunk> chunk = parse_chunk_name(name);
      if (!chunk) continue;
      removals[chunk->descriptor.id].emplace_back(
          [&, chunk] { store_.remove_record(chunk->format_key(key)); });
      chunk_sizes[gateway_name][chunk->descriptor.id] += chunk->size_bytes;
    }
    for (const auto& [id, jobs] : removals) {
      if (held_ids.contains(id) || !is_payload_obsolete(id)) continue;
      store_.run_jobs(jobs);
      chunk_sizes[gateway_name].erase(id);
    }
  }
  return chunk_sizes;
}

void SpillCleaner::search_pushes(ChunkSizes chunk_sizes) {
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    if (gateway != context_.self && !context_.policy->is_decommissioned(gateway))
      chunk_sizes.erase(context_.get_name(gateway));
  }
  TransferLookup lookup;
  for (auto& [gateway_name, sizes] : chunk_sizes) {
    // The time between two listings lets the stations repeat their manifests.
    std::erase_if(sizes, [this](const auto& entry) { return !pending_ids_.contains(entry.first); });
    for (const auto& [id, size_bytes] : sizes) lookup.ids.push_back(id);
  }
  fleet_.find_transfers(lookup, [this, chunk_sizes](const RpcResult<TransferSearch>& result) {
    if (!result.error && result.reply.warning.empty()) report_orphaned_chunks(chunk_sizes, result.reply);
  });
}

// A lost disk or machine can return with the manifest, and these chunks may then be the last copy. So only an
// operator can delete them.
void SpillCleaner::report_orphaned_chunks(ChunkSizes chunk_sizes, const TransferSearch& search) {
  std::set<std::string> stale_subjects = std::exchange(problem_subjects_, {});
  for (auto& [gateway_name, sizes] : chunk_sizes) {
    std::erase_if(sizes, [&](const auto& entry) { return search.transfers.contains(entry.first); });
    if (sizes.empty()) continue;
    const auto& [id, size_bytes] = *sizes.begin();
    const std::string key = fmt::format("{}/{}", kSpillKey, gateway_name);
    context_.problems.report_problem(
        kOrphanedSpill,
        {.subject = key,
         .message =
             fmt::format("{} in the store has {} bytes of push {}, which {} does not know "
                         "(unknown_push_count={})",
                         key, size_bytes, to_string(id), context_.get_name(context_.self), sizes.size()),
         .remedy = fmt::format("If no node knows `obt status {}` and no lost disk will return, delete {}/{}* "
                               "from the store.",
                               to_string(id), key, format_hex(encode_value(id)))});
    problem_subjects_.insert(key);
    stale_subjects.erase(key);
  }
  for (const std::string& subject : stale_subjects) context_.problems.clear_problem(kOrphanedSpill, subject);
}

SpillCleaner::SpillCleaner(const NodeContext& context, PeerTable& peers, FleetReader& fleet, Catalog& catalog,
                           const std::shared_ptr<ObjectStore>& store, ReleaseGate& release_gate,
                           std::function<bool()> is_catalog_current)
    : context_(context),
      peers_(peers),
      fleet_(fleet),
      catalog_(catalog),
      store_(*store),
      files_(catalog, store),
      release_gate_(release_gate),
      is_catalog_current_(std::move(is_catalog_current)),
      job_(context.loop, context.problems,
           {.subject = "spill cleanup", .action = "remove the chunks of final transfers below spill/"},
           [this] { return prepare_cleanup(); }) {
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
  const auto chunk_sizes = std::make_shared<ChunkSizes>();
  // A running gateway removes its own chunks, which it may read until it learns of the outcome.
  std::set<std::string> running_gateways;
  for (const NodeId gateway : peers_.get_open_gateways()) running_gateways.insert(context_.get_name(gateway));
  // This gateway signals custody of its chunks until it releases the push, which can wait for the mirror.
  std::set<TransferId> held_ids;
  for (const PayloadDescriptor& descriptor : context_.store.list_payloads()) held_ids.insert(descriptor.id);
  return {[=, this] { *chunk_sizes = remove_final_chunks(running_gateways, held_ids); },
          [this, chunk_sizes] {
            search_pushes(*chunk_sizes);
            pending_ids_.clear();
            for (const auto& [gateway_name, sizes] : *chunk_sizes) {
              for (const auto& [id, size_bytes] : sizes) pending_ids_.insert(id);
            }
            // The gate names the remedy for a decided push whose file is absent or damaged.
            for (const TransferId& id : pending_ids_) release_gate_.request_read(id);
            // The return of a missing file makes its chunks obsolete, but is no outcome.
            job_.schedule_attempt(pending_ids_.empty() ? kCleanupInterval : kRelistingDelay);
          }};
}

}  // namespace obt
