#include "archive/archive_identity.h"

#include "object_store/record_format.h"

namespace obt {
namespace {

constexpr const char* kIdentityKey = "identity/archive";
constexpr const char* kPositionsKey = "identity/positions";

struct PositionRecord {
  std::uint64_t position = 0;
  ArchiveIds ids;  // A second copy, in case the identity record expires or is damaged.

  OBT_FIELDS(position, ids)
};

bool has_publications(ObjectStore& store) {
  return !store.list_children("records").empty() || !store.list_children("objects").empty();
}

ArchiveIdentity create_identity(ObjectStore& store, const StoreProbe& probe) {
  ArchiveMemory copies;
  for (const std::string& name : store.list_children(kPositionsKey))
    copies.merge_memory({load_intact_record<PositionRecord>(store, fmt::format("{}/{}", kPositionsKey, name))
                             .value_or(PositionRecord())
                             .ids});
  if (!copies.ids.empty()) {
    store.replace_record(kIdentityKey, encode_record(ArchiveIdentity{copies.ids, probe.random_value}));
  } else if (probe.creation == IdentityCreation::kAlways ||
             (probe.creation == IdentityCreation::kUnlessStoreIsEmpty &&
              (has_publications(store) || !store.list_children("shards").empty()))) {
    store.create_record(kIdentityKey,
                        encode_record(ArchiveIdentity{{probe.random_value}, probe.random_value}));
  } else {
    return {};
  }
  return read_archive_identity(store);
}

std::string format_position_key(NodeId gateway) { return fmt::format("{}/{}", kPositionsKey, gateway); }

}  // namespace

bool have_common_id(const ArchiveIds& first, const ArchiveIds& second) {
  return std::ranges::find_first_of(first, second) != first.end();
}

bool ArchiveMemory::contradicts_ids(const ArchiveIds& other_ids) const {
  return !ids.empty() && !have_common_id(ids, other_ids);
}

void ArchiveMemory::merge_memory(const ArchiveMemory& other) {
  for (const std::uint64_t id : other.ids) {
    if (!have_common_id(ids, {id})) ids.push_back(id);
  }
  for (const auto& [gateway, position] : other.positions) {
    if (position > 0) positions[gateway] = std::max(positions[gateway], position);
  }
}

ArchiveIdentity read_archive_identity(ObjectStore& store) {
  // A probe writes a missing or damaged record again.
  return load_intact_record<ArchiveIdentity>(store, kIdentityKey).value_or(ArchiveIdentity());
}

StoreProbeResult probe_store(ObjectStore& store, const StoreProbe& probe) {
  StoreProbeResult result{.identity = read_archive_identity(store)};
  if (result.identity.ids.empty()) result.identity = create_identity(store, probe);
  ArchiveMemory stored{result.identity.ids};
  if (probe.is_accepting) stored.merge_memory({probe.expected.ids});
  result.is_verified = have_common_id(stored.ids, probe.expected.ids);
  if (!result.is_verified) {
    if (!stored.ids.empty()) store.sync_records(Path(kIdentityKey).parent_path());  // It will be remembered.
    result.is_empty = !has_publications(store);
    return result;
  }

  result.positions = probe.expected.positions;
  result.positions.try_emplace(probe.gateway);
  bool has_current_ids = false;
  result.was_behind = probe.is_rollback_known;
  for (auto& [gateway, position] : result.positions) {
    const auto record =
        load_intact_record<PositionRecord>(store, format_position_key(gateway)).value_or(PositionRecord());
    if (gateway == probe.gateway) has_current_ids = record.ids == stored.ids;
    stored.positions[gateway] = record.position;
    if (stored.positions[gateway] < position) result.was_behind = true;
    position = std::max(position, stored.positions[gateway]);
  }
  // The generation changes first, because raising the positions removes the evidence.
  if (result.was_behind || stored.ids != result.identity.ids) {
    result.identity = {stored.ids, probe.random_value};
    store.replace_record(kIdentityKey, encode_record(result.identity));
  }
  if (probe.should_advance) ++result.positions[probe.gateway];
  for (const auto& [gateway, position] : result.positions) {
    if (position > stored.positions[gateway] || (gateway == probe.gateway && !has_current_ids))
      store.replace_record(format_position_key(gateway), encode_record(PositionRecord{position, stored.ids}));
  }
  return result;
}

}  // namespace obt
