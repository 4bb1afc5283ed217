#include "programs/lab/simulator/history_minimizer.h"

#include "programs/lab/simulator/history_fields.h"
#include "programs/lab/simulator/seed_sweep.h"

namespace obt {
namespace {

using Edit = std::function<void(History&)>;  // It has no effect if an earlier edit has removed its target.

// Their defaults are valid in every history. Without its `duration`, for example, a fault would never end.
constexpr auto kRemovableFieldNames = std::to_array<std::string_view>({"mtu",
                                                                       "protocol",
                                                                       "ground_protocol",
                                                                       "overlaps_submissions",
                                                                       "uses_data_sets",
                                                                       "reorder_fraction",
                                                                       "duplicate_fraction",
                                                                       "ground_loss_fraction",
                                                                       "maximum_work_delay",
                                                                       "is_store_on_gateway_disk",
                                                                       "storage_bytes",
                                                                       "backhaul_mbps",
                                                                       "backhaul_delay",
                                                                       "loss_fraction",
                                                                       "burst_packets",
                                                                       "deadline",
                                                                       "if_infeasible",
                                                                       "priority",
                                                                       "content",
                                                                       "ordered_by",
                                                                       "waits_for_activity",
                                                                       "first_pass_delay"});

bool is_removable(const HistoryRecord& record) {
  return record.type != "settings" && record.type != "drain_passes";
}

// Also removes the records that refer to a removed node or transfer.
void remove_record(History& history, const HistoryRecord& record) {
  if (std::erase(history, record) == 0) return;
  if (record.type != kNodeRecordType && record.type != kTransferRecordType) return;
  const auto is_reference = [&](const auto& field) {
    return record.type == kNodeRecordType ? field.second == record.fields.front().second
                                          : field == record.fields.front();
  };
  for (const HistoryRecord& other : History(history)) {
    if (std::ranges::any_of(other.fields, is_reference)) remove_record(history, other);
  }
}

// Delta debugging: groups of adjacent records, from half of the history down to single records.
std::vector<Edit> list_record_removals(const History& history) {
  History records;
  std::copy_if(history.rbegin(), history.rend(), std::back_inserter(records), is_removable);
  std::vector<Edit> edits;
  for (std::size_t count = std::bit_floor(records.size() / 2); count > 0; count /= 2) {
    for (std::size_t index = 0; index < records.size(); index += count) {
      const auto group = std::span(records).subspan(index, std::min(count, records.size() - index));
      edits.emplace_back([group = History(group.begin(), group.end())](History& candidate) {
        for (const HistoryRecord& record : group) remove_record(candidate, record);
      });
    }
  }
  return edits;
}

std::vector<Edit> list_field_removals(const History& history) {
  std::vector<Edit> edits;
  for (std::size_t index = 0; index < history.size(); ++index) {
    for (const auto& field : history[index].fields) {
      if (std::ranges::count(kRemovableFieldNames, field.first) > 0)
        edits.emplace_back([=](History& candidate) { std::erase(candidate[index].fields, field); });
    }
  }
  return edits;
}

std::vector<Edit> list_roundings(const History& history) {
  constexpr std::size_t kDecimalDigitCount = 3;
  std::vector<Edit> edits;
  edits.reserve(history.size());
  for (std::size_t index = 0; index < history.size(); ++index) {
    edits.emplace_back([=](History& candidate) {
      for (auto& [name, value] : candidate[index].fields) {
        const std::size_t point_index = value.find('.');
        if (point_index != std::string::npos && name != kPlanFieldName && !value.starts_with("0.000"))
          value = value.substr(0, point_index + 1 + kDecimalDigitCount);
      }
    });
  }
  return edits;
}

// A fleet that loses its only station or its only gateway cannot drain, whatever the product does.
bool keeps_node_of_each_role(const Scenario& scenario) {
  const auto is_destroyed = [&](NodeId node) {
    return std::ranges::any_of(scenario.events, [&](const ScenarioEvent& event) {
      return event.target == node && event.action == EventAction::kKill && !event.duration;
    });
  };
  return !std::ranges::all_of(list_nodes(scenario, Role::kStation), is_destroyed) &&
         !std::ranges::all_of(list_nodes(scenario, Role::kArchive), is_destroyed);
}

class HistoryMinimizer {
 public:
  HistoryMinimizer(History history, const FailureFinder& find_failure, std::uint32_t job_count,
                   std::chrono::seconds timeout)
      : history_(std::move(history)), find_failure_(find_failure), job_count_(job_count), timeout_(timeout) {
    const std::vector<SeedFailure> failures = run_candidates({history_});
    if (failures.empty()) throw Error(ErrorCode::kInvalidArgument, "cannot minimize a history that passes");
    failure_kind_ = get_failure_kind(failures.front().message);
  }

  History run_to_minimum() {
    // Every edit changes the timing, so an edit that was rejected can succeed in the next round.
    for (History previous; previous != history_;) {
      previous = history_;
      for (const auto list_edits : {list_record_removals, list_field_removals, list_roundings})
        apply_edits(list_edits(history_));
    }
    return convert_to_history(convert_to_case(history_));  // Renumbers the rows.
  }

 private:
  // The seed of each returned failure is an index into `candidates`.
  std::vector<SeedFailure> run_candidates(const std::vector<History>& candidates) const {
    const auto find_failure = [&](std::uint64_t index) {
      const SimulationCase candidate = convert_to_case(candidates[index]);
      return keeps_node_of_each_role(candidate.scenario) ? find_failure_(candidate) : std::nullopt;
    };
    return run_seed_sweep({{0, candidates.size()}, job_count_, find_failure, timeout_}).failures;
  }

  // Tries job_count_ edits in parallel, and continues after the first one that keeps the failure.
  void apply_edits(const std::vector<Edit>& edits) {
    for (std::size_t next_index = 0;
         next_index < edits.size() && std::chrono::steady_clock::now() < end_time_;) {
      std::vector<History> candidates;
      std::vector<std::size_t> edit_indexes;
      for (; next_index < edits.size() && candidates.size() < job_count_; ++next_index) {
        History candidate = history_;
        edits[next_index](candidate);
        if (candidate == history_) continue;
        candidates.push_back(std::move(candidate));
        edit_indexes.push_back(next_index);
      }
      for (const auto& [index, message] : run_candidates(candidates)) {
        if (get_failure_kind(message) != failure_kind_) continue;
        history_ = candidates[index];
        next_index = edit_indexes[index] + 1;
        break;
      }
    }
  }

  History history_;
  const FailureFinder& find_failure_;
  std::uint32_t job_count_;
  std::chrono::seconds timeout_;
  MonotonicTime end_time_ = std::chrono::steady_clock::now() + timeout_;
  std::string failure_kind_;
};

}  // namespace

History minimize_history(History history, const FailureFinder& find_failure, std::uint32_t job_count,
                         std::chrono::seconds timeout) {
  return HistoryMinimizer(std::move(history), find_failure, job_count, timeout).run_to_minimum();
}

}  // namespace obt
