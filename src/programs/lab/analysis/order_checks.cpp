// The check that a stream's files become visible in order.
#include <set>

#include "programs/lab/analysis/promise_checker.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

// Checks the rows of one stream.
class OrderChecker {
 public:
  OrderChecker(const RunIndex& run, const std::vector<std::size_t>& row_indexes, Findings& findings)
      : run_(run), row_indexes_(row_indexes), findings_(findings) {}

  void check_submission_order() {
    // A request in orbit precedes a ground request only once it has reached the archive.
    // Each set holds the unblocking time, the sequence and the index of earlier rows.
    std::set<std::tuple<Duration, std::uint64_t, std::size_t>> all_rows;
    decltype(all_rows) ground_rows;
    for (const std::size_t index : row_indexes_) {
      auto& earlier_rows = run_.scenario.transfers[index].ordered_by == kNoNode ? all_rows : ground_rows;
      const ObservedFile* file = find_first_file(index);
      const auto position =
          earlier_rows.emplace(get_unblocking_time(index), file ? file->sequence : 0, index).first;
      all_rows.insert(*position);
      if (!file) continue;
      const auto blocker = std::find_if(std::next(position), earlier_rows.end(), [&](const auto& earlier) {
        return !are_concurrent(std::get<2>(earlier), index) &&
               !is_overtaking_exempt(std::get<2>(earlier), index);
      });
      if (blocker == earlier_rows.end()) continue;
      add_violation(*file, fmt::format("became visible before row {} was visible or abandoned",
                                       std::get<2>(*blocker) + 1));
    }
  }

  void check_sequence_order() {
    std::vector<const ObservedFile*> files;
    for (const std::size_t index : row_indexes_)
      std::ranges::copy(run_.rows[index].files, std::back_inserter(files));
    std::ranges::sort(files, {},
                      [](const ObservedFile* file) { return std::pair(file->time, file->sequence); });
    for (std::size_t index = 1; index < files.size(); ++index) {
      const ObservedFile& previous_file = *files[index - 1];
      const ObservedFile& file = *files[index];
      const Limit limit = direction_ == Direction::kPush ? Limit::kUnnoticedRestore : Limit::kForgottenFact;
      if (file.sequence > previous_file.sequence ||
          is_exempt(limit, parse_transfer_name(file.name).value(),
                    run_.find_commit_loss(previous_file, file.time)))
        continue;
      add_violation(file, fmt::format("has no higher sequence than the earlier {}", previous_file.path));
    }
  }

  // Only an abandoned transfer may leave a sequence number unused.
  void check_sequence_gaps() {
    const ObservedFile* last_file = nullptr;
    std::uint64_t decided_count = 0;
    for (const std::size_t index : row_indexes_) {
      decided_count += run_.rows[index].files.size() + count_abandoned_transfers(index);
      for (const ObservedFile* file : run_.rows[index].files) {
        if (!last_file || file->sequence > last_file->sequence) last_file = file;
      }
    }
    if (!last_file || last_file->sequence <= decided_count) return;
    // The sequence numbers up to a file with a forgotten outcome stay reserved, and its stream is decided
    // again. So each such loss lets every abandonment use one more number.
    const auto abandoned_count = std::ranges::count_if(row_indexes_, [&](std::size_t index) {
      return run_.observation.transfers[index].abandon_request_time.has_value();
    });
    std::set<const ObservedFault*> losses;
    for (const std::size_t index : row_indexes_) {
      for (const ObservedFile* file : run_.rows[index].files) {
        const ObservedFault* loss = run_.find_commit_loss(*file, last_file->time);
        if (file->is_intact_at_end && is_exempt(Limit::kForgottenFact, index, loss)) losses.insert(loss);
      }
    }
    if (last_file->sequence <= decided_count + losses.size() * abandoned_count) return;
    add_violation(*last_file,
                  fmt::format("has sequence={}, but only {} files of its stream are visible or abandoned",
                              last_file->sequence, decided_count));
  }

 private:
  void add_violation(const ObservedFile& file, const std::string& defect) {
    findings_.violations.push_back(
        {Promise::kStreamOrder, file.time, parse_transfer_name(file.name), file.path + " " + defect});
  }

  bool is_exempt(Limit limit, std::size_t row_index, const ObservedFault* fault) {
    return findings_.add_exemption(Promise::kStreamOrder, limit, row_index, fault);
  }

  // A submission that is lost before its reply is repeated, and is then a second transfer.
  std::size_t count_abandoned_transfers(std::size_t row_index) {
    const ObservedTransfer& observed = run_.observation.transfers[row_index];
    if (!observed.abandon_request_time) return 0;
    std::set<TransferId> ids;
    for (const auto& [node, status] : run_.rows[row_index].final_statuses) {
      if (status->state == TransferState::kAbandoned) ids.insert(status->id);
    }
    const bool is_repeated =
        ids.size() > 1 && is_exempt(Limit::kForgottenFact, row_index,
                                    run_.find_submission_loss(row_index, observed.reply_time));
    return is_repeated ? ids.size() : 1;
  }

  const ObservedFile* find_first_file(std::size_t row_index) const {
    return run_.rows[row_index].files.empty() ? nullptr : run_.rows[row_index].files.front();
  }

  // The time from which the row no longer blocks its successors. check_reasons() checks each refusal.
  Duration get_unblocking_time(std::size_t row_index) const {
    const RowOutcome& outcome = run_.rows[row_index].outcome;
    const ObservedTransfer& observed = run_.observation.transfers[row_index];
    if (outcome.visible_time) return *outcome.visible_time;
    if (outcome.state == RowState::kRefused || !observed.reply) return Duration::min();
    // check_statuses() checks that faults explain why no node lists it any more.
    const ScenarioTransfer& transfer = run_.scenario.transfers[row_index];
    if (observed.has_refusal_event && run_.rows[row_index].final_statuses.empty() && transfer.deadline &&
        transfer.if_infeasible == InfeasiblePolicy::kRefuse)
      return Duration::min();
    return observed.abandon_request_time.value_or(kUnlimitedDuration);
  }

  // Submissions that overlap in time have no defined order.
  bool are_concurrent(std::size_t earlier_index, std::size_t later_index) const {
    const Duration reply_time = run_.observation.transfers[earlier_index].reply_time;
    const ScenarioTransfer& earlier = run_.scenario.transfers[earlier_index];
    const ScenarioTransfer& later = run_.scenario.transfers[later_index];
    return run_.observation.transfers[later_index].overlap_time.value_or(kUnlimitedDuration) <= reply_time ||
           (earlier.ordered_by != kNoNode && earlier.ordered_by != later.ordered_by &&
            later.time <= reply_time);
  }

  // The later row became visible while the earlier one was neither visible nor abandoned.
  bool is_overtaking_exempt(std::size_t earlier_index, std::size_t later_index) {
    const ObservedFile* earlier_file = find_first_file(earlier_index);
    const ObservedFile& later_file = *find_first_file(later_index);
    if (earlier_file && may_have_ended(earlier_index, later_file.time) &&
        is_exempt(Limit::kForgottenFact, earlier_index, run_.find_file_loss(later_file, earlier_file->time)))
      return true;
    if (run_.scenario.transfers[earlier_index].ordered_by != kNoNode)
      return is_exempt(Limit::kForgottenFact, earlier_index,
                       run_.find_submission_loss(earlier_index, later_file.time));
    if (!earlier_file && is_exempt(Limit::kSilence, earlier_index,
                                   run_.find_ambiguous_disk_loss(earlier_index, later_file.time)))
      return true;
    // A submission names its predecessor, unless the disk has lost that.
    const ObservedFault* loss =
        run_.find_submission_loss(earlier_index, run_.observation.transfers[later_index].reply_time);
    if (loss == nullptr) {
      return !earlier_file && is_exempt(Limit::kForgottenFact, earlier_index,
                                        find_ticket_loss(earlier_index, later_file.time));
    }
    const Duration end_time = earlier_file ? earlier_file->time : later_file.time;
    if (is_exempt(Limit::kForgottenFact, earlier_index, find_order_loss(earlier_index, end_time)))
      return true;
    if (earlier_file)
      return is_exempt(Limit::kSilence, earlier_index, find_disk_return(earlier_index, later_index, *loss));
    const std::set<NodeId> holders = list_manifest_holders(earlier_index, {loss->start, later_file.time});
    if (holders.empty()) return is_exempt(Limit::kForgottenFact, earlier_index, loss);
    return std::ranges::all_of(holders, [&](NodeId holder) {
      return is_exempt(Limit::kSilence, earlier_index, find_silence(holder, *loss, later_file.time));
    });
  }

  // Whether the row was abandoned by `time`, or is a pull that its node may have refused for its deadline.
  bool may_have_ended(std::size_t row_index, Duration time) const {
    return run_.observation.transfers[row_index].abandon_request_time.value_or(kUnlimitedDuration) <= time ||
           (direction_ == Direction::kPull &&
            run_.scenario.transfers[row_index].if_infeasible == InfeasiblePolicy::kRefuse);
  }

  // Whether the row may have ended by `time`, and its node had released it as final by then. The trace has
  // every release, whereas has_refusal_event misses a refusal that a disk loss removes within a second.
  bool has_ended_in_orbit(std::size_t row_index, Duration time) const {
    const TransferId& id = run_.observation.transfers[row_index].reply->id;
    return may_have_ended(row_index, time) &&
           std::ranges::any_of(run_.observation.trace, [&](const ObservedTraceEvent& entry) {
             return entry.event.type == TraceEventType::kReleased && entry.event.id == id &&
                    entry.node == node_ && entry.time <= time;
           });
  }

  // The rollback that brought back a push, on a disk that was lost between first_loss and the later
  // submission. It also takes a wrong clock, and the file must be marked. Gateways order whole chains, so it
  // suffices that the disk has the chain of that push.
  const ObservedFault* find_disk_return(std::size_t row_index, std::size_t later_index,
                                        const ObservedFault& first_loss) const {
    const Duration file_time = find_first_file(row_index)->time;
    const bool is_marked =
        std::ranges::any_of(run_.rows[row_index].final_statuses,
                            [](const NodeStatus& entry) { return entry.status->is_order_unproven; });
    if (!is_marked || !run_.faults.find_fault(node_, {FaultType::kClockError}, {{}, file_time}))
      return nullptr;
    const auto is_disk_loss = [&](const ObservedFault& fault) {
      return fault.type == FaultType::kDiskLoss && fault.node == node_ && &fault >= &first_loss;
    };
    const auto contains_row = [&](Duration snapshot_time) {
      const Duration submission_time = run_.scenario.transfers[row_index].time;
      return snapshot_time > submission_time ||
             (snapshot_time > 0s && !run_.faults.find_fault(node_, {FaultType::kCrash, FaultType::kDiskLoss},
                                                            {snapshot_time, submission_time}));
    };
    return run_.faults.find_fault([&](const ObservedFault& rollback) {
      const auto is_reverted_loss = [&](const ObservedFault& loss) {
        return is_disk_loss(loss) && &loss < &rollback && rollback.snapshot_time <= loss.start &&
               loss.start <= run_.observation.transfers[later_index].reply_time;
      };
      // A submission to the returned disk names the row as its predecessor.
      return is_disk_loss(rollback) && rollback.start <= file_time && contains_row(rollback.snapshot_time) &&
             run_.scenario.transfers[later_index].time <= rollback.start &&
             run_.faults.find_fault(is_reverted_loss) != nullptr;
    });
  }

  // The fault that removed the logged order of a row that its node has lost, if no gateway remembers it
  // either.
  const ObservedFault* find_order_loss(std::size_t row_index, Duration time) const {
    const Duration submission_time = run_.scenario.transfers[row_index].time;
    const auto has_forgotten = [&](NodeId gateway) {
      // A snapshot that contains the row's manifest counts as containing its order.
      const Duration manifest_time = run_.get_manifest_time(row_index, gateway, time);
      if (run_.faults.find_disk_loss(gateway, {submission_time, manifest_time}, time)) return true;
      const ObservedFault* loss = run_.find_ledger_loss(gateway, manifest_time, time);
      return loss != nullptr && loss->type == FaultType::kDiskLoss;
    };
    if (!std::ranges::all_of(list_nodes(run_.scenario, Role::kArchive), has_forgotten)) return nullptr;
    return run_.faults.find_fault([&](const ObservedFault& fault) {
      return fault.logs_with_lost_order.contains(run_.get_log_key(row_index)) &&
             covers_record(fault, {submission_time, time}) && fault.start <= time;
    });
  }

  // The fault that removed a pull's ticket from the store, if by `time` no node has its request either.
  const ObservedFault* find_ticket_loss(std::size_t row_index, Duration time) const {
    if (direction_ != Direction::kPull || !run_.find_submission_loss(row_index, time) ||
        !list_manifest_holders(row_index, {time, time}).empty())
      return nullptr;
    const TransferId& id = run_.observation.transfers[row_index].reply->id;
    return run_.faults.find_fault([&](const ObservedFault& fault) {
      return fault.lost_ticket_ids.contains(id) && fault.start <= time;
    });
  }

  // The ground nodes that had the row's manifest throughout `period`.
  std::set<NodeId> list_manifest_holders(std::size_t row_index, Period period) const {
    std::set<NodeId> holders;
    const TransferId& id = run_.observation.transfers[row_index].reply->id;
    for (const auto& [time, node, event] : run_.observation.trace) {
      if (event.type == TraceEventType::kManifestStored && event.id == id && time <= period.start &&
          !run_.is_orbital(node) && !run_.find_ledger_loss(node, time, period.end))
        holders.insert(node);
      if (event.type == TraceEventType::kReleased && event.id == id && time <= period.end &&
          has_ended_in_orbit(row_index, time))
        holders.erase(node);
    }
    return holders;
  }

  // The fault because of which the archive continued without an answer from `holder`.
  const ObservedFault* find_silence(NodeId holder, const ObservedFault& loss, Duration time) const {
    if (const auto* decommission = run_.faults.find_fault(holder, {FaultType::kDecommission}, {{}, time}))
      return find_ground_outage(holder, {loss.start, time}) ? decommission : nullptr;
    return is_loss_evident(holder, loss, time) ? nullptr : find_ground_outage(holder, {loss.start, time});
  }

  // An outage of `node`, or of a gateway, which then hears no node.
  const ObservedFault* find_ground_outage(NodeId node, Period period) const {
    const ObservedFault* outage = run_.faults.find_outage(node, period);
    for (const NodeId gateway : list_nodes(run_.scenario, Role::kArchive)) {
      if (outage == nullptr) outage = run_.faults.find_outage(gateway, period);
    }
    return outage;
  }

  // Streams must wait for a silent node after a sign of the disk loss (docs/disk-loss.md).
  bool is_loss_evident(NodeId holder, const ObservedFault& loss, Duration time) const {
    using enum FaultType;
    const auto is_forgotten_push = [&](const ObservedFile& file) {
      const std::size_t row_index = parse_transfer_name(file.name).value();
      const ScenarioTransfer& transfer = run_.scenario.transfers.at(row_index);
      return file.node == node_ && file.direction == Direction::kPush && file.time <= loss.start &&
             transfer.time >= loss.snapshot_time &&
             !run_.faults.find_record_loss(run_.get_log_key(row_index), {transfer.time, time}, time);
    };
    const auto is_unrecorded_pass = [&](const ScenarioContact& pass) {
      return (pass.node == node_ || run_.scenario.has_crosslinks()) && pass.station == holder &&
             pass.start > loss.snapshot_time && pass.end < loss.start &&
             run_.scenario.replacement_plans.empty() &&
             !run_.faults.find_fault(kAnyNode, {kClockError}, {{}, time});
    };
    return std::ranges::any_of(run_.observation.files, is_forgotten_push) ||
           std::ranges::any_of(run_.scenario.plan, is_unrecorded_pass);
  }

  const RunIndex& run_;
  const std::vector<std::size_t>& row_indexes_;
  Findings& findings_;
  const NodeId node_ = run_.scenario.transfers[row_indexes_.front()].node;
  const Direction direction_ = run_.scenario.transfers[row_indexes_.front()].direction;
};

}  // namespace

void check_stream_order(const RunIndex& run, Findings& findings) {
  std::map<std::tuple<NodeId, Direction, std::string_view>, std::vector<std::size_t>> streams;
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const ScenarioTransfer& transfer = run.scenario.transfers[index];
    streams[{transfer.node, transfer.direction, transfer.stream}].push_back(index);
  }
  for (const auto& [key, row_indexes] : streams) {
    OrderChecker checker(run, row_indexes, findings);
    checker.check_submission_order();
    checker.check_sequence_order();
    checker.check_sequence_gaps();
  }
}

}  // namespace obt
