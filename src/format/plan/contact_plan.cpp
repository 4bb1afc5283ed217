#include "format/plan/contact_plan.h"

#include <numeric>

namespace obt {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

// Times and rates are encoded as multiples of their greatest common divisors.
struct EncodedContact {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  std::int64_t start_delta = 0;  // From the start of the previous contact.
  std::int64_t duration = 0;
  std::uint64_t downlink = 0;
  std::uint64_t uplink = 0;
  OBT_FIELDS(node, station, start_delta, duration, downlink, uplink)
};

struct EncodedPlan {
  std::uint64_t version = 0;
  std::int64_t first_start_ns = 0;
  std::int64_t time_unit_ns = 1'000'000'000;
  std::uint64_t rate_unit = 1'000'000;
  std::vector<EncodedContact> contacts;
  OBT_FIELDS(version, first_start_ns, time_unit_ns, rate_unit, contacts)
};

// Returns base + count * unit.
template <typename Integer>
Integer add_units(Integer base, Integer count, Integer unit) {
  Integer result = 0;
  if (std::cmp_less(base | count | unit, 0) || __builtin_mul_overflow(count, unit, &result) ||
      __builtin_add_overflow(base, result, &result)) {
    throw Error(ErrorCode::kMalformedData, "plan value {} + {} * {} is out of range", base, count, unit);
  }
  return result;
}

}  // namespace

ContactPlan::ContactPlan(std::uint64_t version, std::vector<Contact> contacts)
    : version_(version), contacts_(std::move(contacts)) {
  std::ranges::stable_sort(contacts_, {}, &Contact::start);
  for (std::uint32_t index = 0; index < contacts_.size(); ++index) {
    const Contact& contact = contacts_[index];
    for (const NodeId participant : {contact.node, contact.station}) {
      std::vector<IndexEntry>& entries = index_[participant];
      const bool ends_last = entries.empty() || contact.end > contacts_[entries.back().latest_end_index].end;
      entries.push_back({index, ends_last ? index : entries.back().latest_end_index});
    }
  }
  index_passes();
}

void ContactPlan::index_passes() {
  struct LatestPass {
    std::size_t pass_index = 0;
    std::uint32_t last_row_index = 0;
  };
  std::vector<PassIndexEntry> passes;
  std::map<std::pair<NodeId, NodeId>, LatestPass> latest_passes;
  next_row_indices_.resize(contacts_.size());
  for (std::uint32_t index = 0; index < contacts_.size(); ++index) {
    const Contact& row = contacts_[index];
    const auto [item, is_first] = latest_passes.try_emplace({row.node, row.station});
    LatestPass& latest = item->second;
    if (is_first || passes[latest.pass_index].end < row.start) {
      latest = {passes.size(), index};
      passes.push_back({index, row.end});
    } else {
      next_row_indices_[std::exchange(latest.last_row_index, index)] = index;
      passes[latest.pass_index].end = std::max(passes[latest.pass_index].end, row.end);
    }
  }
  for (PassIndexEntry pass : passes) {
    const Contact& row = contacts_[pass.first_row_index];
    for (const NodeId participant : {row.node, row.station}) {
      std::vector<PassIndexEntry>& entries = pass_index_[participant];
      pass.latest_end = entries.empty() ? pass.end : std::max(pass.end, entries.back().latest_end);
      entries.push_back(pass);
    }
  }
}

std::vector<Contact> ContactPlan::list_upcoming_pass_rows(NodeId participant, WallTime time,
                                                          std::size_t pass_limit) const {
  const auto entries = pass_index_.find(participant);
  if (entries == pass_index_.end()) return {};
  std::vector<Contact> rows;
  auto pass = std::ranges::upper_bound(entries->second, time, {}, &PassIndexEntry::latest_end);
  for (; pass != entries->second.end() && pass_limit > 0; ++pass) {
    if (pass->end <= time) continue;
    --pass_limit;
    rows.push_back(contacts_[pass->first_row_index]);
    for (std::uint32_t index = next_row_indices_[pass->first_row_index]; index != 0;
         index = next_row_indices_[index])
      rows.push_back(contacts_[index]);
  }
  return rows;
}

std::vector<Contact> ContactPlan::list_upcoming_contacts(NodeId participant, WallTime time,
                                                         std::size_t limit) const {
  const auto entries = index_.find(participant);
  if (entries == index_.end()) return {};
  std::vector<Contact> upcoming;
  auto entry = std::ranges::partition_point(entries->second, [&](const IndexEntry& candidate) {
    return contacts_[candidate.latest_end_index].end <= time;
  });
  for (; entry != entries->second.end() && upcoming.size() < limit; ++entry) {
    if (const Contact& contact = contacts_[entry->contact_index]; contact.end > time)
      upcoming.push_back(contact);
  }
  return upcoming;
}

ContactPlan ContactPlan::select_contacts(NodeId participant) const {
  return {version_, list_upcoming_contacts(participant, WallTime::min(), SIZE_MAX)};
}

Bytes encode_plan(const ContactPlan& plan) {
  WallTime previous_start = plan.get_contacts().empty() ? WallTime() : plan.get_contacts().front().start;
  EncodedPlan encoded{plan.get_version(), previous_start.time_since_epoch().count()};
  for (const Contact& contact : plan.get_contacts()) {
    for (const WallTime time : {contact.start, contact.end}) {
      encoded.time_unit_ns = std::gcd(encoded.time_unit_ns, (time - previous_start).count());
    }
    for (const BitRate rate : {contact.downlink, contact.uplink}) {
      encoded.rate_unit = std::gcd(encoded.rate_unit, rate.bits_per_second);
    }
  }
  const Duration time_unit(encoded.time_unit_ns);
  for (const Contact& contact : plan.get_contacts()) {
    encoded.contacts.push_back({contact.node, contact.station, (contact.start - previous_start) / time_unit,
                                (contact.end - contact.start) / time_unit,
                                contact.downlink.bits_per_second / encoded.rate_unit,
                                contact.uplink.bits_per_second / encoded.rate_unit});
    previous_start = contact.start;
  }
  Encoder encoder;
  encoder.write(kFormatVersion);
  encoder.write(encoded);
  return encoder.take_bytes();
}

ContactPlan decode_plan(ByteView bytes) {
  if (bytes.empty() || bytes.front() != kFormatVersion) {
    throw Error(ErrorCode::kMalformedData, "the encoded plan does not have format version {}",
                kFormatVersion);
  }
  const auto encoded = decode_value<EncodedPlan>(bytes.subspan(1));
  std::vector<Contact> contacts;
  contacts.reserve(encoded.contacts.size());
  std::int64_t start_ns = encoded.first_start_ns;
  for (const EncodedContact& contact : encoded.contacts) {
    start_ns = add_units(start_ns, contact.start_delta, encoded.time_unit_ns);
    contacts.push_back({contact.node, contact.station, WallTime(Duration(start_ns)),
                        WallTime(Duration(add_units(start_ns, contact.duration, encoded.time_unit_ns))),
                        BitRate{add_units<std::uint64_t>(0, contact.downlink, encoded.rate_unit)},
                        BitRate{add_units<std::uint64_t>(0, contact.uplink, encoded.rate_unit)}});
  }
  return {encoded.version, std::move(contacts)};
}

}  // namespace obt
