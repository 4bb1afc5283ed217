#include "custody/order/lineage.h"

namespace obt {
namespace {

constexpr std::size_t kRecentClosedChainCount = 16;
constexpr std::size_t kMaximumClosedChainCount = 1024;  // Every ChainReport carries them.

bool contains_chain(const std::vector<ChainId>& chains, const ChainId& chain) {
  return std::ranges::find(chains, chain) != chains.end();
}

}  // namespace

void ClosedChains::add_dropped_chains(const Lineage& previous_lineage, const Lineage& lineage,
                                      std::set<ChainId> pending_chains,
                                      const std::set<ChainId>& visible_chains) {
  for (const ChainHeader& header : previous_lineage) {
    if (std::ranges::count(lineage, header.chain, &ChainHeader::chain) == 0) chains.push_back(header.chain);
  }
  if (chains.size() <= kRecentClosedChainCount) return;
  const auto erase_finished_chains = [&](const std::set<ChainId>& retained_chains) {
    const auto first_recent = chains.end() - kRecentClosedChainCount;
    const auto is_finished = [&](const ChainId& chain) {
      return !pending_chains.contains(chain) && !retained_chains.contains(chain);
    };
    chains.erase(std::remove_if(chains.begin(), first_recent, is_finished), first_recent);
  };
  erase_finished_chains(visible_chains);
  if (chains.size() > kMaximumClosedChainCount) erase_finished_chains({});
  if (chains.size() > kMaximumClosedChainCount)
    chains.erase(chains.begin(), chains.end() - kMaximumClosedChainCount);
  for (const ChainId& chain : chains) pending_chains.erase(chain);
  for (const ChainHeader& header : lineage) pending_chains.erase(header.chain);
  pending_chains.erase(kInitialChain);
  is_truncated = !pending_chains.empty();
}

std::vector<ChainId> list_named_chains(const Lineage& lineage) {
  std::vector<ChainId> chains;
  for (const ChainHeader& header : lineage) {
    chains.insert(chains.end(), header.after.begin(), header.after.end());
    chains.push_back(header.chain);
  }
  return chains;
}

Lineage apply_summary(Lineage lineage, const ChainSummary& summary) {
  OBT_CHECK(!lineage.empty());
  const ChainId own_chain = lineage.back().chain;
  const auto add_chain = [&](const ChainId& chain) {
    if (chain != kInitialChain && !contains_chain(list_named_chains(lineage), chain))
      lineage.back().after.push_back(chain);
  };
  add_chain(summary.head);
  std::ranges::for_each(summary.undecided, add_chain);

  const auto is_closed = [&](const ChainId& chain) { return is_chain_closed(chain, summary); };
  for (ChainHeader& header : lineage) {
    std::erase_if(header.after, is_closed);
    if (header.chain == summary.head) header = {header.chain, header.after};
  }
  // Only a prefix is dropped, because ClosedChains::chains followed by the lineage is the disk's order.
  const auto first_retained = std::ranges::find_if(lineage, [&](const ChainHeader& header) {
    return header.chain == own_chain || !is_closed(header.chain) || !header.after.empty();
  });
  lineage.erase(lineage.begin(), first_retained);
  return lineage;
}

bool is_chain_closed(const ChainId& chain, const ChainSummary& summary) {
  return chain != summary.head && contains_chain(summary.decided, chain);
}

}  // namespace obt
