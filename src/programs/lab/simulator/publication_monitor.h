// Observes the simulated object store and inboxes: it hashes each file at the moment that it appears.
#pragma once

#include <set>

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class PublicationMonitor {
 public:
  explicit PublicationMonitor(SimulationContext& context);

  void handle_created_path(const SimulatedNode& node, const Path& path);
  void audit_release(const SimulatedNode& node,
                     const TransferId& id);  // A visible push must be durable by then.
  void delete_pulled_files();
  void delete_files(NodeId orbital_node, Direction direction);
  void expect_deletion(const std::string& path);  // A user has asked a node to delete the file.
  bool was_deleted(const std::string& path) const { return deleted_paths_.contains(path); }
  void cancel_release_audits() { unaudited_pushes_.clear(); }
  void set_audited_mirror(Path root) { mirror_root_ = std::move(root); }  // Empty if none is complete.
  void handle_detachment() { mirrored_pushes_.clear(); }
  void skip_primary_audits() { is_primary_audited_ = false; }  // Until handle_promotion().
  // The checks treat the pushes that the promoted store lacks as if they had never been published.
  // Released or logged ones that an earlier fault has removed stay lost.
  void handle_promotion(SimulatedFileSystem& store_disk);
  void verify_files();  // Sets ObservedFile::is_intact_at_end.
  bool was_restored(NodeId node, std::size_t row_index) const {
    return restored_rows_.contains({node, row_index});
  }

 private:
  struct PresentFile {
    std::size_t file_index = 0;  // Into Observation::files.
    SimulatedFileSystem* disk = nullptr;
  };

  struct StoredPush {
    Path path;
    Sha256Digest sha256{};
  };

  void audit_prefetch_limit(const SimulatedFileSystem& disk, const Path& inbox, const ObservedFile& file);
  void track_repeated_pull(const ObservedFile& file, SimulatedFileSystem& disk);
  void record_restored_file(const ObservedFile& file);
  void record_recovered_file(const SimulatedNode& node, const Path& path);
  void delete_files_if(const std::function<bool(const ObservedFile&)>& is_selected);
  void record_file(const SimulatedNode& node, const Path& root, const Path& path);
  void verify_file(const PresentFile& present);

  SimulationContext& context_;
  Path objects_directory_;
  Path recovered_directory_;
  Path mirror_root_;
  bool is_primary_audited_ = true;
  std::set<std::pair<std::string, Sha256Digest>> recorded_files_;
  std::vector<PresentFile> present_files_;
  std::set<std::string> deleted_paths_;
  std::map<std::size_t, StoredPush> unaudited_pushes_;  // By row index.
  std::map<std::size_t, StoredPush>
      mirrored_pushes_;  // Likewise. Released with the attached, complete mirror.
  std::set<std::size_t> released_rows_;
  std::set<std::pair<NodeId, std::size_t>> restored_rows_;
};

}  // namespace obt
