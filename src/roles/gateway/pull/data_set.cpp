#include "roles/gateway/pull/data_set.h"

#include "archive/object_store/record_format.h"
#include "archive/status/status_text.h"
#include "roles/common/transfer_factory.h"
#include "roles/gateway/pull/ground_requests.h"

namespace obt {
namespace {

constexpr std::size_t kCachedListCount = 16;

std::string format_list_key(const Sha256Digest& digest) {
  return fmt::format("{}/{}", kShardListsKey, format_hex(digest));
}

Submission create_shard_submission(const DataSet& data_set, const ListedShard& shard) {
  Submission submission{.stream = data_set.request.stream,
                        .name = shard.name,
                        .prefix_bytes = data_set.request.prefix_bytes,
                        .idempotency_key = data_set.idempotency_key};
  if (data_set.is_key_of_stream) submission.stream_prefixes = {submission.stream};
  return submission;
}

// The last waiting pull of each shard that has the idempotency key of data_set.
std::map<std::string, TransferStatus> list_waiting_key_holders(const DataSet& data_set,
                                                               const DataSetList& pending,
                                                               ShardListStore& lists) {
  std::map<std::string, TransferStatus> holders;
  for (const auto& other : pending) {
    const bool shares_key = other->idempotency_key == data_set.idempotency_key &&
                            (other->request.stream == data_set.request.stream ||
                             !(other->is_key_of_stream || data_set.is_key_of_stream));
    const auto list = shares_key ? lists.find_list(other->list_digest) : nullptr;
    if (!list) continue;
    for (const Range range : other->indices) {
      for (std::uint64_t index = range.begin; index < range.end; ++index)
        holders[list->shards.at(index).name] = describe_waiting_pull(*other, index, list->shards[index]);
    }
  }
  return holders;
}

}  // namespace

Sha256Digest ShardListStore::put_list(const ShardList& list) {
  const Bytes record = encode_record(list);
  const Sha256Digest digest = compute_sha256(record);
  const std::string key = format_list_key(digest);
  if (!store_.create_record(key, record) && store_.read_record(key) != record)
    store_.replace_record(key, record);
  return digest;
}

std::shared_ptr<const ShardList> ShardListStore::find_list(const Sha256Digest& digest) {
  std::unique_lock lock(mutex_);
  for (const auto& [cached_digest, list] : recent_lists_) {
    if (cached_digest == digest) return list;
  }
  lock.unlock();
  std::optional<ShardList> stored_list = load_intact_record<ShardList>(store_, format_list_key(digest));
  if (!stored_list) return nullptr;
  lock.lock();
  if (recent_lists_.size() == kCachedListCount) recent_lists_.pop_front();
  return recent_lists_.emplace_back(digest, std::make_shared<ShardList>(*std::move(stored_list))).second;
}

IssuedTicket create_shard_ticket(const DataSet& data_set, std::uint64_t index, const ListedShard& shard) {
  IssuedTicket ticket{.request = data_set.request, .content = shard.content};
  ticket.request.name = shard.name;
  ticket.request.id.nonce += 1 + index;
  if (data_set.idempotency_key.empty()) return ticket;
  ticket.idempotency_key =
      data_set.replacement_keys.contains(index)
          ? data_set.replacement_keys.at(index)
          : format_first_ground_key(create_shard_submission(data_set, shard), data_set.request.orbital_node);
  ticket.request.id = embed_key_hash(ticket.request.id, ticket.idempotency_key);
  return ticket;
}

TransferStatus describe_waiting_pull(const DataSet& data_set, std::uint64_t index, const ListedShard& shard) {
  const IssuedTicket ticket = create_shard_ticket(data_set, index, shard);
  TransferStatus status = describe_manifest(ticket.request);
  status.content = shard.content;
  status.idempotency_key = ticket.idempotency_key;
  status.state = TransferState::kQueued;
  status.reason = {ReasonCode::kWaitingForPredecessor, "waiting for the earlier shards of its data set"};
  return status;
}

std::optional<std::uint64_t> find_shard_index(const DataSet& data_set, const TransferId& id) {
  const std::uint64_t index = count_ids_between(data_set.request.id, id) - 1;
  const bool is_waiting = id.creation_ms == data_set.request.id.creation_ms && index < kMaximumDataSetSize &&
                          data_set.indices.contains_range({index, index + 1});
  return is_waiting ? std::optional(index) : std::nullopt;
}

DataSet resolve_data_set_keys(DataSetRequest& request, const DataSetList& pending, ShardListStore& lists,
                              const Catalog& catalog, const GroundDestination& destination) {
  DataSet data_set = request.data_set;
  request.repeated_ids.clear();
  request.key_conflict.reset();
  const auto list = lists.find_list(data_set.list_digest);
  if (!list)
    throw Error(ErrorCode::kUnavailable, "the store has lost {}", format_list_key(data_set.list_digest));
  const auto waiting_holders = list_waiting_key_holders(data_set, pending, lists);
  for (std::uint64_t index = 0; index < list->shards.size(); ++index) {
    const ListedShard& shard = list->shards[index];
    const std::optional<TransferStatus> holder =
        waiting_holders.contains(shard.name)
            ? waiting_holders.at(shard.name)
            : resolve_idempotency_key(catalog, create_shard_submission(data_set, shard), destination)
                  .transfer;
    if (!holder) continue;
    if (holder->direction != Direction::kPull || holder->stream != data_set.request.stream) {
      request.key_conflict =
          Error(ErrorCode::kAlreadyExists,
                "idempotency_key '{}' belongs to transfer {}, which has a different stream",
                data_set.idempotency_key, to_string(holder->id));
      data_set.indices.clear();
      break;
    }
    if (is_outdated(*holder, {.stream = holder->stream, .name = shard.name}, shard.content.sha256)) {
      data_set.replacement_keys[index] = format_replacement_key(holder->id);
    } else {
      request.repeated_ids[index] = holder->id;
      data_set.indices.remove_range({index, index + 1});
    }
  }
  return data_set;
}

void add_data_set_usage(const DataSetList& data_sets, ShardListStore& lists, ShardUsage& usage) {
  std::map<Sha256Digest, IntervalSet> indices_by_list;
  for (const auto& data_set : data_sets) indices_by_list[data_set->list_digest] |= data_set->indices;
  for (const auto& [digest, indices] : indices_by_list) {
    const auto list = lists.find_list(digest);
    for (const Range range : list ? indices : IntervalSet()) {
      for (std::uint64_t index = range.begin; index < range.end; ++index)
        usage.add_content(list->shards.at(index).content);
    }
  }
}

}  // namespace obt
