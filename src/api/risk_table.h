// What the loss of an orbital node would cost, for each of its streams and groups. See journal/risk-view.md.
#pragma once

#include "api/json.h"
#include "archive/files/published_files.h"
#include "archive/status/pending_pushes.h"

namespace obt {

struct RiskNode {
  NodeId id = kNoNode;
  std::string name;
  std::optional<WallTime> report_time;
  std::uint64_t push_backlog_bytes = 0;  // At that time.
  bool is_pending_known = false;         // RiskSources::pending_pushes has all that its owner knows.
  bool is_out_of_service = false;
};

struct RiskSources {
  WallTime time;
  std::vector<RiskNode> nodes;
  std::vector<PendingPushes> pending_pushes;
  std::vector<TransferStatus> newest_pushes;  // The newest visible one of each stream.
  bool is_catalog_complete = true;            // Otherwise newest_pushes may lack a stream.
  bool is_archive = true;                     // Only the archive knows whether a step is complete.
  bool may_have_vanished_files = false;
  std::vector<std::string> stream_prefixes;  // If there are any, streams and groups without one are omitted.
};

// A stream's newest visible file, or a group's newest complete step.
struct GroundCheckpoint {
  std::string name;              // Of the file, or the step's path.
  std::optional<TransferId> id;  // Of the file.
  WallTime time;                 // Of its submission, or that of the step's first member.
  std::uint64_t size_bytes = 0;
};

// A row with neither stream nor group stands for a node with no known push, or with unlisted ones.
struct RiskRow {
  RiskNode node;
  std::string stream;
  std::string group;
  std::optional<GroundCheckpoint> checkpoint;
  bool is_checkpoint_known = true;  // If it is, an absent checkpoint does not exist.
  bool has_newer_data = false;      // The node has submitted data that the checkpoint lacks.
  std::uint64_t pending_count = 0;
  std::uint64_t single_copy_bytes = 0;
  std::uint64_t unknown_bytes = 0;

  bool lacks_checkpoint() const { return has_newer_data && is_checkpoint_known && !checkpoint; }
  // The node may have work from this time on that is not on the ground. nullopt if there is no such bound.
  std::optional<WallTime> get_safe_time() const;
};

enum class RiskOrder { kRisk, kAge, kBytes };
inline constexpr std::array<std::string_view, 3> kRiskOrderNames = {"risk", "age", "bytes"};

struct RiskTable {
  WallTime time;
  std::vector<RiskRow> rows;
  std::string warning;  // Why some values are unknown.
};

// `files` supplies the steps of groups. Blocks.
RiskTable build_risk_table(const RiskSources& sources, const PublishedFiles& files);
void sort_risk_rows(std::vector<RiskRow>& rows, RiskOrder order, WallTime now);  // The worst first.
Json describe_risk_row(const RiskRow& row, WallTime now);

}  // namespace obt
