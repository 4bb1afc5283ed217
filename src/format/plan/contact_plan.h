// The predicted contacts between orbital nodes and stations, and the crosslinks between orbital nodes.
#pragma once

#include "base/config/cluster_config.h"
#include "base/wire/serialization.h"

namespace obt {

struct Contact {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  WallTime start;
  WallTime end;
  BitRate downlink;
  BitRate uplink;

  bool operator==(const Contact&) const = default;
  OBT_FIELDS(node, station, start, end, downlink, uplink)
};

struct Crosslink {
  NodeId node = kNoNode;
  NodeId peer = kNoNode;
  WallTime start;
  WallTime end;
  BitRate rate;  // Of each direction.

  bool operator==(const Crosslink&) const = default;
};

// How orbital nodes reach each other's passes.
struct RelayPlan {
  std::vector<Crosslink> crosslinks;
  bool is_loaded = false;  // The crosslinks replace those of the cluster's crosslink_plan file.
  // Only in one orbital node's part, which lacks the rows to compute them. See list_relayed_contacts().
  std::optional<std::vector<Contact>> relayed_contacts;

  bool operator==(const RelayPlan&) const = default;
};

// Immutable and indexed. The plan with the higher version replaces the other; plan.csv is version 0.
class ContactPlan {
 public:
  ContactPlan();
  ContactPlan(std::uint64_t version, std::vector<Contact> contacts, RelayPlan relay_plan = {});
  // The result shares this plan's contacts and their indexes.
  ContactPlan derive_plan(std::uint64_t version, RelayPlan relay_plan) const;

  std::uint64_t get_version() const { return version_; }
  const std::vector<Contact>& get_contacts() const;                   // Sorted by start.
  const RelayPlan& get_relay_plan() const { return relay_plan_; }     // Likewise.
  std::vector<Crosslink> list_crosslinks(NodeId orbital_node) const;  // Likewise.
  // The first start and the last end of the contacts, including the relayed ones of an orbital node's part.
  std::pair<WallTime, WallTime> get_span() const { return span_; }
  // The first `limit` rows of an orbital node or a station that end after `time` and start before end_time,
  // sorted by start.
  std::vector<Contact> list_upcoming_contacts(NodeId participant, WallTime time, std::size_t limit,
                                              WallTime end_time = WallTime::max()) const;
  // Every row of the participant's first pass_limit passes that end after `time`, pass by pass.
  std::vector<Contact> list_upcoming_pass_rows(NodeId participant, WallTime time,
                                               std::size_t pass_limit) const;
  ContactPlan select_contacts(NodeId participant) const;  // Keeps the version, but no relay plan.

 private:
  struct ContactTable;

  void set_relay_plan(RelayPlan relay_plan);

  std::uint64_t version_ = 0;
  std::shared_ptr<const ContactTable> table_;
  RelayPlan relay_plan_;
  std::pair<WallTime, WallTime> span_{WallTime::max(), WallTime::min()};
  std::map<NodeId, std::vector<std::uint32_t>> crosslink_index_;
};

using SharedPlan = std::shared_ptr<const ContactPlan>;

}  // namespace obt
