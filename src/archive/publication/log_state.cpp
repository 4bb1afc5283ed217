#include "archive/publication/log_state.h"

namespace obt {
namespace {

enum class RecordKind { kPosition, kCursor, kAbandonment, kChains, kAssignment, kMaximum = kAssignment };

// A key of RecordTable::kPublisher.
struct RecordKey {
  RecordKind kind = RecordKind::kPosition;
  std::string node_name;
  std::string stream;
  TransferId id;
  NodeId version_1_node = kNoNode;

  OBT_FIELDS(kind, node_name, stream, id)
  OBT_VERSION_1_FIELDS(kind, version_1_node, stream, id)
};

// The fields of a LogPosition come first, as in the values of earlier releases.
struct StoredPosition : LogPosition {
  std::uint64_t reopened_epoch = 0;

  OBT_FIELDS(next_index, checksum, kRetiredField<bool>, epoch, reopened_epoch)
};

template <typename T>
void put_value(CustodyStore& store, const RecordKey& key, const T& value) {
  store.put_record(RecordTable::kPublisher, encode_stored_value(key), encode_stored_value(value));
}

void restore_value(SnapshotRecord& state, const RecordKey& key, ByteView value) {
  switch (key.kind) {
    case RecordKind::kPosition: {
      const auto stored = decode_stored_value<StoredPosition>(value);
      state.position = {stored.next_index, stored.checksum, stored.epoch};
      state.reopened_epoch = stored.reopened_epoch;
      break;
    }
    case RecordKind::kCursor:
      state.streams[key.stream].cursor = decode_stream_cursor(value);
      break;
    case RecordKind::kAbandonment:
      state.streams[key.stream].abandonments.push_back(decode_stored_value<Manifest>(value));
      break;
    case RecordKind::kAssignment:
      state.assignment = decode_stored_value<LogAssignment>(value);
      break;
    case RecordKind::kChains:
      state.chains = decode_stored_value<ChainOrder>(value);
  }
}

}  // namespace

std::map<std::string, SnapshotRecord> load_log_states(CustodyStore& store, const ClusterConfig& cluster) {
  std::map<std::string, SnapshotRecord> states;
  std::vector<Bytes> version_1_keys;
  store.visit_records(RecordTable::kPublisher, [&](ByteView encoded_key, ByteView value) {
    auto key = decode_stored_value<RecordKey>(encoded_key);
    if (is_version_1_value(encoded_key)) {
      version_1_keys.emplace_back(encoded_key.begin(), encoded_key.end());
      const NodeConfig* node = cluster.find_node(key.version_1_node);
      if (node == nullptr) return;
      key.node_name = node->name;
    }
    restore_value(states[key.node_name], key, value);
  });
  if (version_1_keys.empty()) return states;
  for (const Bytes& key : version_1_keys) store.erase_record(RecordTable::kPublisher, key);
  for (const auto& [name, state] : states) LogStateWriter(store, name).put_snapshot(state);
  return states;
}

void LogStateWriter::put_position(const LogPosition& position, std::uint64_t reopened_epoch) {
  put_value(store_, {RecordKind::kPosition, node_name_}, StoredPosition{position, reopened_epoch});
}

void LogStateWriter::put_assignment(const LogAssignment& assignment) {
  put_value(store_, {RecordKind::kAssignment, node_name_}, assignment);
}

void LogStateWriter::put_chains(const ChainOrder& chains) {
  put_value(store_, {RecordKind::kChains, node_name_}, chains);
}

void LogStateWriter::put_cursor(const std::string& stream, const StreamCursor& cursor) {
  put_value(store_, {RecordKind::kCursor, node_name_, stream}, cursor);
}

void LogStateWriter::put_abandonment(const Manifest& manifest) {
  put_value(store_, {RecordKind::kAbandonment, node_name_, manifest.stream, manifest.id}, manifest);
}

void LogStateWriter::erase_abandonment(const Manifest& manifest) {
  const RecordKey key{RecordKind::kAbandonment, node_name_, manifest.stream, manifest.id};
  store_.erase_record(RecordTable::kPublisher, encode_stored_value(key));
}

void LogStateWriter::put_snapshot(const SnapshotRecord& snapshot) {
  put_position(snapshot.position, snapshot.reopened_epoch);
  put_chains(snapshot.chains);
  put_assignment(snapshot.assignment);
  for (const auto& [name, stream] : snapshot.streams) {
    put_cursor(name, stream.cursor);
    for (const Manifest& manifest : stream.abandonments) put_abandonment(manifest);
  }
}

}  // namespace obt
