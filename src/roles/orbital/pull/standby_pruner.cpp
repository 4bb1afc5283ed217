#include "roles/orbital/pull/standby_pruner.h"

#include "archive/object_store/directory/directory_store.h"
#include "roles/common/idempotency_keys.h"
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
  newest_ids_[request.stream] = request.id;
  has_new_request_ = true;
  job_.schedule_attempt();
}

JobAttempt StandbyPruner::prepare_deletion() {
  has_new_request_ = false;
  return {[this, ids = newest_ids_] {
            for (const auto& [stream, id] : ids) delete_older_files(id);
          },
          [this] {
            if (!has_new_request_) newest_ids_.clear();
          }};
}

// The pull counts as one of the kept files, also while it waits for storage. The last file stays until then.
void StandbyPruner::delete_older_files(const TransferId& id) const {
  const std::optional<TransferStatus> pull = catalog_.read_status(id);
  if (!pull) return;
  const bool is_visible = pull->state == TransferState::kVisible;
  if (!is_visible && (is_final(pull->state) || pull->kept_file_count < 2)) return;
  const std::vector<TransferStatus> files = catalog_.list_files(
      {pull->node_name, Direction::kPull, pull->stream}, is_visible ? pull->sequence : INT64_MAX,
      pull->kept_file_count + kExaminedFileCount);
  std::vector<TransferStatus> older_files;
  std::ranges::copy_if(files, std::back_inserter(older_files),
                       [&](const TransferStatus& file) { return is_standby_file(file, files); });
  files_.mark_absent_files(older_files);
  std::erase_if(older_files, [](const TransferStatus& file) { return file.is_deleted; });
  if (older_files.size() >= pull->kept_file_count)
    files_.delete_files(std::span(older_files).subspan(pull->kept_file_count - 1));
}

}  // namespace obt
