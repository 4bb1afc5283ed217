#include "roles/gateway/pull/data_set_queue.h"

#include "base/security/stream_prefixes.h"
#include "custody/messaging/planned_rate.h"
#include "custody/store/node_records.h"
#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr std::size_t kMinimumTicketWindow = 8;
constexpr std::size_t kMaximumTicketWindow = 1024;
constexpr Duration kPlannedLookahead = 30min;
constexpr Duration kContactLookahead = 1min;
constexpr std::size_t kLookaheadPassCount = 4;

struct StoredDataSet {
  DataSet data_set;
  std::uint64_t epoch = 0;

  OBT_FIELDS(data_set, epoch)
};

std::string format_data_sets_record(NodeId orbital_node) { return fmt::format("data_sets/{}", orbital_node); }

}  // namespace

void remove_indices_below(DataSet& data_set, std::uint64_t end) {
  data_set.indices.remove_range({0, end});
  data_set.replacement_keys.erase(data_set.replacement_keys.begin(),
                                  data_set.replacement_keys.lower_bound(end));
}

void DataSetQueue::restore_state() {
  for (auto& [data_set, epoch] :
       read_node_record<std::vector<StoredDataSet>>(local_store_, format_data_sets_record(orbital_node_)))
    entries_.push_back({std::make_shared<DataSet>(std::move(data_set)), epoch});
}

void DataSetQueue::erase_state() {
  has_changed_ |= !std::exchange(entries_, {}).empty();
  store_state();
}

bool DataSetQueue::contains(const TransferId& data_set_id) const {
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.data_set->request.id == data_set_id; });
}

std::uint64_t DataSetQueue::count_waiting_pulls(std::span<const std::string> stream_prefixes) const {
  std::uint64_t count = 0;
  for (const Entry& entry : entries_) {
    if (covers_name(stream_prefixes, entry.data_set->request.stream))
      count += entry.data_set->indices.count_bytes();
  }
  return count;
}

void DataSetQueue::set_data_set(Entry& entry, DataSet data_set) {
  entry.data_set = std::make_shared<DataSet>(std::move(data_set));
  has_changed_ = true;
}

void DataSetQueue::apply_record(const PullRecord& record, std::uint64_t epoch) {
  const auto find_entry = [this](const TransferId& id) {
    return std::ranges::find(entries_, id, [](const Entry& entry) { return entry.data_set->request.id; });
  };
  for (DataSet data_set : record.data_sets) {
    Entry entry;
    // A new epoch repeats the log, whose later records about the data set may be lost.
    if (const auto known = find_entry(data_set.request.id); known != entries_.end()) {
      entry = *known;
      data_set.indices &= entry.data_set->indices;
      entries_.erase(known);
    }
    entry.epoch = epoch;
    set_data_set(entries_.emplace_back(entry), std::move(data_set));
  }
  for (const auto& [id, end] : record.data_set_ends) {
    const auto entry = find_entry(id);
    if (entry == entries_.end()) continue;
    DataSet data_set = *entry->data_set;
    remove_indices_below(data_set, end);
    set_data_set(*entry, std::move(data_set));
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.data_set->indices.empty(); });
}

void DataSetQueue::store_state() {
  if (!std::exchange(has_changed_, false)) return;
  std::vector<StoredDataSet> stored;
  stored.reserve(entries_.size());
  for (const Entry& entry : entries_) stored.push_back({*entry.data_set, entry.epoch});
  put_node_record(local_store_, format_data_sets_record(orbital_node_), stored);
}

DataSetList DataSetQueue::list_data_sets() const {
  DataSetList data_sets;
  for (const Entry& entry : entries_) data_sets.push_back(entry.data_set);
  return data_sets;
}

std::vector<DataSet> DataSetQueue::list_unlogged_data_sets(std::uint64_t epoch) const {
  std::vector<DataSet> data_sets;
  for (const Entry& entry : entries_) {
    if (entry.epoch < epoch) data_sets.push_back(*entry.data_set);
  }
  return data_sets;
}

bool DataSetQueue::request_ticket(const TransferId& id) {
  for (Entry& entry : entries_) {
    const std::optional<std::uint64_t> index = find_shard_index(*entry.data_set, id);
    if (!index) continue;
    entry.requested_end = std::max(entry.requested_end, *index + 1);
    for (Entry& earlier : std::span(entries_.data(), &entry)) {
      if (earlier.data_set->request.stream == entry.data_set->request.stream)
        earlier.requested_end = UINT64_MAX;
    }
    return true;
  }
  return false;
}

std::vector<DataSetQueue::Expansion> DataSetQueue::select_expansions(std::size_t limit,
                                                                     const DemandReader& get_demand) const {
  std::vector<Expansion> expansions;
  std::set<std::string> streams;  // Only the first data set of each has a turn.
  for (const Entry& entry : entries_) {
    const DataSet& data_set = *entry.data_set;
    if (!streams.insert(data_set.request.stream).second) continue;
    const std::size_t count = std::min<std::size_t>(
        limit, std::max<std::size_t>(get_demand(data_set),
                                     (data_set.indices & Range{0, entry.requested_end}).count_bytes()));
    if (count == 0) continue;
    expansions.push_back({entry.data_set, data_set.indices.get_prefix(count)});
    limit -= expansions.back().indices.count_bytes();
  }
  return expansions;
}

std::size_t compute_ticket_window(const NodeContext& context, const DataSet& data_set, bool is_in_contact) {
  // To admit a deadline, the node needs all pulls that have it.
  if (data_set.request.deadline) return SIZE_MAX;
  const NodeId node = data_set.request.orbital_node;
  const WallTime now = context.get_wall_time();
  double volume_bytes = 0;
  for (const Pass& pass : list_upcoming_passes(*context.plan, node, now, kLookaheadPassCount))
    volume_bytes += compute_pass_bytes(clip_pass(pass, now, now + kPlannedLookahead), &Contact::uplink);
  if (is_in_contact) {
    const BitRate rate = estimate_planned_rate(context, node, Direction::kPull);
    volume_bytes = std::max<double>(volume_bytes, compute_capacity_bytes(rate, kContactLookahead));
  }
  const double count =
      volume_bytes / static_cast<double>(std::max<std::uint64_t>(data_set.mean_payload_bytes, 1));
  return static_cast<std::size_t>(std::clamp<double>(count, kMinimumTicketWindow, kMaximumTicketWindow));
}

}  // namespace obt
