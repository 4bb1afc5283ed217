#include "programs/cli/data_sets.h"

#include <atomic>

#include "base/platform/posix_file_system.h"
#include "format/content/tar_packer.h"
#include "format/manifest/hash_chain.h"
#include "programs/cli/download.h"
#include "programs/cli/shard_progress.h"
#include "programs/cli/upload.h"

namespace obt {
namespace {

constexpr std::size_t kNodesPerRequest = 64;
constexpr std::size_t kMaximumPrintedPullCount = 10'000;

// A needless put would make the shard the newest one for `prune --keep`.
bool is_stored_intact(ApiClient& client, const Json& shard) {
  try {
    return client.list_shards({{"name", shard["object"]}, {"verify", "true"}}).at(0)["sha256"] ==
           shard["sha256"];
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    return false;
  }
}

}  // namespace

bool has_shard_content(const Path& path, const Json& shard) {
  PosixFileSystem file_system;
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status || shard["is_directory"] != status->is_directory) return false;
  if (status->is_directory) return shard["sha256"] == compute_directory_sha256(path);
  return shard["size_bytes"] == status->size_bytes &&
         shard["sha256"] == format_hex(compute_streamed_sha256([&](const ByteSink& sink) {
           BulkReader(file_system, path, CacheMode::kBuffered).read_to_end(sink);
         }));
}

ExitStatus put_data_set(ClientSession& session, const Path& directory, std::string prefix) {
  if (!std::filesystem::is_directory(directory))
    throw UsageError(fmt::format("--each needs a directory, and {} is none", directory.string()));
  if (!prefix.ends_with('/')) prefix += '/';
  PosixFileSystem file_system;
  std::vector<TarEntry> files = TarPacker(file_system, directory).get_entries();
  std::erase_if(files, [](const TarEntry& entry) { return entry.is_directory; });
  for (const TarEntry& file : files) validate_object_name(prefix + file.path);
  std::map<std::string, Json> shards;
  for (const Json& shard : list_shards(session, prefix)) shards[shard["object"]] = shard;

  std::atomic<std::size_t> stored_count = 0;
  run_shard_jobs(session, "Put", files.size(), [&](ApiClient& client, std::size_t index) {
    const Path path = directory / files[index].path;
    const std::string object = prefix + files[index].path;
    if (shards.contains(object) && has_shard_content(path, shards.at(object)) &&
        is_stored_intact(client, shards.at(object)))
      return;
    const Upload upload = open_upload(path);
    client.put_shard(object, /*is_directory=*/false, upload.size_bytes, upload.source, upload.local_source);
    ++stored_count;
  });
  const std::size_t unchanged_count = files.size() - stored_count;
  session.print_result(
      {{"prefix", prefix}, {"stored_count", stored_count.load()}, {"unchanged_count", unchanged_count}},
      fmt::format("{}: {} stored, {} unchanged\n", prefix, stored_count.load(), unchanged_count));
  return ExitStatus::kSuccess;
}

void pull_data_set(ClientSession& session, const Submission& submission, const std::set<NodeId>& destinations,
                   bool lists_all_transfers, Json& result) {
  std::vector<std::string> names;
  names.reserve(destinations.size());
  for (const NodeId id : destinations) names.push_back(session.cluster.get_node(id).name);
  for (std::size_t index = 0; index < names.size(); index += kNodesPerRequest) {
    const auto batch = std::span(names).subspan(index, std::min(kNodesPerRequest, names.size() - index));
    const std::size_t limit =
        std::max<std::size_t>(kMaximumPrintedPullCount * batch.size() / names.size(), 1);
    session.client.pull_data_set(submission, batch, lists_all_transfers ? 0 : limit, result);
  }
}

Json list_shards(ClientSession& session, const std::string& prefix) {
  return session.client.list_shards({{"prefix", prefix}});
}

}  // namespace obt
