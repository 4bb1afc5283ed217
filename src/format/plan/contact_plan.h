// The predicted contacts between orbital nodes and stations.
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

// Immutable and indexed. The plan with the higher version replaces the other; plan.csv is version 0.
class ContactPlan {
 public:
  ContactPlan() = default;
  ContactPlan(std::uint64_t version, std::vector<Contact> contacts);

  std::uint64_t get_version() const { return version_; }
  const std::vector<Contact>& get_contacts() const { return contacts_; }  // Sorted by start.
  // The first `limit` rows of an orbital node or a station that end after `time`, sorted by start.
  std::vector<Contact> list_upcoming_contacts(NodeId participant, WallTime time, std::size_t limit) const;
  // Every row of the participant's first pass_limit passes that end after `time`, pass by pass.
  std::vector<Contact> list_upcoming_pass_rows(NodeId participant, WallTime time,
                                               std::size_t pass_limit) const;
  ContactPlan select_contacts(NodeId participant) const;  // Keeps the version.

 private:
  struct IndexEntry {
    std::uint32_t contact_index = 0;
    std::uint32_t latest_end_index = 0;  // Of the contact that ends last among this and the earlier entries.
  };

  struct PassIndexEntry {
    std::uint32_t first_row_index = 0;
    WallTime end;
    WallTime latest_end;  // Among this and the earlier entries.
  };

  void index_passes();

  std::uint64_t version_ = 0;
  std::vector<Contact> contacts_;
  std::map<NodeId, std::vector<IndexEntry>> index_;           // By participant, sorted by start.
  std::map<NodeId, std::vector<PassIndexEntry>> pass_index_;  // Likewise.
  std::vector<std::uint32_t> next_row_indices_;               // For each row: the next row of its pass, or 0.
};

using SharedPlan = std::shared_ptr<const ContactPlan>;

Bytes encode_plan(const ContactPlan& plan);
ContactPlan decode_plan(ByteView bytes);  // Throws kMalformedData.

}  // namespace obt
