#include "custody/ledger/ledger_scan.h"

namespace obt {
namespace {

constexpr Duration kBatchInterval = 2ms;

}  // namespace

LedgerScan::LedgerScan(EventLoop& loop, Ledger& ledger, Ledger::EntryHandler visitor)
    : ledger_(ledger), visitor_(std::move(visitor)), batch_timer_(loop, [this] { continue_scans(); }) {}

void LedgerScan::start() {
  for (const NodeId orbital_node : ledger_.list_orbital_nodes()) start(orbital_node);
}

void LedgerScan::start(NodeId orbital_node) {
  const auto [scan, is_new] = scans_.try_emplace(orbital_node);
  scan->second.is_repeat_due = !is_new;
  if (is_new) visit_batch(orbital_node);
}

void LedgerScan::visit_batch(NodeId orbital_node) {
  Progress& progress = scans_.at(orbital_node);
  for (std::size_t count = 0; count < kBatchEntryCount; ++count) {
    if (CustodyEntry* entry = ledger_.find_next_entry(orbital_node, progress.last_id)) {
      progress.last_id = entry->id;
      visitor_(*entry);
    } else if (progress.is_repeat_due) {
      progress = {};
    } else {
      scans_.erase(orbital_node);
      return;
    }
  }
  batch_timer_.arm_after(kBatchInterval);
}

void LedgerScan::continue_scans() {
  auto scan = scans_.upper_bound(last_node_);
  if (scan == scans_.end()) scan = scans_.begin();
  last_node_ = scan->first;
  visit_batch(last_node_);
  if (!scans_.empty()) batch_timer_.arm_after(kBatchInterval);
}

}  // namespace obt
