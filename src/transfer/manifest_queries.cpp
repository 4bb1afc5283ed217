#include "transfer/manifest_queries.h"

#include "transfer/messages.h"
#include "transfer/transfer_factory.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumAppendedBytes = kMaximumControlMessageBytes / 4;

// After a clock step, the newer branch of a fork has the lower ids and could fill the list by itself. So the
// first transfer of each process goes first, unless its predecessor is here too.
void move_branch_roots_first(Ledger& ledger, std::vector<CustodyEntry*>& entries) {
  std::vector<TransferId> root_ids;
  for (const CustodyEntry* entry : entries) {
    const std::optional<TransferId>& predecessor = entry->manifest->predecessor;
    if (predecessor && ledger.find_entry(*predecessor) != nullptr) continue;
    if (std::ranges::none_of(root_ids, std::bind_front(have_same_process_tag, entry->id)))
      root_ids.push_back(entry->id);
  }
  std::ranges::stable_partition(
      entries, [&](const CustodyEntry* entry) { return std::ranges::binary_search(root_ids, entry->id); });
}

}  // namespace

std::vector<CustodyEntry*> list_stream_entries(Ledger& ledger, NodeId orbital_node, Direction direction,
                                               std::string_view stream) {
  std::vector<CustodyEntry*> entries = ledger.list_entries(orbital_node);
  std::erase_if(entries, [&](const CustodyEntry* entry) {
    return entry->direction != direction || !entry->manifest || entry->manifest->stream != stream;
  });
  return entries;
}

void append_manifests(ManifestList& list, std::span<CustodyEntry* const> entries) {
  std::size_t size_bytes = 0;
  for (const CustodyEntry* entry : entries) {
    if (entry->is_tentative) continue;
    size_bytes += encode_tagged(*entry->manifest).size();
    if (size_bytes > kMaximumAppendedBytes) return;
    list.manifests.push_back(*entry->manifest);
  }
}

void serve_manifest_queries(CustodyAgent& agent) {
  agent.router.add_handler<ManifestQuery>([&agent](const MessageOrigin& origin, const ManifestQuery& query) {
    if (!agent.context.is_gateway(origin.node)) return;
    ManifestList list{.query_nonce = query.nonce};
    for (const Direction direction : {Direction::kPush, Direction::kPull}) {
      std::vector<CustodyEntry*> entries =
          list_stream_entries(agent.ledger, query.orbital_node, direction, query.stream);
      if (direction == Direction::kPush) move_branch_roots_first(agent.ledger, entries);
      append_manifests(list, entries);
    }
    agent.router.send_message(origin.node, list);
  });
}

}  // namespace obt
