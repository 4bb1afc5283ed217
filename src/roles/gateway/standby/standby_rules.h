// The standing requests of `obt standby`. They are the effect of a log, which every gateway reads.
#pragma once

#include "archive/files/retention_policies.h"
#include "archive/object_store/record_log.h"

namespace obt {

inline constexpr const char* kStandbyLogKey = "logs/standbys";

// The stream of an inbox that gets the checkpoints.
struct StandbyStream {
  NodeId node = kNoNode;
  std::string stream;

  auto operator<=>(const StandbyStream&) const = default;
  OBT_FIELDS(node, stream)
};

struct StandbyRule {
  std::string source_node_name;
  std::string source_stream;
  std::uint32_t kept_count = 0;
  std::int32_t priority = 0;
  std::string token_name;
  NodeId source_node = kNoNode;  // Release 0.5.0 did not record it.

  OBT_FIELDS(source_node_name, source_stream, kept_count, priority, token_name, source_node)
};

// The name that the rule's source has now, after any rename. Blocks.
std::string find_source_name(const StandbyRule& rule, const NodeNames& names, const Catalog& catalog);

// Not thread-safe.
class StandbyRules {
 public:
  explicit StandbyRules(ObjectStore& store) : log_(store, kStandbyLogKey) {}

  // Both block and throw Error.
  void read_new_records();
  void change_rule(const StandbyStream& standby,
                   const std::optional<StandbyRule>& rule);  // nullopt removes it.

  const std::map<StandbyStream, StandbyRule>& get_rules() const { return rules_; }
  // How often the standby's rule has been removed. Its inbox may have been emptied each time.
  std::uint64_t get_generation(const StandbyStream& standby) const {
    return removal_counts_.contains(standby) ? removal_counts_.at(standby) : 0;
  }

 private:
  struct Change {
    StandbyStream standby;
    std::optional<StandbyRule> rule;

    OBT_FIELDS(standby, rule)
  };

  LogProgress apply_segment(const LogSegment<Change>& segment);

  const RecordLog log_;
  LogPosition position_;
  std::map<StandbyStream, StandbyRule> rules_;
  std::map<StandbyStream, std::uint64_t> removal_counts_;
};

}  // namespace obt
