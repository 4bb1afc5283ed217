#include "archive/recovery/archive_identity.h"

#include <charconv>

#include "archive/object_store/store_check.h"
#include "archive/publication/archive.h"
#include "archive/publication/publication_log.h"

namespace obt {
namespace {

std::vector<std::uint64_t> list_numbers(ObjectStore& store, const char* key, int base) {
  std::vector<std::uint64_t> numbers;
  for (const std::string_view name : store.list_children(key)) {
    std::uint64_t number = 0;
    if (std::from_chars(name.begin(), name.end(), number, base).ptr == name.end()) numbers.push_back(number);
  }
  return numbers;
}

std::string format_epoch_key(std::uint64_t number) { return fmt::format("{}/{}", kEpochsKey, number); }

bool is_intent_damaged(ObjectStore& store, const std::string& key) {
  // An intent is never replaced, so one that is created during this call is not taken for damaged.
  return store.read_record(key) && !load_intact_record<IntentRecord>(store, key);
}

}  // namespace

StoreIdentity read_store_identity(ObjectStore& store) {
  try {
    if (auto record = load_record<IdentityRecord>(store, kIdentityKey))
      return {record->get_ids(), record->format};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
  }
  return {list_numbers(store, kIdCopiesKey, 16)};
}

std::uint64_t format_archive(const ArchiveConfig& config, FileSystem& file_system, RandomSource& random) {
  const std::shared_ptr<ObjectStore> store =
      open_archive(config, "format", file_system, random)->get_object_store();
  ArchiveIds ids = read_archive_ids(*store);
  if (config.id && std::ranges::count(ids, *config.id) == 0) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "the cluster file names archive {:016x}, but store {} {}. Mount or configure the right store. To "
        "replace the archive, delete `id` from [archive], format, and run `obt archive accept`",
        *config.id, config.store,
        ids.empty() ? "has no identity" : fmt::format("holds archive {:016x}", ids.front()));
  }
  check_store(*store, store->create_staging_name());  // Several machines may format it at once.
  if (ids.empty()) {
    const Bytes record = encode_identity({random.draw_value<std::uint64_t>()});
    if (!store->create_record(kIdentityKey, record) && read_archive_ids(*store).empty())
      store->replace_record(kIdentityKey, record);  // It is damaged.
    ids = read_archive_ids(*store);
  }
  const std::uint64_t id = config.id.value_or(ids.at(0));
  create_id_copy(*store, id);
  return id;
}

std::uint64_t read_epoch_number(ObjectStore& store) {
  const std::vector<std::uint64_t> numbers = list_numbers(store, kEpochsKey, 10);
  return numbers.empty() ? 0 : std::ranges::max(numbers);
}

std::optional<Epoch> read_epoch(ObjectStore& store, std::uint64_t number) {
  if (number == 0) return Epoch();
  store.sync_records(kEpochsKey);
  return load_intact_record<Epoch>(store, format_epoch_key(number));
}

void begin_epoch(ObjectStore& store, std::set<std::string> closed_logs, std::span<const Receipt> receipts,
                 bool is_promotion) {
  // The former primary may have begun epochs that its mirror lacks, and nodes ignore earlier epochs.
  constexpr std::uint64_t kPromotionEpochStep = 16;
  const std::uint64_t last_number = read_epoch_number(store);
  Epoch epoch{.number = last_number + (is_promotion ? kPromotionEpochStep : 1), .is_promotion = is_promotion};
  std::set<std::string> damaged_logs;
  for (const Receipt& receipt : receipts) {
    epoch.number = std::max(epoch.number, receipt.position.epoch + 1);
    damaged_logs.insert(receipt.log);
  }
  const Epoch last_epoch = read_epoch(store, last_number).value_or(Epoch());
  for (const auto& [key, log] : last_epoch.logs) {
    if (!log.lost_indices.empty()) damaged_logs.insert(key);
  }
  std::ranges::move(list_log_keys(store), std::inserter(closed_logs, closed_logs.end()));
  // The files of a former name may have outlived its log.
  for (const std::string& name : store.list_children("objects")) {
    if (const std::string key = format_log_key(Direction::kPush, name); is_log_key(key))
      closed_logs.insert(key);
  }
  for (const std::string& key : closed_logs) {
    const RecordLog log = open_log(store, key);
    AcceptedLog& accepted = epoch.logs[key] = log.survey_records(damaged_logs.contains(key));
    if (key.starts_with(kPublicationLogsKey) &&
        is_intent_damaged(store, log.format_key(accepted.end_index, kIntentSuffix))) {
      accepted.lost_indices.add_range({accepted.end_index, accepted.end_index + 1});
      ++accepted.end_index;
    }
  }
  // If the key exists, another gateway has just accepted the store.
  store.create_record(format_epoch_key(epoch.number), encode_record(epoch));
}

}  // namespace obt
