#include "programs/cli/outbox/pending_sync.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <sstream>

#include "base/core/file_operations.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/system_random.h"

namespace obt {
namespace {

constexpr std::string_view kSyncMarkerPrefix = ".pending-sync-";

std::string describe_file_version(int descriptor) {
  struct stat status {};
  check_system_call(fstat(descriptor, &status), "stat a file of the checkpoint");
  return fmt::format("{}-{}-{}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

}  // namespace

PendingSync::PendingSync(FileSystem& file_system, Path outbox_directory)
    : file_system_(file_system),
      directory_(std::move(outbox_directory)),
      name_prefix_(
          fmt::format("{}{}-", kSyncMarkerPrefix, file_system.get_volatile_id(directory_ / "entries"))) {
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (!name.starts_with(kSyncMarkerPrefix)) continue;
    if (!name.starts_with(name_prefix_)) {
      file_system_.remove_path(directory_ / name);  // It is from before a reboot.
      continue;
    }
    try {
      std::istringstream lines(std::string(as_text(read_whole_file(file_system_, directory_ / name))));
      for (std::string version; lines >> version;) failed_versions_.insert(version);
    } catch (const Error& error) {
      // A concurrent commit has finished, or the marker is damaged.
      if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kMalformedData) throw;
    }
  }
}

bool PendingSync::may_have_failed(int descriptor) const {
  return !failed_versions_.empty() && failed_versions_.contains(describe_file_version(descriptor));
}

void PendingSync::add_file(int descriptor) { own_versions_ += describe_file_version(descriptor) + '\n'; }

void PendingSync::begin_sync() {
  if (own_versions_.empty()) return;
  marker_path_ =
      directory_ / fmt::format("{}{:016x}", name_prefix_, SystemRandom().draw_value<std::uint64_t>());
  file_system_.open_file(marker_path_, OpenMode::kCreateExclusive, CacheMode::kBuffered)
      ->write_at(0, as_bytes(own_versions_));
}

void PendingSync::finish_sync() {
  try {
    if (!marker_path_.empty()) file_system_.remove_path(marker_path_);
  } catch (const Error& error) {
    spdlog::warn("a later commit of the same files will copy them: {}", error.what());
  }
}

}  // namespace obt
