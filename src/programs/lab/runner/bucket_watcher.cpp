#include "programs/lab/runner/bucket_watcher.h"

#include "archive/publication/archive.h"
#include "base/core/parallel_jobs.h"
#include "format/manifest/hash_chain.h"
#include "programs/lab/analysis/visible_path.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr const char* kObjectsKey = "objects";
constexpr std::size_t kSequenceDepth = 3;  // objects/NODE/STREAM/SEQUENCE
constexpr Duration kPollInterval = 200ms;

}  // namespace

BucketWatcher::BucketWatcher(const ClusterConfig& cluster, RunClock& clock)
    : cluster_(cluster),
      clock_(clock),
      store_(open_archive(cluster.archive, "lab", file_system_, random_)->get_object_store()) {
  if (!store_->list_children(kObjectsKey).empty()) {
    throw Error(ErrorCode::kAlreadyExists, "{} is not empty: a run needs an unused prefix",
                store_->format_location(kObjectsKey));
  }
}

void BucketWatcher::poll_bucket() {
  while (clock_.wait_for(kPollInterval)) {
    try {
      scan_key(kObjectsKey, 0);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) throw;
    }
  }
}

std::set<std::size_t> BucketWatcher::get_visible_rows() const {
  const std::scoped_lock lock(mutex_);
  return visible_rows_;
}

void BucketWatcher::collect_files(Observation& observation) {
  scan_key(kObjectsKey, 0);
  run_parallel_jobs(files_.size(), [this](std::size_t index) {
    ObservedFile& file = files_[index];
    file.sha256 =
        compute_streamed_sha256([&](const ByteSink& sink) { store_->read_object({.key = file.path}, sink); });
    file.path = store_->format_location(file.path);
  });
  std::ranges::move(files_, std::back_inserter(observation.files));
  std::ranges::move(unexpected_paths_, std::back_inserter(observation.unexpected_paths));
}

void BucketWatcher::scan_key(const std::string& key, std::size_t depth) {
  if (seen_sequence_keys_.contains(key)) return;
  for (const std::string& name : list_names_without_gaps([&] { return store_->list_children(key); })) {
    const std::string child_key = fmt::format("{}/{}", key, name);
    if (depth < kSequenceDepth) {
      scan_key(child_key, depth + 1);
    } else {
      seen_sequence_keys_.insert(key);
      record_object(child_key);
    }
  }
}

void BucketWatcher::record_object(const std::string& key) {
  std::optional<ObservedFile> file = parse_visible_path(cluster_, key, kNoNode);
  if (!file) return unexpected_paths_.push_back(store_->format_location(key));
  file->time = clock_.get_time();
  files_.push_back(*file);
  const std::scoped_lock lock(mutex_);
  if (const auto row_index = parse_transfer_name(file->name)) visible_rows_.insert(*row_index);
}

}  // namespace obt
