// How an orbital node updates its lineage with what a gateway tells it.
#pragma once

#include <set>

#include "format/manifest/chain.h"

namespace obt {

// A gateway's answer to a lineage. It may be lost, repeated or outdated.
struct ChainSummary {
  ChainId head{};
  std::vector<ChainId> decided;    // The linked and excluded chains that the lineage names.
  std::vector<ChainId> undecided;  // The undecided chains that the lineage does not name.

  OBT_FIELDS(head, decided, undecided)
};

// Of the chains that a disk's lineage has dropped because they were decided, the last ones, those with
// pending pushes, and those with a stream's last visible push. They order the chains again if the store loses
// those decisions.
struct ClosedChains {
  std::vector<ChainId> chains;  // Oldest first.
  bool is_truncated = false;    // It lacks a chain that has a pending push.

  void add_dropped_chains(const Lineage& previous_lineage, const Lineage& lineage,
                          std::set<ChainId> pending_chains, const std::set<ChainId>& visible_chains);
  OBT_FIELDS(chains, is_truncated)
};

// Every chain that has a header in the lineage or that a header comes after.
std::vector<ChainId> list_named_chains(const Lineage& lineage);
// Adds what the last header's process has now heard of, and drops what no decision needs any more.
Lineage apply_summary(Lineage lineage, const ChainSummary& summary);
// Whether the log has moved beyond the chain, so that further pushes in it would be superseded.
bool is_chain_closed(const ChainId& chain, const ChainSummary& summary);

}  // namespace obt
