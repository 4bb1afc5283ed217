#include "cli/data_sets.h"

#include <unistd.h>

#include <atomic>

#include "cli/text_format.h"
#include "cli/upload.h"
#include "content/tar_packer.h"
#include "core/parallel_jobs.h"
#include "manifest/hash_chain.h"
#include "platform/posix_file_system.h"

namespace obt {
namespace {

constexpr int kUploadThreadCount = 16;  // A small shard's time is mostly the latency of the store.
constexpr std::size_t kPullsPerBatch = 1000;

struct ShardsOptions {
  std::string prefix;
};

void print_progress(std::string_view activity, std::size_t done_count, std::size_t total_count) {
  if (isatty(STDERR_FILENO) == 0) return;
  fmt::print(stderr, "\r{} {} of {} shards{}", activity, done_count, total_count,
             done_count == total_count ? "\n" : "");
}

bool has_content(FileSystem& file_system, const Path& path, std::uint64_t size_bytes, const Json& shard) {
  if (shard["is_directory"] == true || shard["size_bytes"] != size_bytes) return false;
  return shard["sha256"] == format_hex(compute_streamed_sha256([&](const ByteSink& sink) {
           BulkReader(file_system, path, CacheMode::kBuffered).read_to_end(sink);
         }));
}

ExitStatus run_shards(ClientSession& session, const ShardsOptions& options) {
  const Json shards = list_shards(session, options.prefix);
  std::vector<TableRow> rows = {{"OBJECT", "SIZE", "ON UPLINK", "SHA256"}};
  for (const Json& shard : shards)
    rows.push_back({shard["object"], format_bytes(shard["size_bytes"]), format_bytes(shard["payload_bytes"]),
                    shard["sha256"]});
  session.print_result({{"shards", shards}}, shards.empty() ? "No shards.\n" : format_table(rows));
  return ExitStatus::kSuccess;
}

}  // namespace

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

  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> done_count = 0;
  std::atomic<std::size_t> stored_count = 0;
  const auto put_files = [&](std::size_t) {
    ApiClient client(session.cluster, session.node);
    for (std::size_t index = next_index++; index < files.size(); index = next_index++) {
      const Path path = directory / files[index].path;
      const std::string object = prefix + files[index].path;
      if (!shards.contains(object) ||
          !has_content(file_system, path, files[index].size_bytes, shards.at(object))) {
        const Upload upload = open_upload(path);
        client.put_shard(object, /*is_directory=*/false, upload.size_bytes, upload.source);
        ++stored_count;
      }
      print_progress("Put", ++done_count, files.size());
    }
  };
  run_parallel_jobs(kUploadThreadCount, put_files, kUploadThreadCount);
  const std::size_t unchanged_count = files.size() - stored_count;
  session.print_result(
      {{"prefix", prefix}, {"stored_count", stored_count.load()}, {"unchanged_count", unchanged_count}},
      fmt::format("{}: {} stored, {} unchanged\n", prefix, stored_count.load(), unchanged_count));
  return ExitStatus::kSuccess;
}

Json pull_data_set(ClientSession& session, const Submission& submission, const Json& shards,
                   const std::string& node_name) {
  Json transfers = Json::array();
  while (transfers.size() < shards.size() && (transfers.empty() || transfers.back()["state"] != "refused")) {
    std::vector<QueryParameters> items;
    for (std::size_t index = transfers.size(); index < shards.size() && items.size() < kPullsPerBatch;
         ++index) {
      Submission item = submission;
      item.name = shards[index]["object"];
      item.prefix_bytes = submission.name.size();
      if (!item.idempotency_key.empty())
        item.idempotency_key += '/' + format_hex(compute_sha256(as_bytes(item.name)));
      items.push_back(ApiClient::format_batch_pull(item, node_name));
    }
    std::ranges::move(session.client.submit_batch(items), std::back_inserter(transfers));
    print_progress(node_name + ": requested", transfers.size(), shards.size());
  }
  return transfers;
}

Json list_shards(ClientSession& session, const std::string& prefix) {
  return session.client.get_json("/v1/shards", {{"prefix", prefix}})["shards"];
}

void register_shards_command(Command root) {
  Command command = root.add_subcommand("shards", "List the shards in the archive");
  ShardsOptions& options = set_client_action(command, run_shards);
  command.add_option("prefix", &options.prefix, "Only the shards whose names start with this");
  command.set_footer("Example: obt shards corpus/ --node archive-1");
}

}  // namespace obt
