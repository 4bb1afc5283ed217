// Faults in the memory for a fast downlink's buffers, at both ends, shortly before each planned pass.
//
// In a virtual machine the first access to a huge page can block the event loop for 35 ms, which idles the
// link. The allocator keeps freed memory until the node is idle. See journal/short-passes.md.
#pragma once

#include "custody/ledger/custody_agent.h"
#include "roles/common/plan_keeper.h"

namespace obt {

class HeapPrefaulter {
 public:
  HeapPrefaulter(CustodyAgent& agent, PlanKeeper& plans);

 private:
  void prepare_next_pass();
  std::uint64_t estimate_backlog_bytes() const;  // Up to the most that is ever prefaulted.
  bool has_space_contact() const;
  void prefault_memory(std::uint64_t size_bytes);

  CustodyAgent& agent_;
  Timer timer_{agent_.context.loop, [this] { prepare_next_pass(); }};
};

}  // namespace obt
