#include "format/plan/plan_encoding.h"

#include <numeric>

namespace obt {
namespace {

constexpr std::uint8_t kContactsFormat = 1;  // One table.
constexpr std::uint8_t kTablesFormat = 2;    // RelayPlan::is_loaded, the number of tables, and the tables.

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

struct TableHeader {
  std::uint64_t version = 0;
  std::int64_t first_start_ns = 0;
  std::int64_t time_unit_ns = 1'000'000'000;
  std::uint64_t rate_unit = 1'000'000;
  std::uint64_t row_count = 0;  // Each row is an EncodedContact.
  OBT_FIELDS(version, first_start_ns, time_unit_ns, rate_unit, row_count)
};

constexpr std::size_t kMinimumEncodedContactBytes = 6;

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

void write_table(Encoder& encoder, std::uint64_t version, std::span<const Contact> rows) {
  WallTime previous_start = rows.empty() ? WallTime() : rows.front().start;
  TableHeader header{.version = version,
                     .first_start_ns = previous_start.time_since_epoch().count(),
                     .row_count = rows.size()};
  for (const Contact& contact : rows) {
    for (const WallTime time : {contact.start, contact.end}) {
      header.time_unit_ns = std::gcd(header.time_unit_ns, (time - previous_start).count());
    }
    for (const BitRate rate : {contact.downlink, contact.uplink}) {
      header.rate_unit = std::gcd(header.rate_unit, rate.bits_per_second);
    }
  }
  encoder.write(header);
  const Duration time_unit(header.time_unit_ns);
  for (const Contact& contact : rows) {
    encoder.write(EncodedContact{contact.node, contact.station, (contact.start - previous_start) / time_unit,
                                 (contact.end - contact.start) / time_unit,
                                 contact.downlink.bits_per_second / header.rate_unit,
                                 contact.uplink.bits_per_second / header.rate_unit});
    previous_start = contact.start;
  }
}

std::vector<Contact> read_table(Decoder& decoder, std::uint64_t& version) {
  const auto header = decoder.read_value<TableHeader>();
  version = header.version;
  std::vector<Contact> contacts;
  contacts.reserve(std::min<std::uint64_t>(header.row_count,
                                           decoder.get_remaining().size() / kMinimumEncodedContactBytes));
  std::int64_t start_ns = header.first_start_ns;
  while (contacts.size() < header.row_count) {
    const auto contact = decoder.read_value<EncodedContact>();
    start_ns = add_units(start_ns, contact.start_delta, header.time_unit_ns);
    contacts.push_back({contact.node, contact.station, WallTime(Duration(start_ns)),
                        WallTime(Duration(add_units(start_ns, contact.duration, header.time_unit_ns))),
                        BitRate{add_units<std::uint64_t>(0, contact.downlink, header.rate_unit)},
                        BitRate{add_units<std::uint64_t>(0, contact.uplink, header.rate_unit)}});
  }
  return contacts;
}

void require_end_of_plan(const Decoder& decoder) {
  if (!decoder.get_remaining().empty())
    throw Error(ErrorCode::kMalformedData, "{} bytes follow the encoded plan",
                decoder.get_remaining().size());
}

}  // namespace

PlanTables::PlanTables(const ContactPlan& plan) {
  const RelayPlan& relay_plan = plan.get_relay_plan();
  crosslinks_.reserve(relay_plan.crosslinks.size());
  for (const auto& [node, peer, start, end, rate] : relay_plan.crosslinks)
    crosslinks_.push_back({node, peer, start, end, rate});
  tables_ = {plan.get_contacts(), crosslinks_};
  if (relay_plan.relayed_contacts) tables_.emplace_back(*relay_plan.relayed_contacts);
}

ContactPlan convert_to_plan(std::uint64_t version, bool has_loaded_crosslinks,
                            std::vector<std::vector<Contact>> tables) {
  if (tables.size() < 2)
    throw Error(ErrorCode::kMalformedData, "the plan has {} tables, expected at least 2", tables.size());
  RelayPlan relay_plan{.is_loaded = has_loaded_crosslinks};
  for (const Contact& row : tables[1])
    relay_plan.crosslinks.push_back({row.node, row.station, row.start, row.end, row.downlink});
  if (tables.size() > 2) relay_plan.relayed_contacts = std::move(tables[2]);
  return {version, std::move(tables[0]), std::move(relay_plan)};
}

Bytes encode_plan_rows(std::span<const Contact> rows_by_start) {
  Encoder encoder;
  write_table(encoder, /*version=*/0, rows_by_start);
  return encoder.take_bytes();
}

std::vector<Contact> decode_plan_rows(ByteView bytes) {
  Decoder decoder(bytes);
  std::uint64_t version = 0;
  std::vector<Contact> rows = read_table(decoder, version);
  require_end_of_plan(decoder);
  return rows;
}

Bytes encode_plan(const ContactPlan& plan) {
  Encoder encoder;
  if (plan.get_relay_plan() == RelayPlan()) {
    encoder.write(kContactsFormat);
    write_table(encoder, plan.get_version(), plan.get_contacts());
    return encoder.take_bytes();
  }
  const PlanTables tables(plan);
  encoder.write(kTablesFormat);
  encoder.write(plan.get_relay_plan().is_loaded);
  encoder.write(tables.get_tables().size());
  for (const std::span<const Contact> rows : tables.get_tables())
    write_table(encoder, plan.get_version(), rows);
  return encoder.take_bytes();
}

ContactPlan decode_plan(ByteView bytes) {
  if (bytes.empty() || (bytes.front() != kContactsFormat && bytes.front() != kTablesFormat)) {
    throw Error(ErrorCode::kMalformedData, "the encoded plan does not have format version {} or {}",
                kContactsFormat, kTablesFormat);
  }
  Decoder decoder(bytes.subspan(1));
  const bool has_tables = bytes.front() == kTablesFormat;
  const bool has_loaded_crosslinks = has_tables && decoder.read_value<bool>();
  std::uint64_t version = 0;
  std::vector<std::vector<Contact>> tables;
  for (std::uint64_t table_count = has_tables ? decoder.read_varint() : 1; table_count > 0; --table_count)
    tables.push_back(read_table(decoder, version));
  require_end_of_plan(decoder);
  if (!has_tables) tables.emplace_back();
  return convert_to_plan(version, has_loaded_crosslinks, std::move(tables));
}

}  // namespace obt
