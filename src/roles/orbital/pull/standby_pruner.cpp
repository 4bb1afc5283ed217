#include "roles/orbital/pull/standby_pruner.h"

#include "archive/object_store/directory/directory_store.h"
#include "format/manifest/restore_path.h"
#include "roles/common/idempotency_keys.h"
#include "roles/common/pull/standby_order.h"
#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

// Beyond those that are kept. A restart can leave some files to the stream's next pull.
constexpr std::size_t kExaminedFileCount = 1024;

// Release 0.4.0 has stored no kept_file_count, but the id has the hash of the pull's idempotency key.
bool is_standby_file(const TransferStatus& file, std::span<const TransferStatus> files) {
  const auto has_standby_key = [&](const TransferId& superseded_id) {
    const Submission submission{
        .idempotency_key = format_standby_key(file.stream, file.name, file.content->sha256, superseded_id)};
    return embed_key_hash(file.id, format_first_ground_key(submission, file.orbital_node)) == file.id;
  };
  return file.kept_file_count > 0 || has_standby_key({}) ||
         std::ranges::any_of(files, [&](const TransferStatus& other) {
           return other.name == file.name && has_standby_key(other.id);
         });
}

// Whether `file` follows the checkpoint that `pull` restores in the stream of their source, which may have
// been renamed.
bool is_later_checkpoint(const TransferStatus& file, const TransferStatus& pull) {
  const std::optional<RestorePath> file_path = parse_restore_path(file.name);
  const std::optional<RestorePath> pull_path = parse_restore_path(pull.name);
  return file_path && pull_path && file_path->stream == pull_path->stream &&
         file_path->sequence >= pull_path->sequence;
}

// The stream's files that standing requests have delivered before before_sequence, the newest first. Each has
// the name that the node had at the time.
std::vector<TransferStatus> list_standby_files(const Catalog& catalog, const std::string& stream,
                                               std::uint64_t before_sequence, std::size_t limit) {
  std::vector<TransferStatus> files;
  for (const CatalogStream& listed : catalog.list_streams({.direction = Direction::kPull, .stream = stream}))
    std::ranges::move(catalog.list_files(listed, before_sequence, limit), std::back_inserter(files));
  std::ranges::sort(files, std::greater(), &TransferStatus::sequence);
  std::vector<TransferStatus> standby_files;
  std::ranges::copy_if(files, std::back_inserter(standby_files),
                       [&](const TransferStatus& file) { return is_standby_file(file, files); });
  return standby_files;
}

}  // namespace

StandbyPruner::StandbyPruner(NodeContext& context, FileSystem& file_system, Catalog& catalog)
    : catalog_(catalog),
      files_(catalog, create_directory_store({context.cluster.get_node(context.self).data_directory,
                                              context.get_name(context.self)},
                                             file_system, context.random)),
      job_(context.loop, context.problems,
           {.subject = "standby",
            .action = "delete a standby's older checkpoints",
            .remedy = "make the inbox writable"},
           [this] { return prepare_deletion(); }) {}

void StandbyPruner::handle_visible_pull(const Manifest& request) {
  if (request.pull.kept_file_count == 0) return;
  unreserved_ids_.erase(request.stream);
  schedule_deletion(request);
}

void StandbyPruner::handle_unreserved_pull(const Manifest& request) {
  if (request.pull.kept_file_count > 1 &&
      std::exchange(unreserved_ids_[request.stream], request.id) != request.id)
    schedule_deletion(request);
}

void StandbyPruner::schedule_deletion(const Manifest& request) {
  newest_requests_[request.stream] = request;
  has_new_request_ = true;
  job_.schedule_attempt();
}

JobAttempt StandbyPruner::prepare_deletion() {
  has_new_request_ = false;
  return {[this, requests = newest_requests_] {
            for (const auto& [stream, request] : requests) delete_older_files(request);
          },
          [this] {
            if (!has_new_request_) newest_requests_.clear();
          }};
}

// The pull counts as one of the kept files, also while it waits for storage. An intact file stays until then.
void StandbyPruner::delete_older_files(const Manifest& request) const {
  std::optional<TransferStatus> pull = catalog_.read_status(request.id);
  if (!pull) return;
  if (!pull->content) pull->content = request.content;  // A pending status is updated after a delay.
  const bool is_visible = pull->state == TransferState::kVisible;
  const std::uint32_t kept_count = pull->kept_file_count & ~kMayBeOutdatedBit;
  if (!is_visible && (is_final(pull->state) || kept_count < 2)) return;
  if (is_visible) files_.mark_absent_files({&*pull, 1});
  if (pull->is_deleted) return;
  std::vector<TransferStatus> files = list_standby_files(
      catalog_, pull->stream, is_visible ? pull->sequence : INT64_MAX, kept_count + kExaminedFileCount);
  files_.mark_absent_files(files);
  const auto is_copy = [&](const TransferStatus& file) {
    return file.content->sha256 == pull->content->sha256;
  };
  const auto is_later = [&](const TransferStatus& file) {
    return !is_copy(file) && is_later_checkpoint(file, *pull);
  };
  const bool may_be_outdated = (pull->kept_file_count & kMayBeOutdatedBit) != 0;
  std::erase_if(files, [&](const TransferStatus& file) {
    return file.is_deleted || (may_be_outdated && is_later(file));
  });
  if (files.size() < kept_count) return;
  if (!is_visible) {
    // The files to keep come first. The pull needs no transfer while a copy stays, and the archive has
    // deleted each later checkpoint.
    std::ranges::stable_partition(files, std::not_fn(is_later));
    std::ranges::stable_partition(files, is_copy);
    const auto intact_file = std::ranges::find_if(
        files, [this](const TransferStatus& file) { return files_.verify_file(file, [] {}).empty(); });
    if (intact_file != files.end()) std::rotate(files.begin(), intact_file, intact_file + 1);
  }
  files_.delete_files(std::span(files).subspan(kept_count - 1));
}

}  // namespace obt
