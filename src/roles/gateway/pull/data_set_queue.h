// The data sets of one orbital node that have pulls without tickets, and which of those are due.
#pragma once

#include "custody/messaging/node_context.h"
#include "roles/gateway/pull/data_set.h"

namespace obt {

void remove_indices_below(DataSet& data_set, std::uint64_t end);

class DataSetQueue {
 public:
  // The shards at `indices` get their tickets in the next record.
  struct Expansion {
    std::shared_ptr<const DataSet> data_set;
    IntervalSet indices;
  };
  // How many more tickets the stream of a data set should have. SIZE_MAX: another request waits behind it.
  using DemandReader = std::function<std::size_t(const DataSet&)>;

  DataSetQueue(CustodyStore& local_store, NodeId orbital_node)
      : local_store_(local_store), orbital_node_(orbital_node) {}

  void restore_state();  // At start-up.
  void erase_state();

  // These two apply the log. Its epoch tells which data sets a restored store has lost.
  void apply_record(const PullRecord& record, std::uint64_t epoch);
  void store_state();

  bool empty() const { return entries_.empty(); }
  bool contains(const TransferId& data_set_id) const;
  std::uint64_t count_waiting_pulls(std::span<const std::string> stream_prefixes) const;
  DataSetList list_data_sets() const;
  std::vector<DataSet> list_unlogged_data_sets(std::uint64_t epoch) const;
  // Makes the pull and its predecessors due. Returns false if no data set has the pull.
  bool request_ticket(const TransferId& id);
  std::vector<Expansion> select_expansions(std::size_t limit, const DemandReader& get_demand) const;

 private:
  struct Entry {
    std::shared_ptr<const DataSet> data_set;
    std::uint64_t epoch = 0;
    std::uint64_t requested_end = 0;
  };

  void set_data_set(Entry& entry, DataSet data_set);

  CustodyStore& local_store_;

  NodeId orbital_node_;
  std::vector<Entry> entries_;  // In the order of the log.
  bool has_changed_ = false;
};

// How many pulls of the data set's stream should have tickets, so that stations can prefetch and the uplink
// never waits.
std::size_t compute_ticket_window(const NodeContext& context, const DataSet& data_set, bool is_in_contact);

}  // namespace obt
