// What the providers of rented antennas have offered, booked and rejected.
#pragma once

#include <map>

#include "programs/planning/pass_table.h"

namespace obt {

class ProviderContacts {
 public:
  void add_offer(const Contact& contact, const Offer& offer);
  void read_rejections(const TextSource& source, PassNames& names);

  void remove_rejected_passes(std::vector<Pass>& passes) const;
  // `plan`, and the booked offers that it lacks. Sorted by start.
  std::vector<Pass> add_booked_offers(std::vector<Pass> plan) const;
  // A provider stops offering a contact once it is booked, which is no reason to cancel it.
  void add_unlisted_bookings(std::vector<Pass>& passes, std::span<const Pass> bookings) const;
  std::string find_contact_id(const Pass& pass) const;  // Of the offer that overlaps it most, or empty.
  bool has_offers() const { return !offers_.empty(); }

 private:
  struct OfferedContact {
    Contact contact;
    Offer offer;
  };
  using Pair = std::pair<NodeId, NodeId>;

  const OfferedContact* find_offer(const Pass& pass) const;

  std::multimap<Pair, OfferedContact> offers_;
  std::multimap<Pair, TimeInterval> rejections_;
};

}  // namespace obt
