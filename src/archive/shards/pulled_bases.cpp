#include "archive/shards/pulled_bases.h"

#include "archive/shards/checkpoint_reader.h"
#include "archive/shards/shard_sweep.h"

namespace obt {
namespace {

std::string format_pulled_base_key(const std::string& owner_name, const BaseKey& key) {
  return join_key(kPulledBasesKey, format_base_label(key.sequence, key.sha256) + '+' + owner_name);
}

}  // namespace

// The reference follows the protocol of shard_sweep.h.
bool reference_pulled_base(ObjectStore& store, const std::string& owner_name, const PulledBase& reference) {
  store.create_record(format_pulled_base_key(owner_name, reference.get_key()), encode_record(reference));
  const Sha256Digest& sha256 = reference.base.file.sha256;
  const CondemnedKeys condemned = load_condemned_keys(store);
  for (const std::string& key : list_checkpoint_keys(store, sha256)) {
    const auto checkpoint = load_intact_record<CheckpointRecord>(store, key);
    if (!checkpoint) continue;
    const Sha256Digest& payload_sha256 = checkpoint->content.payload_sha256;
    return !condemned.has_key(key) && is_payload_retained(store, payload_sha256, condemned) &&
           open_pulled_base(store, reference.base.file) != nullptr;
  }
  return false;
}

std::optional<PulledBase> find_pulled_base(ObjectStore& store, const std::string& owner_name,
                                           const BaseKey& key) {
  return load_intact_record<PulledBase>(store, format_pulled_base_key(owner_name, key));
}

void remove_pulled_base(ObjectStore& store, const std::string& owner_name, const BaseKey& key) {
  store.remove_record(format_pulled_base_key(owner_name, key));
}

std::vector<std::pair<std::string, BaseKey>> list_pulled_bases(ObjectStore& store) {
  std::vector<std::pair<std::string, BaseKey>> bases;
  for (const std::string& name : store.list_children(kPulledBasesKey)) {
    const std::size_t index = name.find('+');
    if (const std::optional<BaseKey> key = parse_base_label(kPulledBaseStream, name.substr(0, index)))
      bases.emplace_back(name.substr(index + 1), *key);
  }
  return bases;
}

RangeReader open_pulled_base(ObjectStore& store, const BaseFile& base) {
  try {
    const RangeReader read_range = open_checkpoint(store, load_checkpoint(store, base.sha256)).read_range;
    Bytes last_byte(1);
    read_range(std::max<std::uint64_t>(base.size_bytes, 1) - 1, last_byte);
    return [read_range](std::uint64_t offset, MutableByteView bytes) {
      try {
        read_range(offset, bytes);
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kUnavailable) throw;
        throw Error(ErrorCode::kNotFound, "cannot read the pulled base at offset {}: {}", offset,
                    error.what());
      }
    };
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    store.list_children(kPulledBasesKey);  // Throws if the whole store fails.
    return {};
  }
}

bool is_pulled_base_intact(ObjectStore& store, const BaseFile& base) {
  const RangeReader read_range = open_pulled_base(store, base);
  if (!read_range) return false;
  Sha256Hasher hasher;
  try {
    Bytes bytes;
    for (std::uint64_t offset = 0; offset < base.size_bytes; offset += bytes.size()) {
      bytes.resize(std::min(kMinimumPartBytes, base.size_bytes - offset));
      read_range(offset, bytes);
      hasher.append_bytes(bytes);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return false;
  }
  return hasher.get_digest() == base.sha256;
}

}  // namespace obt
