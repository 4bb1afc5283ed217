#include "roles/orbital/pull/inbox_space.h"

#include <spdlog/spdlog.h>

#include "roles/common/pull/base_selection.h"

namespace obt {
namespace {

constexpr Duration kRecountInterval = 2s;
constexpr Duration kRecountPausePerFile = 20us;  // Keeps the checks to about a tenth of a core.
constexpr std::size_t kFilesPerCheck = 1024;

// Pushes keep a quarter of the storage at least, and up to half if they have recently needed that much.
std::uint64_t compute_pull_limit(std::uint64_t capacity_bytes) { return capacity_bytes - capacity_bytes / 4; }

constexpr Duration kListingRetryDelay = 1s;

std::vector<TransferStatus> list_visible_pulls(const Catalog& catalog) {
  return catalog.list_statuses({.direction = Direction::kPull, .states = {TransferState::kVisible}}).statuses;
}

std::int64_t get_day_number(MonotonicTime time) { return time.time_since_epoch() / 24h; }

std::uint64_t get_decoding_bytes(const CustodyEntry& entry) {
  const Content* content = entry.find_content();
  if (content == nullptr || is_payload_linked(entry)) return 0;
  return std::min(content->size_bytes, content->payload_bytes);
}

// A link that a job has left at `path` takes no storage. An error concerns only this file.
bool may_take_storage(FileSystem& file_system, const Path& path) {
  try {
    const std::optional<FileStatus> status = file_system.get_status(path);
    return status && !status->is_special;
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

InboxSpace::InboxSpace(EventLoop& loop, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
                       const Catalog& catalog)
    : loop_(loop), file_system_(file_system), ledger_(ledger), storage_(storage), catalog_(catalog) {
  try {
    add_listed_files(list_visible_pulls(catalog));
  } catch (const Error& error) {
    spdlog::warn("the listing of the inbox's files will be repeated: {}", error.what());
    listing_timer_.arm_after(kListingRetryDelay);
  }
  ledger_.subscribe(kHoldingEvents, std::bind_front(&InboxSpace::update_usage, this));
}

// Until it succeeds, only the disk's free space accounts for the files of earlier processes.
void InboxSpace::repeat_listing() {
  const auto pulls = std::make_shared<std::vector<TransferStatus>>();
  loop_.submit_work(
      WorkLane::kRequest, [this, pulls] { *pulls = list_visible_pulls(catalog_); },
      [this, pulls](const std::optional<Error>& error) {
        error ? listing_timer_.arm_after(kListingRetryDelay) : add_listed_files(*pulls);
      });
}

void InboxSpace::add_listed_files(const std::vector<TransferStatus>& pulls) {
  for (const TransferStatus& status : pulls)
    if (!is_delivered_prefix(status)) add_file(status.path, status.stream, *status.content);
  recount_files();
}

std::optional<Reason> find_size_refusal(const Content& content, std::uint64_t storage_bytes) {
  if (get_reservation_bytes(content) <= compute_pull_limit(storage_bytes)) return std::nullopt;
  return Reason{ReasonCode::kStorageExhausted,
                fmt::format("not enough storage: size_bytes={} exceeds the {} bytes that pulls may use",
                            get_reservation_bytes(content), compute_pull_limit(storage_bytes))};
}

std::uint64_t InboxSpace::get_unreserved_bytes(std::uint64_t cancelled_bytes) const {
  const std::uint64_t capacity_bytes = storage_.get_capacity_bytes();
  const std::uint64_t pull_bytes = get_stored_bytes() + reservations_.get_total() - cancelled_bytes;
  // A single file may always use the maximum, together with the bases, or it would wait forever.
  std::uint64_t base_bytes = 0;
  for (const auto& [key, base] : bases_) {
    base_bytes += get_base_bytes(key);
    if (files_.contains({key.sha256, base.visible_path, base.size_bytes})) base_bytes += base.size_bytes;
  }
  const std::uint64_t push_bytes =
      pull_bytes <= base_bytes ? 0 : std::min(get_peak_push_bytes(), capacity_bytes / 2);
  const std::uint64_t limit_bytes = std::min(compute_pull_limit(capacity_bytes), capacity_bytes - push_bytes);
  return std::min(subtract_saturating(limit_bytes, pull_bytes),
                  storage_.get_obtainable_bytes() + cancelled_bytes);
}

std::uint64_t InboxSpace::count_missing_disk_bytes(const CustodyEntry& entry,
                                                   const std::set<TransferId>& cancelled_ids,
                                                   std::uint64_t base_bytes, bool is_data_due) const {
  const Content* content = entry.find_content();
  if (content == nullptr) return 0;
  std::uint64_t obtainable_bytes = storage_.get_disk_capacity_bytes() + storage_.get_evictable_bytes() +
                                   base_bytes + reservations_.get_bytes(entry.id);
  std::uint64_t decoding_bytes =
      decoding_reservations_.get_total() - decoding_reservations_.get_bytes(entry.id);
  for (const TransferId& id : cancelled_ids) {
    obtainable_bytes += reservations_.get_bytes(id);
    decoding_bytes = subtract_saturating(decoding_bytes, decoding_reservations_.get_bytes(id));
  }
  const auto largest = std::find_if(admitted_pulls_.rbegin(), admitted_pulls_.rend(),
                                    [&](const auto& pull) { return !cancelled_ids.contains(pull.second); });
  decoding_bytes = std::max({decoding_bytes, (is_data_due ? decoding_bytes : 0) + get_decoding_bytes(entry),
                             largest == admitted_pulls_.rend() ? 0 : largest->first});
  return subtract_saturating(storage_.get_used_bytes() + get_reservation_bytes(*content) + decoding_bytes,
                             obtainable_bytes);
}

void InboxSpace::set_admitted(const CustodyEntry& entry, bool is_admitted) {
  set_admitted_bytes(entry.id, is_admitted ? get_decoding_bytes(entry) : 0);
}

void InboxSpace::set_admitted_bytes(const TransferId& id, std::uint64_t decoding_bytes) {
  admitted_pulls_.erase({admitted_decoding_bytes_.get_bytes(id), id});
  admitted_decoding_bytes_.set_bytes(id, decoding_bytes);
  if (decoding_bytes > 0) admitted_pulls_.emplace(decoding_bytes, id);
  storage_.set_unbudgeted_bytes(admitted_pulls_.empty() ? 0 : admitted_pulls_.rbegin()->first);
}

bool InboxSpace::had_reservation(const CustodyEntry& entry) const {
  return entry.has_admitted_reservation || !ledger_.get_held_ranges(entry).empty();
}

bool InboxSpace::reserve_file(const CustodyEntry& entry, std::uint64_t size_bytes, bool is_data_due) {
  const std::uint64_t reserved_bytes = reservations_.get_bytes(entry.id);
  const std::uint64_t decoding_bytes = is_data_due ? get_decoding_bytes(entry) : 0;
  if (size_bytes <= reserved_bytes && decoding_bytes <= decoding_reservations_.get_bytes(entry.id))
    return true;
  size_bytes = std::max(size_bytes, reserved_bytes);
  const bool is_resumed = reserved_bytes == 0 && had_reservation(entry);
  const std::uint64_t extra_bytes = size_bytes - reserved_bytes;
  if (!is_resumed && (extra_bytes > get_unreserved_bytes() ||
                      count_missing_disk_bytes(entry, {}, /*base_bytes=*/0, is_data_due) > 0 ||
                      !storage_.evict_until_free(extra_bytes)))
    return false;
  reservations_.set_bytes(entry.id, size_bytes);
  decoding_reservations_.set_bytes(entry.id, decoding_bytes);
  update_usage(entry);
  storage_.evict_for_unbudgeted_bytes(decoding_reservations_.get_total());
  return true;
}

void InboxSpace::set_copied_bytes(const CustodyEntry& entry, std::uint64_t size_bytes) {
  copied_bytes_.set_bytes(entry.id, size_bytes);
  update_usage(entry);
}

void InboxSpace::cancel_reservation(const TransferId& id) {
  copied_bytes_.set_bytes(id, 0);
  reservations_.set_bytes(id, 0);
  decoding_reservations_.set_bytes(id, 0);
  set_admitted_bytes(id, 0);
  storage_.set_reservation(id, 0);
}

// Covers the last 24 to 48 hours.
std::uint64_t InboxSpace::get_peak_push_bytes() const {
  std::uint64_t peak_bytes = 0;
  for (const auto& [day, size_bytes] : peak_push_bytes_) {
    if (day + 1 >= get_day_number(loop_.get_time())) peak_bytes = std::max(peak_bytes, size_bytes);
  }
  return peak_bytes;
}

void InboxSpace::set_base(const BaseKey& key, const std::optional<KeptBase>& base) {
  bases_.erase(key);
  if (base) bases_.emplace(key, *base);
  storage_.set_external_file_bytes(get_stored_bytes());
}

std::uint64_t InboxSpace::get_base_bytes(const BaseKey& key) const {
  if (!bases_.contains(key)) return 0;
  const KeptBase& base = bases_.at(key);
  const bool is_last_link =
      base.has_link && !files_.contains({key.sha256, base.visible_path, base.size_bytes});
  return (is_last_link ? base.size_bytes : 0) + (base.has_copy ? base.size_bytes : 0);
}

std::uint64_t InboxSpace::get_stored_bytes() const {
  std::uint64_t size_bytes = file_bytes_;
  for (const auto& [key, base] : bases_) size_bytes += get_base_bytes(key);
  return size_bytes;
}

void InboxSpace::update_usage(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPush) {
    const std::uint64_t other_bytes =
        storage_.get_evictable_bytes() + get_stored_bytes() + reservations_.get_total();
    const std::int64_t day = get_day_number(loop_.get_time());
    peak_push_bytes_.erase(peak_push_bytes_.begin(), peak_push_bytes_.lower_bound(day - 1));
    peak_push_bytes_[day] =
        std::max(peak_push_bytes_[day], subtract_saturating(storage_.get_used_bytes(), other_bytes));
  } else if (is_reserved(entry.id)) {
    const std::uint64_t stored_bytes =
        (ledger_.get_held_ranges(entry) | entry.receiving).count_bytes() + copied_bytes_.get_bytes(entry.id);
    storage_.set_reservation(entry.id, subtract_saturating(reservations_.get_bytes(entry.id), stored_bytes));
  }
}

void InboxSpace::add_file(const Path& path, const std::string& stream, const Content& content) {
  if (files_.insert({content.sha256, path, content.size_bytes, stream}).second) {
    file_bytes_ += content.size_bytes;
    stream_bytes_[stream] += content.size_bytes;
  }
  // The content of an uncompressed restore may not say whether it is a checkpoint.
  if (!content.origin.empty() || (content.can_be_base && !content.encoded_origin.empty())) {
    restored_checkpoints_[path] =
        describe_series_base(content.get_origin(), content.size_bytes, content.sha256, content.is_directory);
  }
  if (!is_recounting_)
    recount_timer_.arm_at(std::max(loop_.get_time() + kRecountInterval, earliest_recount_time_));
  storage_.set_external_file_bytes(get_stored_bytes());
}

void InboxSpace::forget_file(const InboxFile& file) {
  restored_checkpoints_.erase(file.path);
  if (files_.erase(file) > 0) {
    file_bytes_ -= file.size_bytes;
    stream_bytes_[file.stream] -= file.size_bytes;
    if (stream_bytes_[file.stream] == 0) stream_bytes_.erase(file.stream);
  }
  storage_.set_external_file_bytes(get_stored_bytes());
}

// The files still take storage if they exist, so only their digest is forgotten.
void InboxSpace::forget_files(const Sha256Digest& sha256) {
  while (sha256 != Sha256Digest{} && find_file(sha256)) {
    const InboxFile file = *files_.lower_bound({sha256});
    forget_file(file);
    add_file(file.path, file.stream, {.size_bytes = file.size_bytes});
  }
  recount_files();
}

std::optional<Path> InboxSpace::find_file(const Sha256Digest& sha256) const {
  const auto file = files_.lower_bound({sha256});
  if (file == files_.end() || file->sha256 != sha256) return std::nullopt;
  return file->path;
}

std::vector<Path> InboxSpace::list_paths(const Sha256Digest& sha256) const {
  std::vector<Path> paths;
  for (auto file = files_.lower_bound({sha256}); file != files_.end() && file->sha256 == sha256; ++file)
    paths.emplace_back(file->path);
  return paths;
}

std::vector<HeldBase> InboxSpace::list_restored_checkpoints() const {
  std::vector<HeldBase> checkpoints;
  checkpoints.reserve(restored_checkpoints_.size());
  for (const auto& [path, checkpoint] : restored_checkpoints_) checkpoints.push_back(checkpoint);
  return checkpoints;
}

std::optional<std::vector<Sha256Digest>> InboxSpace::list_digests(std::size_t limit) const {
  if (files_.size() > limit) return std::nullopt;
  std::vector<Sha256Digest> digests;
  std::ranges::transform(files_, std::back_inserter(digests), &InboxFile::sha256);
  return digests;
}

void InboxSpace::recount_files() {
  if (!is_recounting_) recount_timer_.arm_at(std::max(loop_.get_time(), earliest_recount_time_));
}

void InboxSpace::check_files_after(const InboxFile& last_checked_file) {
  const auto batch = std::make_shared<std::vector<InboxFile>>();
  for (auto file = files_.upper_bound(last_checked_file);
       file != files_.end() && batch->size() < kFilesPerCheck; ++file)
    batch->push_back(*file);
  is_recounting_ = !batch->empty();
  if (!is_recounting_) {
    earliest_recount_time_ = loop_.get_time() + kRecountPausePerFile * std::ssize(files_);
    if (!files_.empty()) recount_timer_.arm_at(earliest_recount_time_ + kRecountInterval);
    return;
  }
  loop_.submit_work(
      WorkLane::kRequest,
      [batch, &file_system = file_system_] {
        std::erase_if(*batch,
                      [&](const InboxFile& file) { return may_take_storage(file_system, file.path); });
      },
      [this, deleted_files = batch, last_file = batch->back()](const std::optional<Error>& error) {
        if (error) deleted_files->clear();
        for (const InboxFile& file : *deleted_files) forget_file(file);
        check_files_after(last_file);
      });
}

}  // namespace obt
