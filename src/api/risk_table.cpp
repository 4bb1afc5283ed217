#include "api/risk_table.h"

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint64_t kRecentMemberCount = 10'000;
// Of the unusable steps that follow a group's newest complete one.
constexpr std::size_t kMaximumSkippedMemberCount = 20'000;
// A backlog and the statuses of its pushes can disagree for this long.
constexpr Duration kReportLag = 5s;

// A clock that is ahead must not make a checkpoint newer than its publication.
WallTime get_submit_time(const TransferStatus& push) {
  return std::min<WallTime>(get_creation_time(push.id), push.final_time.value_or(WallTime::max()));
}

GroundCheckpoint describe_complete_step(const GroupStep& step) {
  GroundCheckpoint checkpoint{.name = format_step_path(step.get_label()), .time = WallTime::max()};
  for (const TransferStatus& file : select_rank_files(step)) {
    checkpoint.time = std::min(checkpoint.time, get_submit_time(file));
    checkpoint.size_bytes += file.content->size_bytes;
  }
  return checkpoint;
}

class RiskTableBuilder {
 public:
  RiskTableBuilder(const RiskSources& sources, const PublishedFiles& files)
      : sources_(sources), files_(files), coverage_{.stream_prefixes = sources.stream_prefixes} {
    for (const RiskNode& node : sources.nodes) {
      nodes_[node.id].node = &node;
      ids_by_name_[to_lower_case(node.name)] = node.id;
    }
  }

  RiskTable build_table() {
    RiskTable table{sources_.time};
    for (const TransferStatus& push : sources_.newest_pushes) add_newest_push(push);
    for (const PendingPushes& pushes : sources_.pending_pushes) add_pending_pushes(pushes);
    try {
      if (sources_.is_archive) add_groups();
    } catch (const Error& error) {
      table.warning = fmt::format("the steps of groups are unknown: {}", error.what());
    }
    for (auto& [id, state] : nodes_) {
      add_node_row(state);
      for (auto& [key, row] : state.rows) {
        if (!coverage_.matches_stream(row.group.empty() ? row.stream : row.group) && key != RowKey())
          continue;
        if (!row.group.empty()) set_group_checkpoint(state, row);
        table.rows.push_back(std::move(row));
      }
    }
    return table;
  }

 private:
  using RowKey = std::pair<std::string, std::string>;  // The stream or the group. The other is empty.

  struct NodeState {
    const RiskNode* node = nullptr;
    std::map<RowKey, RiskRow> rows;
    std::map<std::string, const TransferStatus*> newest_members;  // By stream.
    std::uint64_t pending_bytes = 0;
    WallTime publication_time;  // The latest.
  };

  struct GroupState {
    std::set<std::string> history_ids;
    std::optional<GroundCheckpoint> checkpoint;
    std::set<TransferId> member_ids;  // Of that step.
    std::set<std::string> node_names;
    bool is_known = false;
  };

  // A replacement node keeps the name. Returns null for a node that has been removed.
  NodeState* find_node(const std::string& name) {
    const auto id = ids_by_name_.find(to_lower_case(name));
    return id == ids_by_name_.end() ? nullptr : &nodes_.at(id->second);
  }

  RiskRow& ensure_row(NodeState& state, const std::string& stream, const std::string& group) const {
    const RowKey key{group.empty() ? stream : "", group};
    const auto [item, is_new] = state.rows.try_emplace(key);
    if (is_new) item->second = {*state.node, key.first, group, std::nullopt, sources_.is_catalog_complete};
    return item->second;
  }

  void add_newest_push(const TransferStatus& push) {
    NodeState* state = find_node(push.node_name);
    if (state == nullptr) return;
    state->publication_time = std::max(state->publication_time, push.final_time.value_or(WallTime()));
    if (const GroupMember* label = find_group_member(push)) {
      groups_[label->group].history_ids.insert(label->history_id);
      state->newest_members[push.stream] = &push;
      ensure_row(*state, "", label->group);
    } else {
      ensure_row(*state, push.stream, "").checkpoint = GroundCheckpoint{
          push.name, push.id, get_submit_time(push), push.content ? push.content->size_bytes : 0};
    }
  }

  void add_pending_pushes(const PendingPushes& pushes) {
    if (!nodes_.contains(pushes.node)) return;
    NodeState& state = nodes_.at(pushes.node);
    state.pending_bytes += pushes.payload_bytes;
    if (!pushes.group.empty()) groups_[pushes.group].history_ids.insert(pushes.history_id);
    if (pushes.stream.empty() && !sources_.stream_prefixes.empty()) return;
    RiskRow& row = ensure_row(state, pushes.stream, pushes.group);
    // A push without a manifest has no stream yet, and a group's member hides the earlier files of its
    // stream.
    if (pushes.group.empty() && (pushes.stream.empty() || state.newest_members.contains(pushes.stream)))
      row.is_checkpoint_known = false;
    row.has_newer_data = true;
    row.pending_count += pushes.count;
    row.single_copy_bytes += pushes.single_copy_bytes;
    row.unknown_bytes += pushes.unknown_bytes;
  }

  void add_groups() {
    for (const GroupHistory& history : files_.list_groups({.member_limit = kRecentMemberCount}).histories)
      groups_[history.group].history_ids.insert(history.id);
    for (auto& [name, group] : groups_) {
      if (!coverage_.matches_stream(name)) continue;
      bool is_known = true;
      for (const std::string& id : group.history_ids) is_known &= search_history({name, id}, group);
      if (!group.checkpoint && is_known) {  // This query reads an index entry for each member of the group.
        for (const GroupHistory& history : files_.list_groups({.group = name}).histories) {
          if (!group.history_ids.contains(history.id)) is_known &= search_history(history, group);
        }
      }
      group.is_known = is_known && sources_.is_catalog_complete;
      for (const std::string& node_name : group.node_names) {
        if (NodeState* state = find_node(node_name)) ensure_row(*state, "", name);
      }
    }
  }

  bool is_usable(GroupStep& step) const {
    if (step.get_state() != StepState::kComplete) return false;
    if (sources_.may_have_vanished_files) files_.mark_absent_files(step.members);
    for (TransferStatus& member : step.members) member.is_deleted |= member.is_missing;
    return !explain_unusable_steps({&step, 1});
  }

  // Keeps the history's newest complete step if it is the group's newest. Returns false if it gives up.
  bool search_history(const GroupHistory& history, GroupState& group) const {
    std::size_t skipped_count = 0;
    files_.visit_group_steps(history, std::nullopt, [&](std::vector<GroupStep> steps) {
      for (GroupStep& step : steps) {
        if (!is_usable(step)) {
          skipped_count += step.members.size();
          continue;
        }
        GroundCheckpoint checkpoint = describe_complete_step(step);
        if (group.checkpoint && group.checkpoint->time >= checkpoint.time) return false;
        group.checkpoint = std::move(checkpoint);
        group.member_ids.clear();
        group.node_names.clear();
        for (const TransferStatus& member : step.members) {
          group.member_ids.insert(member.id);
          group.node_names.insert(member.node_name);
        }
        return false;
      }
      return skipped_count <= kMaximumSkippedMemberCount;
    });
    return skipped_count <= kMaximumSkippedMemberCount;
  }

  void set_group_checkpoint(const NodeState& state, RiskRow& row) const {
    const GroupState& group = groups_.at(row.group);
    row.checkpoint = group.checkpoint;
    row.is_checkpoint_known = group.is_known;
    for (const auto& [stream, push] : state.newest_members) {
      if (find_group_member(*push)->group != row.group || group.member_ids.contains(push->id)) continue;
      row.has_newer_data |= !group.checkpoint || get_submit_time(*push) > group.checkpoint->time;
    }
  }

  // A short contact can end before the manifests of the node's whole backlog have reached its gateway.
  void add_node_row(NodeState& state) const {
    const RiskNode& node = *state.node;
    const bool is_backlog_current = node.report_time && *node.report_time + kReportLag < sources_.time &&
                                    state.publication_time + kReportLag < *node.report_time;
    const std::uint64_t unlisted_bytes =
        is_backlog_current && node.is_pending_known && sources_.stream_prefixes.empty()
            ? subtract_saturating(node.push_backlog_bytes, state.pending_bytes)
            : 0;
    const bool has_listed_row = std::ranges::any_of(state.rows, [this](const auto& item) {
      return coverage_.matches_stream(item.second.group.empty() ? item.second.stream : item.second.group);
    });
    if (unlisted_bytes == 0 && (has_listed_row || node.is_out_of_service)) return;
    RiskRow& row = ensure_row(state, "", "");
    row.is_checkpoint_known &= !has_listed_row && sources_.stream_prefixes.empty();
    row.has_newer_data |= unlisted_bytes > 0;
    row.unknown_bytes += unlisted_bytes;
  }

  const RiskSources& sources_;
  const PublishedFiles& files_;
  const CatalogQuery coverage_;
  std::map<NodeId, NodeState> nodes_;
  std::map<std::string, NodeId> ids_by_name_;  // In lower case.
  std::map<std::string, GroupState> groups_;
};

// A lower value is worse.
auto compute_risk_rank(const RiskRow& row, RiskOrder order, WallTime now) {
  const std::uint64_t bytes_rank = UINT64_MAX - row.single_copy_bytes - row.unknown_bytes;
  WallTime time = row.get_safe_time().value_or(WallTime());
  // Reports arrive each second, and the rows of nodes that are in contact must not keep changing positions.
  if (!row.has_newer_data && time > now - kReportLag) time = WallTime::max();
  if (order == RiskOrder::kAge) time = row.checkpoint ? row.checkpoint->time : WallTime();
  if (row.lacks_checkpoint()) time = WallTime::min();
  if (row.node.is_out_of_service && row.pending_count == 0) time = WallTime::max();
  return std::tuple(order == RiskOrder::kBytes ? bytes_rank : 0, time, bytes_rank);
}

}  // namespace

std::optional<WallTime> RiskRow::get_safe_time() const {
  if (!has_newer_data && node.is_pending_known)
    return checkpoint ? std::max(node.report_time, std::optional(checkpoint->time)) : node.report_time;
  return checkpoint ? std::optional(checkpoint->time) : std::nullopt;
}

RiskTable build_risk_table(const RiskSources& sources, const PublishedFiles& files) {
  return RiskTableBuilder(sources, files).build_table();
}

void sort_risk_rows(std::vector<RiskRow>& rows, RiskOrder order, WallTime now) {
  std::ranges::stable_sort(rows, {}, [=](const RiskRow& row) { return compute_risk_rank(row, order, now); });
}

Json describe_risk_row(const RiskRow& row, WallTime now) {
  const auto describe_name = [](const std::string& name) { return name.empty() ? Json() : Json(name); };
  const auto describe_age = [now](std::optional<WallTime> time) {
    return time ? Json(std::max(0.0, to_seconds(now - *time))) : Json();
  };
  const auto describe_total = [&](std::uint64_t total) {
    return row.node.is_pending_known || row.pending_count > 0 ? Json(total) : Json();
  };
  Json checkpoint;
  if (row.checkpoint) {
    checkpoint = {{"name", row.checkpoint->name},
                  {"id", row.checkpoint->id},
                  {"size_bytes", row.checkpoint->size_bytes},
                  {"submit_time", row.checkpoint->time},
                  {"age_s", describe_age(row.checkpoint->time)}};
  }
  return {{"node", row.node.name},
          {"stream", describe_name(row.stream)},
          {"group", describe_name(row.group)},
          {"checkpoint", checkpoint},
          {"is_checkpoint_known", row.is_checkpoint_known},
          {"lacks_checkpoint", row.lacks_checkpoint()},
          {"exposure_s", describe_age(row.get_safe_time())},
          {"pending_count", describe_total(row.pending_count)},
          {"single_copy_bytes", describe_total(row.single_copy_bytes)},
          {"unknown_bytes", describe_total(row.unknown_bytes)},
          {"report_time", row.node.report_time},
          {"report_age_s", describe_age(row.node.report_time)}};
}

}  // namespace obt
