#include "archive/publication/stored_fleet.h"

#include <charconv>
#include <set>

#include "archive/object_store/record_format.h"

namespace obt {
namespace {

constexpr const char* kFleetKey = "fleet";

std::string format_fleet_key(std::uint64_t version) { return fmt::format("{}/{}", kFleetKey, version); }

std::set<std::uint64_t> list_fleet_versions(ObjectStore& store) {
  std::set<std::uint64_t> versions;
  for (const std::string& name : store.list_children(kFleetKey)) {
    std::uint64_t version = 0;
    std::from_chars(name.data(), name.data() + name.size(), version);
    if (std::to_string(version) == name) versions.insert(version);
  }
  return versions;
}

std::optional<FleetDocument> read_newest_document(ObjectStore& store, const std::set<std::uint64_t>& versions,
                                                  std::uint64_t known_version) {
  if (versions.empty() || *versions.rbegin() <= known_version) return std::nullopt;
  const std::string key = format_fleet_key(*versions.rbegin());
  try {
    const std::optional<Bytes> record = load_record<Bytes>(store, key);
    if (!record) throw Error(ErrorCode::kUnavailable, "the record {} was replaced while it was read", key);
    return decode_fleet_document(*record);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    log_damaged_record(key, error);
    return std::nullopt;
  }
}

}  // namespace

std::optional<FleetDocument> read_later_fleet_document(ObjectStore& store, std::uint64_t known_version) {
  return read_newest_document(store, list_fleet_versions(store), known_version);
}

std::optional<FleetDocument> synchronize_fleet_document(ObjectStore& store, const FleetDocument& document) {
  const std::uint64_t version = document.header.version;
  const std::set<std::uint64_t> versions = list_fleet_versions(store);
  std::optional<FleetDocument> later = read_newest_document(store, versions, version);
  if (version == 0 || (later && later->header.fleet_key == document.header.fleet_key)) return later;
  if (!versions.contains(version))
    store.create_record(format_fleet_key(version), encode_record(encode_fleet_document(document)));
  for (const std::uint64_t stored_version : versions) {
    if (stored_version != version) store.remove_record(format_fleet_key(stored_version));
  }
  return std::nullopt;
}

}  // namespace obt
