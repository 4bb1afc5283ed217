#include "archive/mirror/mirror_history.h"

#include "archive/backup/log_follower.h"
#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_records.h"

namespace obt {

std::uint64_t find_log_end(ObjectStore& store, const std::string& log_key, const Epoch& epoch) {
  return std::max(RecordLog(store, log_key).survey_records(/*should_read_records=*/false).end_index,
                  get_accepted_log(epoch, log_key).end_index);
}

// The primary gets each record first, so the mirror is always read first.
std::optional<std::string> find_foreign_record(ObjectStore& primary, ObjectStore& mirror, bool uses_threads) {
  const std::uint64_t mirror_epoch_number = read_epoch_number(mirror);
  const std::uint64_t epoch_number = read_epoch_number(primary);
  if (mirror_epoch_number > epoch_number) return fmt::format("{}/{}", kEpochsKey, mirror_epoch_number);
  const Epoch epoch = read_epoch(primary, epoch_number).value_or(Epoch());

  const StoreCopier copier(primary, mirror, /*trusts_destination=*/true, {.uses_threads = uses_threads});
  std::mutex mutex;
  std::set<std::string> foreign_keys;
  copier.visit_in_parallel(list_log_keys(mirror), kRecordThreadCount, [&](const std::string& log_key) {
    const std::uint64_t end_index = find_log_end(mirror, log_key, Epoch());
    if (end_index == 0) return;
    const std::string key = RecordLog(mirror, log_key).format_key(end_index - 1);
    const std::optional<Bytes> copy = copier.read_intact_record(mirror, key);
    const std::optional<Bytes> original = copier.read_intact_record(primary, key);
    if (original ? !copy || are_records_equal(key, *original, *copy)
                 : end_index <= find_log_end(primary, log_key, epoch))
      return;
    const std::scoped_lock lock(mutex);
    foreign_keys.insert(key);
  });
  if (!foreign_keys.empty()) return *foreign_keys.begin();

  const KeyList copied_put_keys = mirror.list_descendants(kShardSequenceKey, 1);
  if (copied_put_keys.empty()) return std::nullopt;
  const KeyList put_keys = primary.list_descendants(kShardSequenceKey, 1);
  if (put_keys.empty() || put_keys.back() < copied_put_keys.back()) return copied_put_keys.back();
  return std::nullopt;
}

}  // namespace obt
