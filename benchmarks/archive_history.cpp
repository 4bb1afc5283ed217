// Usage: archive_history CLUSTER_FILE FILE_COUNT
// Writes FILE_COUNT published files of one byte for each orbital node to the cluster's formatted store, with
// the snapshots and packs that a gateway would have written. A new gateway then has to index that history.
#include "archive/object_store/record_format.h"
#include "archive/publication/archive.h"
#include "archive/publication/commit_packs.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/seeded_random.h"

namespace obt {
namespace {

constexpr std::uint64_t kFileIntervalMs = 3 * 3'600'000;

void write_history(ObjectStore& store, const NodeConfig& node, std::uint64_t file_count) {
  const PublicationLog log(store, node.name, kNoNode);
  const Bytes file{'x'};
  const Sha256Digest sha256 = compute_sha256(file);
  SnapshotRecord snapshot{.assignment = {node.id, 1}};
  for (std::uint64_t sequence = 1; sequence <= file_count; ++sequence) {
    const Manifest manifest{
        .id = {sequence * kFileIntervalMs + node.id, compute_split_mix(node.id, sequence)},
        .orbital_node = node.id,
        .stream = "checkpoints",
        .name = fmt::format("step-{}", sequence),
        .content = Content{.size_bytes = 1, .sha256 = sha256, .payload_bytes = 1, .payload_sha256 = sha256}};
    store.create_record(format_decided_key(node.name, manifest, sequence), file);
    store.create_record(RecordLog(store, log.get_key()).format_key(sequence - 1),
                        encode_record(CommitRecord{{{.manifest = manifest, .sequence = sequence}}}));
    snapshot.position.next_index = snapshot.streams[manifest.stream].cursor.last_sequence = sequence;
    if (is_snapshot_due(sequence, 1)) log.write_snapshot(snapshot);
    if (sequence % kPackBatchCount == 0)
      write_commit_packs(store, node.name, {sequence - kPackBatchCount, sequence});
  }
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** argument_values) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: archive_history CLUSTER_FILE FILE_COUNT\n");
    return 2;
  }
  const obt::ClusterConfig cluster = obt::load_cluster_config(argument_values[1]);
  const std::uint64_t file_count = std::stoull(argument_values[2]);
  obt::PosixFileSystem file_system;
  obt::SeededRandom random(1);
  const auto store = obt::open_object_store(cluster.archive, "writer", file_system, random);
  std::vector<obt::BlockingJob> jobs;
  for (const obt::NodeId node : cluster.list_nodes(obt::Role::kOrbital))
    jobs.emplace_back([&, node] { obt::write_history(*store, cluster.get_node(node), file_count); });
  store->run_jobs(jobs);
}
