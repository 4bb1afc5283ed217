#include "format/plan/plan_encoding.h"

#include <numeric>

namespace obt {
namespace {

constexpr std::uint8_t kContactsFormat = 1;  // One EncodedTable.
constexpr std::uint8_t kTablesFormat = 2;    // EncodedTables.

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

struct EncodedTable {
  std::uint64_t version = 0;
  std::int64_t first_start_ns = 0;
  std::int64_t time_unit_ns = 1'000'000'000;
  std::uint64_t rate_unit = 1'000'000;
  std::vector<EncodedContact> contacts;
  OBT_FIELDS(version, first_start_ns, time_unit_ns, rate_unit, contacts)
};

struct EncodedTables {
  bool has_loaded_crosslinks = false;
  std::vector<EncodedTable> tables;
  OBT_FIELDS(has_loaded_crosslinks, tables)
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

EncodedTable encode_table(std::uint64_t version, std::span<const Contact> rows) {
  WallTime previous_start = rows.empty() ? WallTime() : rows.front().start;
  EncodedTable encoded{version, previous_start.time_since_epoch().count()};
  for (const Contact& contact : rows) {
    for (const WallTime time : {contact.start, contact.end}) {
      encoded.time_unit_ns = std::gcd(encoded.time_unit_ns, (time - previous_start).count());
    }
    for (const BitRate rate : {contact.downlink, contact.uplink}) {
      encoded.rate_unit = std::gcd(encoded.rate_unit, rate.bits_per_second);
    }
  }
  encoded.contacts.reserve(rows.size());
  const Duration time_unit(encoded.time_unit_ns);
  for (const Contact& contact : rows) {
    encoded.contacts.push_back({contact.node, contact.station, (contact.start - previous_start) / time_unit,
                                (contact.end - contact.start) / time_unit,
                                contact.downlink.bits_per_second / encoded.rate_unit,
                                contact.uplink.bits_per_second / encoded.rate_unit});
    previous_start = contact.start;
  }
  return encoded;
}

std::vector<Contact> decode_table(const EncodedTable& encoded) {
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
  return contacts;
}

}  // namespace

PlanTables convert_to_tables(const ContactPlan& plan) {
  const RelayPlan& relay_plan = plan.get_relay_plan();
  PlanTables result{plan.get_version(), relay_plan.is_loaded};
  result.tables.push_back(plan.get_contacts());
  std::vector<Contact>& crosslinks = result.tables.emplace_back();
  for (const auto& [node, peer, start, end, rate] : relay_plan.crosslinks)
    crosslinks.push_back({node, peer, start, end, rate});
  if (relay_plan.relayed_contacts) result.tables.push_back(*relay_plan.relayed_contacts);
  return result;
}

ContactPlan convert_to_plan(PlanTables tables) {
  if (tables.tables.size() < 2)
    throw Error(ErrorCode::kMalformedData, "the plan has {} tables, expected at least 2",
                tables.tables.size());
  RelayPlan relay_plan{.is_loaded = tables.has_loaded_crosslinks};
  for (const Contact& row : tables.tables[1])
    relay_plan.crosslinks.push_back({row.node, row.station, row.start, row.end, row.downlink});
  if (tables.tables.size() > 2) relay_plan.relayed_contacts = std::move(tables.tables[2]);
  return {tables.version, std::move(tables.tables[0]), std::move(relay_plan)};
}

Bytes encode_plan_rows(std::span<const Contact> rows_by_start) {
  return encode_value(encode_table(/*version=*/0, rows_by_start));
}

std::vector<Contact> decode_plan_rows(ByteView bytes) {
  return decode_table(decode_value<EncodedTable>(bytes));
}

Bytes encode_plan(const ContactPlan& plan) {
  Encoder encoder;
  if (plan.get_relay_plan() == RelayPlan()) {
    encoder.write(kContactsFormat);
    encoder.write(encode_table(plan.get_version(), plan.get_contacts()));
    return encoder.take_bytes();
  }
  std::vector<EncodedTable> tables;
  for (const std::vector<Contact>& rows : convert_to_tables(plan).tables)
    tables.push_back(encode_table(plan.get_version(), rows));
  encoder.write(kTablesFormat);
  encoder.write(EncodedTables{plan.get_relay_plan().is_loaded, std::move(tables)});
  return encoder.take_bytes();
}

ContactPlan decode_plan(ByteView bytes) {
  if (bytes.empty() || (bytes.front() != kContactsFormat && bytes.front() != kTablesFormat)) {
    throw Error(ErrorCode::kMalformedData, "the encoded plan does not have format version {} or {}",
                kContactsFormat, kTablesFormat);
  }
  if (bytes.front() == kContactsFormat) {
    const auto encoded = decode_value<EncodedTable>(bytes.subspan(1));
    return {encoded.version, decode_table(encoded)};
  }
  const auto encoded = decode_value<EncodedTables>(bytes.subspan(1));
  PlanTables result{.has_loaded_crosslinks = encoded.has_loaded_crosslinks};
  for (const EncodedTable& table : encoded.tables) {
    result.version = table.version;
    result.tables.push_back(decode_table(table));
  }
  return convert_to_plan(std::move(result));
}

}  // namespace obt
