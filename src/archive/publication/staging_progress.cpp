// A file is named PAYLOAD_SHA256-STAGING_NAME.
#include "archive/publication/staging_progress.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "base/core/file_operations.h"

namespace obt {
namespace {

std::string format_progress_prefix(const Sha256Digest& payload_sha256) {
  return format_hex(payload_sha256) + "-";
}
std::string parse_staging_name(const std::string& file_name) {
  return file_name.substr(file_name.find('-') + 1);
}

void run_and_log_error(const BlockingJob& job) {
  try {
    job();
  } catch (const Error& error) {
    spdlog::warn("event=staging_progress_unavailable error=\"{}\"", error.what());
  }
}

}  // namespace

void StagingProgressStore::save_progress(const StagingProgress& progress) const {
  run_and_log_error([&] {
    if (!file_system_.get_status(directory_)) create_directories_durably(file_system_, directory_);
    replace_file_durably(
        file_system_, directory_ / (format_progress_prefix(progress.payload_sha256) + progress.staging_name),
        encode_record(progress));
  });
}

std::vector<StagingProgress> StagingProgressStore::load_progress(const Sha256Digest& payload_sha256) const {
  std::vector<StagingProgress> records;
  visit_file_names([&](const std::string& name) {
    if (name.starts_with(format_progress_prefix(payload_sha256)))
      records.push_back(
          decode_record<StagingProgress>(name, read_whole_file(file_system_, directory_ / name)));
  });
  return records;
}

void StagingProgressStore::remove_progress(const std::string& staging_name) const {
  visit_file_names([&](const std::string& name) {
    if (parse_staging_name(name) == staging_name) file_system_.remove_path(directory_ / name);
  });
}

std::vector<std::string> StagingProgressStore::list_staging_names() const {
  std::vector<std::string> names;
  visit_file_names([&](const std::string& name) { names.push_back(parse_staging_name(name)); });
  return names;
}

void StagingProgressStore::visit_file_names(const std::function<void(const std::string&)>& visitor) const {
  run_and_log_error([&] {
    if (!file_system_.get_status(directory_)) return;
    for (const std::string& name : file_system_.list_directory(directory_))
      run_and_log_error([&] { visitor(name); });
  });
}

}  // namespace obt
