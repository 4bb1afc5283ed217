// The standing rules of `obt retention`. They are the effect of a log, which every gateway reads.
#pragma once

#include "archive/object_store/record_log.h"

namespace obt {

inline constexpr const char* kRetentionLogKey = "logs/retention";

struct RetentionScope {
  std::string node_name;  // Empty: every node.
  std::string stream;     // Empty: every stream.
  std::string group;      // If it is set, the other members are empty.

  auto operator<=>(const RetentionScope&) const = default;
  OBT_FIELDS(node_name, stream, group)
};

struct RetentionPolicy {
  std::uint64_t kept_count = 1;
  std::optional<Duration> minimum_age;
  std::uint64_t epoch = 0;  // In which it was set.
  // Of the token that set it. A group's policy applies to no member in another stream.
  std::vector<std::string> stream_prefixes;

  OBT_FIELDS(kept_count, minimum_age, epoch, stream_prefixes)
};

// The policies at one position of the log.
class RetentionTable {
 public:
  const LogPosition& get_position() const { return position_; }
  const std::map<RetentionScope, RetentionPolicy>& get_policies() const { return policies_; }
  // The store may have lost the record that removed or changed a policy of an earlier epoch.
  bool is_suspended(const RetentionPolicy& policy) const { return policy.epoch != position_.epoch; }
  // The most specific policy decides, in the order of group, stream and node. Returns null if
  // there is none, or it is suspended.
  const RetentionPolicy* find_policy(const std::string& node_name, const std::string& stream,
                                     const std::string& group = "") const;

 protected:
  LogPosition position_;
  std::map<RetentionScope, RetentionPolicy> policies_;
};

// Not thread-safe.
class RetentionPolicies : public RetentionTable {
 public:
  explicit RetentionPolicies(ObjectStore& store) : log_(store, kRetentionLogKey) {}

  // These block and throw Error.
  void read_new_records();
  void set_policy(const RetentionScope& scope, const RetentionPolicy& policy);
  RetentionPolicy remove_policy(const RetentionScope& scope);  // Throws kNotFound.

 private:
  struct Change {
    RetentionScope scope;
    std::optional<RetentionPolicy> policy;

    OBT_FIELDS(scope, policy)
  };

  bool try_append_change(const Change& change);
  void apply_segment(const LogSegment<Change>& segment);

  const RecordLog log_;
};

std::string format_retention_scope(const RetentionScope& scope);  // For messages.

}  // namespace obt
