#include "archive/status/transfer_digest.h"

namespace obt {
namespace {

constexpr std::size_t kDigestExampleCount = 50;
constexpr std::size_t kDigestRefusalCount = 200;

void append_statuses(std::vector<TransferStatus>& statuses, std::vector<TransferStatus> others) {
  std::ranges::move(others, std::back_inserter(statuses));
}

}  // namespace

TransferDigest create_transfer_digest(const Catalog& catalog, std::span<const std::string> node_names,
                                      const NodeNameFilter& filter,
                                      const std::vector<std::string>& stream_prefixes) {
  const CatalogQuery query{.stream_prefixes = stream_prefixes, .node_filter = filter};
  TransferDigest digest{
      filter || !stream_prefixes.empty() ? catalog.count_statuses(query) : catalog.get_counts(),
      catalog.create_pending_digest(kDigestExampleCount, filter)};
  if (!stream_prefixes.empty()) digest.pending.single_copy_bytes = catalog.sum_single_copy_bytes(query);
  if (digest.counts.by_state[TransferState::kRefused] == 0) return digest;
  const CatalogPage page = catalog.list_statuses(
      {.states = {TransferState::kRefused}, .limit = kDigestRefusalCount, .node_filter = filter});
  digest.refusals.assign(page.statuses.rbegin(), page.statuses.rend());
  for (const std::string& name : node_names) {
    if (!page.is_truncated || std::ranges::count(page.statuses, name, &TransferStatus::node_name) > 0)
      continue;
    append_statuses(
        digest.refusals,
        catalog.list_statuses({.node_name = name, .states = {TransferState::kRefused}, .limit = 1}).statuses);
  }
  return digest;
}

void merge_transfer_digest(TransferDigest& total, TransferDigest part) {
  for (const auto& [state, count] : part.counts.by_state) total.counts.by_state[state] += count;
  total.counts.deleted_count += part.counts.deleted_count;
  total.pending.blocked_stream_count += part.pending.blocked_stream_count;
  total.pending.at_risk_count += part.pending.at_risk_count;
  total.pending.single_copy_bytes += part.pending.single_copy_bytes;
  append_statuses(total.pending.blocking_transfers, std::move(part.pending.blocking_transfers));
  append_statuses(total.pending.at_risk_transfers, std::move(part.pending.at_risk_transfers));
  append_statuses(total.pending.single_copy_transfers, std::move(part.pending.single_copy_transfers));
  append_statuses(total.refusals, std::move(part.refusals));
}

}  // namespace obt
