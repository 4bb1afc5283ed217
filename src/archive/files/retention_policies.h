// The standing rules of `obt retention`. They are the effect of a log, which every gateway reads.
#pragma once

#include "archive/object_store/record_log.h"
#include "archive/status/catalog.h"

namespace obt {

inline constexpr const char* kRetentionLogKey = "logs/retention";

struct RetentionScope {
  std::string node_name;  // Empty: every node.
  std::string stream;     // Empty: every stream.
  std::string group;      // If it is set, the other members are empty.
  // The node that had node_name when the rule was set, or kNoNode for a rule that covers only the files of a
  // former name. Release 0.5.0 did not record it.
  std::optional<NodeId> node_id;

  auto operator<=>(const RetentionScope&) const = default;
  OBT_FIELDS(node_name, stream, group, node_id)
};

struct RetentionPolicy {
  std::uint64_t kept_count = 1;
  std::optional<Duration> minimum_age;
  std::uint64_t epoch = 0;  // In which it was set.
  // Of the token that set it. The policy keeps every file whose stream or group they do not cover.
  std::vector<std::string> stream_prefixes;

  OBT_FIELDS(kept_count, minimum_age, epoch, stream_prefixes)
};

using NodeNames = std::map<NodeId, std::string>;
NodeNames list_orbital_names(const ClusterConfig& cluster);
// The node of the newest push under that name, or kNoNode. Blocks.
NodeId find_pushing_node(const Catalog& catalog, const std::string& node_name);

// The policies at one position of the log. A node's policy follows its id through a rename. Once that id has
// left the fleet, it also covers a replacement with the name.
class RetentionTable {
 public:
  const LogPosition& get_position() const { return position_; }
  const std::map<RetentionScope, RetentionPolicy>& get_policies() const { return policies_; }
  // The store may have lost the record that removed or changed a policy of an earlier epoch.
  bool is_suspended(const RetentionPolicy& policy) const { return policy.epoch != position_.epoch; }
  // The most specific policy decides, in the order of group, stream and node. Returns null if
  // there is none, or it is suspended.
  const RetentionPolicy* find_policy(const TransferStatus& push, const std::string& group = "") const;
  std::string get_current_name(const RetentionScope& scope) const;
  void set_node_names(NodeNames names) { node_names_ = std::move(names); }

 protected:
  NodeId get_node_id(const RetentionScope& scope) const;
  bool covers_node(const RetentionScope& scope, const std::string& name, NodeId id) const;

  NodeNames node_names_;
  std::map<std::string, NodeId>
      unrecorded_ids_;  // For the scopes without one, by the newest push of the name.
  LogPosition position_;
  std::map<RetentionScope, RetentionPolicy> policies_;
};

// Not thread-safe.
class RetentionPolicies : public RetentionTable {
 public:
  RetentionPolicies(ObjectStore& store, const Catalog& catalog)
      : log_(store, kRetentionLogKey), catalog_(catalog) {}

  // These block and throw Error.
  void read_new_records();
  // Both replace the policies that the scope's node has under former names.
  void set_policy(const RetentionScope& scope, const RetentionPolicy& policy);
  RetentionPolicy remove_policy(const RetentionScope& scope);  // Throws kNotFound.

 private:
  struct Change {
    RetentionScope scope;
    std::optional<RetentionPolicy> policy;

    OBT_FIELDS(scope, policy)
  };

  std::vector<RetentionScope> list_equal_scopes(const RetentionScope& scope) const;
  bool try_append_change(const Change& change);
  void apply_segment(const LogSegment<Change>& segment);

  const RecordLog log_;
  const Catalog& catalog_;
};

std::string format_retention_scope(const RetentionScope& scope);  // For messages.

}  // namespace obt
