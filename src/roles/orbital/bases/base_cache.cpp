#include "roles/orbital/bases/base_cache.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr std::size_t kMaximumCopyCount = 256;

}  // namespace

BaseCache::BaseCache(NodeContext& context, FileSystem& file_system, Ledger& ledger, StorageBudget& storage,
                     const Catalog& catalog, int encoder_thread_count)
    : context_(context),
      file_system_(file_system),
      storage_(storage),
      catalog_(catalog),
      encoder_thread_count_(encoder_thread_count),
      directory_(context.cluster.get_node(context.self).data_directory / "bases" / "pushes") {
  restore_copies(ledger);
  remove_unknown_files();
  storage_.set_cache(*this);
  ledger.release_observers.add_observer([this](const CustodyEntry& entry) { release_transfer(entry.id); });
  ledger.subscribe({EntryEvent::kManifestChanged, EntryEvent::kRangesStored}, [this, &ledger](
                                                                                  const CustodyEntry& entry) {
    if (entry.direction == Direction::kPull && (entry.is_closed() || !ledger.get_held_ranges(entry).empty()))
      track_pull(entry);
  });
}

void BaseCache::restore_copies(Ledger& ledger) {
  context_.store.visit_records(RecordTable::kBase, [&](ByteView, ByteView value) {
    auto record = decode_stored_value<Record>(value);
    if (record.is_pulled()) record.file.sequence = allocate_pulled_number();
    copies_[record.id] = {record,
                          std::make_shared<BaseCopy>(file_system_, directory_ / to_string(record.id), 0),
                          /*is_durable=*/true, Usability::kUnconfirmed};
    last_commit_number_ = std::max(last_commit_number_, record.commit_number);
  });
  for (const auto& [id, entry] : ledger.get_entries()) {
    const Content* content = entry.find_content();
    if (entry.direction != Direction::kPush || content == nullptr || !content->base) continue;
    for (Copy* copy : list_committed_copies(entry.manifest->stream)) {
      if (copy->file == content->base && !base_ids_.contains(id)) add_dependent(id, *copy);
    }
    for (auto& [copy_id, copy] : copies_) {
      if (copy.is_pulled() && copy.file.sha256 == content->base->sha256 && !base_ids_.contains(id))
        add_dependent(id, copy);
    }
  }
}

// Files without a record are left by interrupted uploads and removals.
void BaseCache::remove_unknown_files() {
  std::set<Path> names;
  for (const auto& [id, copy] : copies_) names.insert(to_string(id));
  try {
    if (!file_system_.get_status(directory_)) return;
    for (const Path name : file_system_.list_directory(directory_)) {
      if (!names.contains(name.stem())) file_system_.remove_path(directory_ / name);
    }
  } catch (const Error& error) {
    spdlog::warn("cannot clean {}: {}", directory_.string(), error.what());
  }
}

std::optional<EncodingPlan> BaseCache::begin_upload(Manifest& manifest, const ApiToken& token,
                                                    std::optional<std::uint64_t> unreserved_bytes) {
  if (!context_.cluster.get_node(context_.self).uses_compression) return std::nullopt;
  EncodingPlan plan{.thread_count = encoder_thread_count_, .file_name = manifest.name};
  const std::uint64_t size_bytes = manifest.content->size_bytes;
  if (unreserved_bytes && size_bytes < kMinimumCopyBytes) return plan;
  if (policy_.is_suspended(manifest.stream, size_bytes)) return plan;
  if (Copy* base = select_base(manifest, token, unreserved_bytes)) {
    add_dependent(manifest.id, *base);
    manifest.content->base = base->file;
    manifest.content->base_origin = base->origin;
    plan.base = base->files;
  }
  // An upload that requests no further storage cannot make other copies yield.
  const std::uint64_t free_bytes = subtract_saturating(
      storage_.get_free_bytes(), unreserved_bytes == 0 ? get_stored_bytes() - required_bytes_ : 0);
  const std::uint64_t limit_bytes =
      std::min(free_bytes, storage_.get_capacity_bytes() / kRequiredShareDivisor);
  if (size_bytes > limit_bytes) return plan;
  plan.copy = std::make_shared<BaseCopy>(file_system_, directory_ / to_string(manifest.id), limit_bytes);
  copies_[manifest.id] = {{.id = manifest.id, .stream = manifest.stream}, plan.copy};
  return plan;
}

BaseCache::Copy* BaseCache::select_base(const Manifest& push, const ApiToken& token,
                                        std::optional<std::uint64_t> unreserved_bytes) {
  const std::vector<Copy*> own_copies = list_committed_copies(push.stream);
  const auto own_copy = std::ranges::find_if(own_copies, &Copy::is_ready);
  Copy* copy = own_copy == own_copies.end() ? nullptr : *own_copy;
  if (Copy* pulled_copy = select_pulled_base(push, token, copy)) copy = pulled_copy;
  if (copy == nullptr) return nullptr;
  const std::uint64_t size_bytes = copy->file.size_bytes;
  const bool fits = required_bytes_ + size_bytes <= storage_.get_capacity_bytes() / kRequiredShareDivisor &&
                    size_bytes + unreserved_bytes.value_or(size_bytes) <= storage_.get_free_bytes();
  return copy->dependent_count > 0 || fits ? copy : nullptr;
}

void BaseCache::commit_upload(Manifest& manifest, std::vector<IndexedBlock> index,
                              const std::optional<BaseFile>& offered_base, std::uint64_t saved_bytes) {
  Content& content = *manifest.content;
  if (!content.base) {
    remove_dependent(manifest.id);
    content.base_origin.clear();
  }
  for (const Copy* copy : list_committed_copies(manifest.stream)) {
    if (copy->file.sequence != 0 && copy->may_be_used()) content.oldest_base_sequence = copy->file.sequence;
  }
  bool is_useful = !index.empty() && content.size_bytes >= kMinimumCopyBytes;
  // A pulled base may be another model, so its gain says nothing about the stream.
  const bool has_own_base = offered_base && !is_pulled_base(offered_base->sequence);
  if (is_useful && !policy_.record_checkpoint(manifest.stream, content.size_bytes,
                                              has_own_base ? offered_base : std::nullopt, saved_bytes)) {
    is_useful = false;
    retire_stream(manifest.stream);
    if (offered_base) {
      spdlog::info("event=bases_suspended stream={} size_bytes={} saved_bytes={}", manifest.stream,
                   content.size_bytes, saved_bytes);
    }
  }
  if (!copies_.contains(manifest.id)) return;
  Copy& copy = copies_.at(manifest.id);
  if (!is_useful || copy.files->is_discarded() ||
      content.size_bytes > storage_.get_capacity_bytes() / kRequiredShareDivisor) {
    return remove_copy(manifest.id);
  }
  copy.commit_number = ++last_commit_number_;
  copy.file = {0, manifest.name, content.size_bytes, content.sha256, content.is_directory};
  limit_disposable_bytes(
      subtract_saturating(storage_.get_capacity_bytes() / kTotalShareDivisor, required_bytes_));
  content.can_be_base = copies_.contains(manifest.id);
  if (content.can_be_base) make_durable(copy, std::move(index));
}

void BaseCache::make_durable(const Copy& copy, std::vector<IndexedBlock> index) {
  context_.loop.submit_work(
      WorkLane::kArchive, [files = copy.files, index = std::move(index)] { files->finish_writing(index); },
      [this, id = copy.id](const std::optional<Error>& error) {
        if (!copies_.contains(id)) return;
        if (error) return remove_copy(id);
        copies_.at(id).is_durable = true;
        store_record(copies_.at(id));
      });
}

void BaseCache::release_transfer(const TransferId& id) {
  tracked_pull_ids_.erase(id);
  if (copies_.contains(id) && copies_.at(id).file.sequence == 0) remove_copy(id);
  remove_dependent(id);
}

void BaseCache::mark_visible(const TransferId& id, std::uint64_t sequence) {
  if (!copies_.contains(id)) return;
  copies_.at(id).file.sequence = sequence;
  retire_replaced_base(id);
  store_record(copies_.at(id));
}

void BaseCache::store_record(const Copy& copy) {
  if (copy.is_durable)
    context_.store.put_record(RecordTable::kBase, encode_value(copy.id), encode_stored_value<Record>(copy));
  remove_superseded_copies(copy.stream);
}

bool BaseCache::has_unconfirmed_copies() const {
  return std::ranges::any_of(
      copies_, [](const auto& item) { return item.second.usability == Usability::kUnconfirmed; });
}

std::vector<BaseKey> BaseCache::list_unconfirmed_bases() const {
  std::vector<BaseKey> keys;
  for (const auto& [id, copy] : copies_) {
    if (copy.usability == Usability::kUnconfirmed && copy.file.sequence != 0 && !copy.is_pulled())
      keys.push_back(create_base_key(copy.stream, copy.file));
  }
  return keys;
}

void BaseCache::apply_confirmation(const BaseKey& key, bool is_retained) {
  for (auto& [id, copy] : copies_) {
    if (copy.usability == Usability::kUnconfirmed && create_base_key(copy.stream, copy.file) == key)
      copy.usability = is_retained ? Usability::kUsable : Usability::kUnusable;
  }
}

// A copy's FinalNotice, with its sequence number, or its BaseConfirmation may be in flight.
bool BaseCache::may_use_base(const BaseKey& key) const {
  if (is_pulled_base(key.sequence)) return may_use_pulled_base(key);
  return std::ranges::any_of(copies_, [&](const auto& item) {
    const Copy& copy = item.second;
    return copy.stream == key.stream && copy.file.sha256 == key.sha256 &&
           (copy.file.sequence == 0 || copy.file.sequence == key.sequence) && copy.may_be_used();
  });
}

void BaseCache::retire_base(const TransferId& id) {
  if (!copies_.contains(id)) return;
  Copy& copy = copies_.at(id);
  if (copy.usability == Usability::kUsable) policy_.record_deletion(copy.stream);
  retire_copy(copy);
}

void BaseCache::retire_copy(Copy& copy) {
  copy.usability = Usability::kUnusable;
  copy.is_retired = true;
  if (copy.dependent_count == 0) remove_copy(copy.id);
}

void BaseCache::retire_stream(const std::string& stream) {
  for (Copy* copy : list_committed_copies(stream)) {
    if (!is_missing_from_archive(*copy)) retire_copy(*copy);
  }
}

void BaseCache::mark_archived(const BaseKey& key) {
  for (Copy* copy : list_committed_copies(key.stream))
    copy->is_archived |= copy->file.sequence != 0 && copy->file.sequence <= key.sequence;
  remove_superseded_copies(key.stream);
}

std::optional<Path> BaseCache::begin_supply(const TransferId& supply_id, const Content& content) {
  Copy* source = nullptr;
  for (auto& [id, copy] : copies_) {
    if (copy.file.sha256 != content.sha256 || copy.file.size_bytes != content.size_bytes) continue;
    if (copy.file.sequence != 0) copy.usability = Usability::kUnusable;
    if (source == nullptr || copy.dependent_count > source->dependent_count) source = &copy;
  }
  if (source == nullptr) return std::nullopt;
  add_dependent(supply_id, *source);
  return directory_ / to_string(source->id);
}

void BaseCache::remove_corrupt_copy(const TransferId& supply_id) {
  if (base_ids_.contains(supply_id)) remove_copy(base_ids_.at(supply_id));
}

// The copy may then be the only one of its file.
bool BaseCache::is_missing_from_archive(const Copy& copy) const {
  const std::optional<TransferStatus> status = catalog_.find_status(copy.id);
  return status && status->is_missing;
}

std::uint64_t BaseCache::get_stored_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [id, copy] : copies_) size_bytes += copy.get_size_bytes();
  return size_bytes;
}

// The oldest copies go first, so that streams which have ended do not keep theirs.
void BaseCache::limit_disposable_bytes(std::uint64_t limit_bytes) {
  const auto get_value = [this](const auto& item) {
    const Copy& copy = item.second;
    return std::tuple(copy.dependent_count > 0, is_missing_from_archive(copy), copy.may_be_used(),
                      !copy.is_pulled(), copy.commit_number == 0, copy.commit_number);
  };
  while (get_stored_bytes() - required_bytes_ > limit_bytes || copies_.size() > kMaximumCopyCount) {
    const Copy& copy = std::ranges::min_element(copies_, {}, get_value)->second;
    if (copy.dependent_count > 0) return;
    remove_copy(copy.id);
  }
}

std::vector<BaseCache::Copy*> BaseCache::list_committed_copies(const std::string& stream) {
  std::vector<Copy*> copies;
  for (auto& [id, copy] : copies_) {
    if (copy.stream == stream && copy.commit_number != 0) copies.push_back(&copy);
  }
  std::ranges::sort(copies, std::greater(), &Copy::commit_number);
  return copies;
}

void BaseCache::add_dependent(const TransferId& id, Copy& base) {
  base_ids_[id] = base.id;
  if (base.dependent_count++ == 0) required_bytes_ += base.file.size_bytes;
}

void BaseCache::remove_dependent(const TransferId& id) {
  const auto dependent = base_ids_.extract(id);
  if (!dependent) return;
  Copy& base = copies_.at(dependent.mapped());
  if (--base.dependent_count == 0) required_bytes_ -= base.file.size_bytes;
  remove_superseded_copies(base.stream);
}

// Ends the use of the copies of `stream` that a newer visible checkpoint supersedes. That includes a copy
// whose FinalNotice has not arrived: the archive may already have deleted its base. A visible copy stays
// until mark_archived() or until its storage is needed, because a restored store may lack its file.
void BaseCache::remove_superseded_copies(const std::string& stream) {
  bool has_newer_visible_copy = false;
  bool has_newer_base = false;
  for (Copy* copy : list_committed_copies(stream)) {
    const bool is_visible = copy->file.sequence != 0;
    const bool is_usable = is_visible && copy->usability == Usability::kUsable;
    const bool is_superseded = copy->is_retired || (is_usable ? has_newer_base : has_newer_visible_copy);
    has_newer_visible_copy |= is_visible;
    has_newer_base |= is_usable && copy->is_durable;
    if (!is_superseded) continue;
    copy->usability = Usability::kUnusable;
    if (copy->dependent_count == 0 &&
        (!is_visible || copy->is_archived || copy->is_retired || copy->is_pulled()))
      remove_copy(copy->id);
  }
}

void BaseCache::remove_copy(TransferId id) {
  const Copy copy = std::move(copies_.extract(id).mapped());
  if (copy.dependent_count > 0) {
    required_bytes_ -= copy.file.size_bytes;
    std::erase_if(base_ids_, [&](const auto& item) { return item.second == id; });
  }
  if (copy.is_durable) context_.store.erase_record(RecordTable::kBase, encode_value(id));
  const std::uint64_t size_bytes = copy.get_size_bytes();
  releasing_bytes_ += size_bytes;
  context_.loop.submit_work(
      WorkLane::kArchive, [files = copy.files] { files->discard_files(); },
      [this, size_bytes](const auto&) { releasing_bytes_ -= size_bytes; });
}

}  // namespace obt
