// Usage: publication_benchmark DIRECTORY FILE_COUNT FILE_BYTES [MODE [STORE ENDPOINT]]
// Stores FILE_COUNT complete payloads below DIRECTORY, then measures the time from adding their manifests to
// the last outcome, with real threads. MODE is one of:
//   file       One stream (the default).
//   directory  One stream of tar archives.
//   streams=N  The files alternate among N streams.
//   mixed      One stream. Halfway, a 32 MiB file is added to another stream, and its latency is printed too.
#include <ctime>

#include "archive/publication/archive.h"
#include "archive/publication/publisher.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "base/platform/system_event_loop.h"
#include "base/platform/system_random.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

constexpr NodeId kOrbitalNode = 1;
constexpr NodeId kGateway = 2;
constexpr std::uint64_t kLargeFileBytes = 32 * kMebibyte;

class PublicationBenchmark final : public PublisherClient {
 public:
  PublicationBenchmark(const Path& directory, const ArchiveConfig& archive)
      : directory_(directory),
        cluster_{.archive = archive,
                 .nodes = {{"sat", kOrbitalNode}, {"gateway", kGateway, Role::kArchive}}} {}

  void store_payloads(std::uint64_t file_count, std::uint64_t file_bytes, const std::string& mode) {
    const std::uint64_t stream_count =
        mode.starts_with("streams=") ? std::stoull(mode.substr(mode.find('=') + 1)) : 1;
    for (std::uint64_t number = 1; number <= file_count; ++number) {
      manifests_.push_back(
          store_payload(number, std::to_string(number % stream_count), file_bytes, mode == "directory"));
      manifests_.back().order.position.index += (number - 1) / stream_count;
    }
    if (mode == "mixed") large_manifest_ = store_payload(file_count + 1, "large", kLargeFileBytes, false);
  }

  Manifest store_payload(std::uint64_t number, const std::string& stream, std::uint64_t file_bytes,
                         bool is_directory) {
    const TemporaryDirectory source(directory_);
    const Path path = source.get_path() / "file";
    file_system_.open_file(path, OpenMode::kCreateExclusive, CacheMode::kBuffered)->set_size(file_bytes);
    Manifest manifest{.id = {number, 0},
                      .orbital_node = kOrbitalNode,
                      .stream = stream,
                      .name = "file",
                      .order = {.position = {{1}, 1}}};
    const auto writer =
        store_->begin_ingest({manifest.id, kOrbitalNode, Direction::kPush, 0, kMaximumSegmentBytes});
    const ByteSink sink = [&](ByteView bytes) { writer->append_bytes(bytes); };
    if (is_directory) {
      TarPacker(file_system_, source.get_path(), CacheMode::kDirect).write_archive(sink);
    } else {
      BulkReader(file_system_, path, CacheMode::kDirect).read_to_end(sink);
    }
    writer->finish_writing();
    const std::uint64_t size = writer->get_descriptor().size_bytes;
    manifest.content = {size, writer->get_sha256(), is_directory, Compression::kNone,
                        size, writer->get_sha256()};
    store_->adopt_payload(writer);
    ++pending_count_;
    return manifest;
  }

  void measure_publication() {
    MonotonicTime start_time;
    std::clock_t start_cpu_time = 0;
    store_->request_commit([&] {
      start_time = loop_.get_time();
      start_cpu_time = std::clock();
      for (const Manifest& manifest : manifests_) publisher_->add_manifest(manifest);
    });
    loop_.run_until_stopped();
    const double seconds = to_seconds(end_time_ - start_time);
    const double files_per_second = static_cast<double>(manifests_.size()) / seconds;
    fmt::print("{:.4f} s, {:.0f} files/s, {:.3f} GB/s, {:.2f} CPU s\n", seconds, files_per_second,
               files_per_second * static_cast<double>(manifests_.front().content->size_bytes) / 1e9,
               static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC);
  }

  void handle_outcome(const PublicationOutcome& outcome) override {
    store_->remove_payload(outcome.manifest.id);
    if (large_manifest_ && outcome.manifest.id == manifests_[manifests_.size() / 2].id) {
      large_start_time_ = loop_.get_time();
      publisher_->add_manifest(*large_manifest_);
    }
    if (large_manifest_ && outcome.manifest.id == large_manifest_->id)
      fmt::print("large file {:.3f} s, all ", to_seconds(loop_.get_time() - large_start_time_));
    if (--pending_count_ > 0) return;
    end_time_ = loop_.get_time();
    loop_.request_stop();
  }
  bool has_outcome(const TransferId&) const override { return false; }
  void handle_corrupt_ranges(const TransferId&, const IntervalSet&) override { OBT_CHECK(false); }
  void handle_failure(const TransferId&, const std::string&) override { OBT_CHECK(false); }
  void handle_local_copy_mismatch(const TransferId&) override { OBT_CHECK(false); }

 private:
  Path directory_;
  ClusterConfig cluster_;
  PosixFileSystem file_system_;
  SystemRandom random_;
  SystemEventLoop loop_;
  ProblemRegistry problems_;
  std::unique_ptr<CustodyStore> store_ =
      open_custody_store({.directory = directory_ / "data"}, file_system_, loop_);
  std::unique_ptr<Archive> archive_ = open_archive(cluster_.archive, "gateway", file_system_, random_);
  std::unique_ptr<Publisher> publisher_ = std::make_unique<Publisher>(
      PublisherEnvironment{cluster_, kGateway, loop_, random_, file_system_, *store_, problems_},
      static_cast<PublisherClient&>(*this), archive_->get_object_store());
  std::vector<Manifest> manifests_;
  std::optional<Manifest> large_manifest_;
  std::size_t pending_count_ = 0;
  MonotonicTime large_start_time_;
  MonotonicTime end_time_;
};

}  // namespace
}  // namespace obt

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() != 3 && arguments.size() != 4 && arguments.size() != 6) {
    fmt::print(stderr,
               "usage: publication_benchmark DIRECTORY FILE_COUNT FILE_BYTES [MODE [STORE ENDPOINT]]\n");
    return 2;
  }
  obt::apply_process_settings();
  const obt::TemporaryDirectory directory(std::filesystem::absolute(arguments[0]));
  obt::ArchiveConfig archive{directory.get_path() / "archive"};
  if (arguments.size() == 6) archive = {arguments[4], arguments[5]};
  obt::PublicationBenchmark benchmark(directory.get_path(), archive);
  benchmark.store_payloads(std::stoull(arguments[1]), std::stoull(arguments[2]),
                           arguments.size() > 3 ? arguments[3] : "file");
  benchmark.measure_publication();
}
