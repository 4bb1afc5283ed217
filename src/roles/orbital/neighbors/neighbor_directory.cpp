#include "roles/orbital/neighbors/neighbor_directory.h"

namespace obt {
namespace {

constexpr Duration kMaximumClockStep = 500ms;  // A longer gap is a pause of this process, or had no pulls.

}  // namespace

void NeighborDirectory::apply_change(const Neighbor& neighbor) {
  listings_.reset();
  if (neighbor.hops.empty() || !context_.is_orbital(neighbor.node)) {
    members_.erase(neighbor.node);
    return;
  }
  Announcement announcement;
  try {
    announcement = decode_tagged<Announcement>(neighbor.announcement);
  } catch (const Error&) {
    ++context_.counters.invalid_messages;
  }
  Member& member = members_[neighbor.node];
  const auto has_bid = [](const ContentState& state) { return state.bid.has_value(); };
  if (announcement.uplink_bytes != member.announcement.uplink_bytes ||
      std::ranges::none_of(member.announcement.contents, has_bid))
    member.progress_time = contact_time_;
  member = {neighbor.node, neighbor.hops, std::move(announcement), member.progress_time};
}

void NeighborDirectory::advance_contact_clock(bool is_in_contact) {
  const MonotonicTime now = context_.get_time();
  if (contact_clock_time_) contact_time_ += std::min(now - *contact_clock_time_, kMaximumClockStep);
  contact_clock_time_ = is_in_contact ? std::optional(now) : std::nullopt;
}

const std::map<Sha256Digest, std::vector<NeighborDirectory::Listing>>& NeighborDirectory::get_listings()
    const {
  if (listings_) return *listings_;
  std::vector<const Member*> members;
  members.reserve(members_.size());
  for (const auto& [node, member] : members_) members.push_back(&member);
  std::ranges::stable_sort(members, {}, [](const Member* member) { return member->hops.size(); });
  listings_.emplace();
  for (const Member* member : members) {
    for (const ContentState& state : member->announcement.contents)
      (*listings_)[state.sha256].push_back({member, &state});
  }
  return *listings_;
}

std::span<const NeighborDirectory::Listing> NeighborDirectory::list_neighbors(
    const Sha256Digest& sha256) const {
  const auto listings = get_listings().find(sha256);
  return listings == get_listings().end() ? std::span<const Listing>() : listings->second;
}

bool NeighborDirectory::is_pulled(const Sha256Digest& sha256) const {
  return std::ranges::any_of(list_neighbors(sha256),
                             [](const Listing& listing) { return listing.state->is_pulled; });
}

}  // namespace obt
