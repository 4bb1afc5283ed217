#include "roles/orbital/pull/standby_pruner.h"

#include "archive/object_store/directory/directory_store.h"

namespace obt {
namespace {

// Beyond those that are kept. A restart can leave some files to the stream's next pull.
constexpr std::size_t kExaminedFileCount = 1024;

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
  if (request.kept_file_count == 0) return;
  newest_ids_[request.stream] = request.id;
  job_.schedule_attempt();
}

JobAttempt StandbyPruner::prepare_deletion() {
  const auto delete_files = [this, ids = newest_ids_] {
    for (const auto& [stream, id] : ids) {
      const std::optional<TransferStatus> newest = catalog_.read_status(id);
      if (!newest || newest->state != TransferState::kVisible) continue;
      std::vector<TransferStatus> files =
          catalog_.list_files({newest->node_name, Direction::kPull, stream}, newest->sequence,
                              newest->kept_file_count + kExaminedFileCount);
      std::erase_if(files, [](const TransferStatus& file) { return file.kept_file_count == 0; });
      if (files.size() >= newest->kept_file_count)
        files_.delete_files(std::span(files).subspan(newest->kept_file_count - 1));
    }
  };
  return {delete_files, [this, ids = newest_ids_] {
            for (const auto& [stream, id] : ids) {
              if (newest_ids_.at(stream) == id) newest_ids_.erase(stream);
            }
          }};
}

}  // namespace obt
