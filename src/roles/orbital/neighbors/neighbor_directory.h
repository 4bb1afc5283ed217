// What this node's neighbors pull and hold, and whether their uplinks make progress.
#pragma once

#include "custody/messaging/node_context.h"
#include "roles/orbital/neighbors/neighbor_messages.h"

namespace obt {

// In time during which this node has a contact with a station, because between passes nobody makes progress.
inline constexpr Duration kUplinkStallTimeout = 3s;

class NeighborDirectory {
 public:
  struct Member {
    NodeId node = kNoNode;
    std::vector<NodeId> hops;
    Announcement announcement;
    Duration progress_time{};  // On the contact clock: when it last had no bid, or its uplink delivered.
  };
  struct Listing {
    const Member* member = nullptr;
    const ContentState* state = nullptr;
  };

  explicit NeighborDirectory(NodeContext& context) : context_(context) {}

  void apply_change(const Neighbor& neighbor);  // It invalidates the listings.
  void advance_contact_clock(bool is_in_contact);

  const std::map<NodeId, Member>& get_members() const { return members_; }
  // The neighbors that announce the file, the nearest first.
  std::span<const Listing> list_neighbors(const Sha256Digest& sha256) const;
  const std::map<Sha256Digest, std::vector<Listing>>& get_listings() const;
  bool is_pulled(const Sha256Digest& sha256) const;
  Duration get_contact_time() const { return contact_time_; }

 private:
  NodeContext& context_;
  std::map<NodeId, Member> members_;
  mutable std::optional<std::map<Sha256Digest, std::vector<Listing>>> listings_;
  Duration contact_time_{};
  std::optional<MonotonicTime> contact_clock_time_;  // Of the last advance, if there was a contact.
};

}  // namespace obt
