#include "programs/planning/provider_contacts.h"

#include <set>

#include "base/config/csv_table.h"

namespace obt {

void ProviderContacts::add_offer(const Contact& contact, const Offer& offer) {
  offers_.emplace(Pair(contact.node, contact.station), OfferedContact{contact, offer});
}

void ProviderContacts::read_rejections(const TextSource& source, PassNames& names) {
  read_csv_table(source, {"node", "station", "start", "end"}, [&](const CsvRow& row) {
    const TimeInterval interval{row.parse_field("start", parse_time), row.parse_field("end", parse_time)};
    if (interval.end <= interval.start) throw make_interval_error(row.get_text("start"), row.get_text("end"));
    if (to_lower_case(row.get_text("action")) == "cancel") return;  // The contact then still exists.
    const std::optional<std::uint32_t> node = names.nodes.find_index(row.get_required_text("node"));
    if (!node)
      throw Error(ErrorCode::kInvalidArgument, "no pass or contact has the node '{}'", row.get_text("node"));
    rejections_.emplace(Pair(*node, get_station_index(names.stations, row.get_required_text("station"))),
                        interval);
  });
}

// An earlier rejection does not count against a later booking that the provider has confirmed.
void ProviderContacts::remove_rejected_passes(std::vector<Pass>& passes) const {
  std::erase_if(passes, [&](const Pass& pass) {
    if (const OfferedContact* offered = find_offer(pass); offered != nullptr && offered->offer.is_booked)
      return false;
    const auto [begin, end] = rejections_.equal_range({pass.node, pass.station});
    return std::any_of(begin, end, [&](const auto& entry) {
      return entry.second.overlaps({pass.start, pass.end});
    });
  });
}

std::vector<Pass> ProviderContacts::add_booked_offers(std::vector<Pass> plan) const {
  std::set<const OfferedContact*> planned_offers;
  for (const Pass& pass : plan) planned_offers.insert(find_offer(pass));
  for (const auto& [pair, offered] : offers_) {
    if (offered.offer.is_booked && !planned_offers.contains(&offered))
      plan.push_back(group_passes(std::span(&offered.contact, 1)).front());
  }
  std::ranges::stable_sort(plan, {}, &Pass::start);
  return plan;
}

void ProviderContacts::add_unlisted_bookings(std::vector<Pass>& passes,
                                             std::span<const Pass> bookings) const {
  if (!has_offers()) return;
  std::ranges::copy_if(bookings, std::back_inserter(passes),
                       [&](const Pass& booking) { return find_offer(booking) == nullptr; });
  std::ranges::stable_sort(passes, {}, &Pass::start);
}

std::string ProviderContacts::find_contact_id(const Pass& pass) const {
  const OfferedContact* offered = find_offer(pass);
  return offered == nullptr ? "" : offered->offer.contact_id;
}

const ProviderContacts::OfferedContact* ProviderContacts::find_offer(const Pass& pass) const {
  const OfferedContact* best = nullptr;
  Duration best_overlap = 0s;
  for (auto [entry, end] = offers_.equal_range({pass.node, pass.station}); entry != end; ++entry) {
    const Contact& contact = entry->second.contact;
    const Duration overlap = std::min(pass.end, contact.end) - std::max(pass.start, contact.start);
    if (overlap <= best_overlap) continue;
    best = &entry->second;
    best_overlap = overlap;
  }
  return best;
}

}  // namespace obt
