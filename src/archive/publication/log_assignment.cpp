#include "archive/publication/log_assignment.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/config/text_values.h"

namespace obt {
namespace {

// A snapshot of release 0.3.0 has no assignment, so that is inferred from this many later batches.
constexpr std::uint64_t kInferenceBatchCount = 64;

using LogStates = std::map<std::string, SnapshotRecord>;  // By name.

void apply_commit(SnapshotRecord& state, const CommitRecord& commit) {
  apply_assignment_change(state, commit);
  if (const std::optional<ChainUpdate>& update = commit.chain_update) {
    for (const ChainDecision& decision : update->decisions) state.chains.apply_decision(decision);
    state.chains.apply_survey(update->survey);
    state.chains.apply_report(update->report);
    for (const auto& [stream, ends] : update->chain_ends) {
      for (const ChainEnd& end : ends) state.streams[stream].cursor.add_chain_end(end);
    }
  }
  for (const Decision& decision : commit.decisions) {
    StreamSnapshot& stream = state.streams[decision.manifest.stream];
    if (decision.is_early_abandonment()) stream.abandonments.push_back(decision.manifest);
    if (decision.ends_transfer())
      std::erase_if(stream.abandonments,
                    [&](const Manifest& other) { return other.id == decision.manifest.id; });
    advance_cursor(stream.cursor, state.chains, decision);
  }
}

SnapshotRecord read_log_state(ObjectStore& store, const std::string& name) {
  const PublicationLog log(store, name, kNoNode);
  const LogPosition start{.epoch = store.find_log_registry()->get_epoch()->number};
  SnapshotRecord state = log.find_snapshot(start, kInferenceBatchCount).value_or(SnapshotRecord{start});
  for (bool is_at_end = false; !is_at_end;) {
    const BatchSegment segment = log.read_batches(state.position, Takeover::kNone);
    if (segment.is_restarted) state = {};
    for (const CommitRecord& commit : segment.records) apply_commit(state, commit);
    state.position = segment.end;
    if (segment.snapshot) state = *segment.snapshot;
    is_at_end = segment.is_at_end;
  }
  return state;
}

std::string format_marker_name(const std::string& log_name, NodeId node) {
  return fmt::format("{}+{}", log_name, node);
}

// The marker of kNoNode is created last, and states that each id which the log has had has a marker.
void create_markers(ObjectStore& store, const std::set<std::string>& markers, const std::string& log_name,
                    const LogAssignment& assignment, NodeId next_node) {
  std::set<NodeId, std::greater<>> nodes{assignment.node, next_node, kNoNode};
  for (const auto& [node, former] : assignment.former_nodes) nodes.insert(node);
  for (const NodeId node : nodes) {
    if (const std::string name = format_marker_name(log_name, node); !markers.contains(name))
      store.create_record(fmt::format("{}/{}", kLogNodesKey, name), wrap_record({}));
  }
}

// The other logs that have had the node, and those that it may be moving to.
LogStates read_related_logs(ObjectStore& store, const AssignmentRequest& request, const LogAssignment& target,
                            const std::vector<std::string>& log_names, const std::set<std::string>& markers) {
  LogStates states;
  std::vector<std::string> next_names;
  const auto add_next_name = [&](const LogAssignment& assignment) {
    if (const auto former = assignment.former_nodes.find(request.node);
        former != assignment.former_nodes.end())
      next_names.push_back(former->second.next_name);
  };
  add_next_name(target);
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  for (const std::string& name : log_names) {
    const bool is_unrelated = markers.contains(format_marker_name(name, kNoNode)) &&
                              !markers.contains(format_marker_name(name, request.node));
    if (name == request.name || is_unrelated || !is_log_key(format_log_key(Direction::kPush, name))) continue;
    jobs.emplace_back([&] {
      SnapshotRecord state = read_log_state(store, name);
      create_markers(store, markers, name, state.assignment, kNoNode);
      const std::scoped_lock lock(mutex);
      if (state.assignment.node == request.node || state.assignment.former_nodes.contains(request.node))
        add_next_name((states[name] = std::move(state)).assignment);
    });
  }
  store.run_jobs(jobs);
  while (!next_names.empty()) {
    const std::string name = std::move(next_names.back());
    next_names.pop_back();
    if (!name.empty() && name != request.name && !states.contains(name))
      add_next_name((states[name] = read_log_state(store, name)).assignment);
  }
  return states;
}

// Names that differ only in letter case have separate logs, but are one name for the catalog. Returns the
// last sequence number of each stream for which such a log is ahead of `target`.
std::map<std::string, std::uint64_t> read_case_variant_sequences(ObjectStore& store, const std::string& name,
                                                                 const SnapshotRecord& target,
                                                                 const std::vector<std::string>& log_names) {
  std::map<std::string, std::uint64_t> sequences;
  for (const std::string& variant : log_names) {
    if (variant == name || to_lower_case(variant) != to_lower_case(name)) continue;
    for (const auto& [stream, snapshot] : read_log_state(store, variant).streams) {
      const auto own = target.streams.find(stream);
      if (snapshot.cursor.last_sequence >
          (own == target.streams.end() ? 0 : own->second.cursor.last_sequence))
        sequences[stream] = std::max(sequences[stream], snapshot.cursor.last_sequence);
    }
  }
  return sequences;
}

NodeOrder get_node_order(const SnapshotRecord& state, NodeId node) {
  if (state.assignment.node == node) return {state.streams, state.chains, state.assignment.generation};
  const auto former = state.assignment.former_nodes.find(node);
  return former == state.assignment.former_nodes.end() ? NodeOrder() : former->second.order;
}

// Release 0.3.0 counted no generations, but continued the sequence numbers.
auto compute_recency(const NodeOrder& order) {
  std::uint64_t sequence_sum = 0;
  for (const auto& [name, stream] : order.streams) sequence_sum += stream.cursor.last_sequence;
  return std::tuple(order.generation, sequence_sum, order.chains.get_head().ordinal);
}

// Finishes an open batch first, which makes the log grow.
bool is_log_end(const PublicationLog& log, const LogPosition& position) {
  const BatchSegment segment = log.read_batches(position, Takeover::kAnyBatch);
  if (segment.takeover_error) throw Error(*segment.takeover_error);
  return segment.end == position;
}

// Returns false if the log has grown since `state`.
bool append_change(const PublicationLog& log, const SnapshotRecord& state, NodeId author,
                   LogAssignmentChange change) {
  if (!is_log_end(log, state.position)) return false;
  change.previous_node = state.assignment.node;
  const BatchSegment segment = log.append_batch(state.position, {.author = author, .assignment = change});
  if (segment.records.empty()) return false;
  const std::optional<LogAssignmentChange>& logged = segment.records.front().assignment;
  return logged && logged->node == change.node && logged->next_name == change.next_name;
}

}  // namespace

std::optional<LogAssignmentChange> find_assignment_change(const LogAssignment& assignment,
                                                          const CommitRecord& commit) {
  if (commit.assignment || assignment.generation > 0) return commit.assignment;
  for (const Decision& decision : commit.decisions) {
    const NodeId node = decision.manifest.orbital_node;
    if (node != assignment.node && node != kNoNode &&
        (decision.kind == DecisionKind::kPublish || assignment.node == kNoNode))
      return LogAssignmentChange{node, assignment.node};
  }
  return std::nullopt;
}

// A node without an order of its own is a replacement, and continues the log's like a node on a new disk.
void apply_assignment_change(SnapshotRecord& state, const CommitRecord& commit) {
  LogAssignment& assignment = state.assignment;
  const std::optional<LogAssignmentChange> change = find_assignment_change(assignment, commit);
  if (!change) return;
  const bool is_departure = !change->next_name.empty();
  assignment.node = change->previous_node;
  if (assignment.node != kNoNode && is_departure == (assignment.node == change->node)) {
    assignment.former_nodes[assignment.node] = {get_node_order(state, assignment.node)};
    assignment.node = kNoNode;
  }
  if (is_departure) {
    assignment.former_nodes[change->node].next_name = change->next_name;
    return;
  }
  if (std::exchange(assignment.node, change->node) != change->node || assignment.generation == 0)
    assignment.generation = commit.assignment ? 1 : 0;
  assignment.former_nodes.erase(change->node);
  if (!change->order) return;
  assignment.generation = change->order->generation;
  state.chains = change->order->chains;
  for (const auto& [name, previous] : std::exchange(state.streams, change->order->streams)) {
    StreamCursor& cursor = state.streams[name].cursor;
    cursor.last_sequence = std::max(cursor.last_sequence, previous.cursor.last_sequence);
  }
  for (auto& [name, stream] : state.streams) stream.cursor.reserved_count = 0;
}

AssignmentResult assign_log(ObjectStore& store, const AssignmentRequest& request) {
  const SnapshotRecord target = read_log_state(store, request.name);
  const LogAssignmentChange pending_change{request.node, target.assignment.node};
  if (target.assignment.node == request.node) return {pending_change};
  // A log gets its markers before its first record, so each log of the first listing has them in the second.
  const std::vector<std::string> log_names = store.list_children(kPublicationLogsKey);
  const std::vector<std::string> marker_names = store.list_children(kLogNodesKey);
  const std::set<std::string> markers(marker_names.begin(), marker_names.end());
  create_markers(store, markers, request.name, target.assignment, request.node);
  const LogStates others = read_related_logs(store, request, target.assignment, log_names, markers);
  const auto variant_sequences = read_case_variant_sequences(store, request.name, target, log_names);
  if (others.empty() && variant_sequences.empty() && !target.assignment.former_nodes.contains(request.node))
    return {pending_change};
  if (!request.may_move) return {.is_deferred = true};
  NodeOrder order = get_node_order(target, request.node);
  for (const auto& [name, state] : others) {
    if (!append_change({store, name, request.author}, state, request.author,
                       {.node = request.node, .next_name = request.name}))
      return {};
    if (NodeOrder other = get_node_order(state, request.node);
        compute_recency(other) > compute_recency(order))
      order = std::move(other);
  }
  for (const auto& [stream, sequence] : variant_sequences) {
    StreamCursor& cursor = order.streams[stream].cursor;
    cursor.last_sequence = std::max(cursor.last_sequence, sequence);
  }
  order.generation = std::max<std::uint64_t>(order.generation, 1) + 1;
  if (append_change({store, request.name, request.author}, target, request.author,
                    {.node = request.node, .order = std::move(order)}))
    spdlog::info("event=publication_log_moved orbital_node={} id={}", request.name, request.node);
  return {};
}

std::set<std::string> list_marked_logs(std::span<const std::string> markers, NodeId node) {
  const std::string suffix = format_marker_name("", node);
  std::set<std::string> names;
  for (const std::string& marker : markers) {
    if (node != kNoNode && marker.ends_with(suffix))
      names.insert(marker.substr(0, marker.size() - suffix.size()));
  }
  return names;
}

bool has_log_had_node(ObjectStore& store, const std::string& name, NodeId node) {
  if (std::ranges::count(store.list_children(kPublicationLogsKey), name) == 0) return false;
  const LogAssignment assignment = read_log_state(store, name).assignment;
  return assignment.node == node || assignment.former_nodes.contains(node);
}

void restate_former_outcomes(ObjectStore& store, const std::string& name, NodeId author,
                             std::span<const PublicationOutcome> outcomes) {
  const PublicationLog log(store, name, author);
  while (!outcomes.empty()) {
    const SnapshotRecord state = read_log_state(store, name);
    IntentRecord intent{.author = author};
    for (const PublicationOutcome& outcome :
         outcomes.first(std::min(outcomes.size(), kMaximumBatchRestatements)))
      intent.proposals.push_back({to_decision(outcome)});
    // Unless the batch repeats a departure, its decisions would imply that the node has returned.
    for (const auto& [node, former] : state.assignment.former_nodes) {
      if (state.assignment.node == kNoNode && !former.next_name.empty())
        intent.assignment = {.node = node, .next_name = former.next_name};
    }
    std::vector<CommitRecord> commits;
    if (is_log_end(log, state.position)) commits = log.append_batch(state.position, intent).records;
    if (commits.empty() || !std::ranges::is_permutation(
                               commits.front().decisions, intent.proposals, {},
                               [](const Decision& decision) { return decision.manifest.id; },
                               [](const Proposal& proposal) { return proposal.decision.manifest.id; }))
      throw Error(ErrorCode::kUnavailable, "another gateway has appended to {}",
                  store.format_location(log.get_key()));
    outcomes = outcomes.subspan(intent.proposals.size());
  }
}

}  // namespace obt
