// Gives Succession the view of a copy's destination, which is a backup or a mirror.
#pragma once

#include "archive/backup/store_copier.h"
#include "format/manifest/succession.h"

namespace obt {

class SuccessorCheck {
 public:
  // verify_file() is thread-safe, and returns whether the destination's copy of a file is intact.
  SuccessorCheck(StoreCopier& copier, Succession::IntactCheck verify_file)
      : copier_(copier), verify_file_(std::move(verify_file)) {}

  // The keys of those deleted_files for which the destination has no proven successor among `candidates`. It
  // blocks, and verifies no file twice.
  std::set<std::string> list_unreplaced_keys(std::span<const CheckpointFile> deleted_files,
                                             std::span<const CheckpointFile> candidates);

 private:
  bool is_intact(const CheckpointFile& file);

  StoreCopier& copier_;
  const Succession::IntactCheck verify_file_;
  std::mutex mutex_;
  std::map<std::string, bool> results_;  // By key.
};

}  // namespace obt
