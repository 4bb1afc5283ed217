// Usage: store_benchmark DIRECTORY
// Measures the custody store alone, with real threads, on the file system of DIRECTORY. Needs 3 GB there.
#include <ctime>

#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/process_settings.h"
#include "base/platform/system_event_loop.h"
#include "custody/store/custody_store.h"
#include "format/manifest/random_payload.h"

namespace obt {
namespace {

using Done = std::function<void()>;
using Operation = std::function<void(CustodyStore&, std::uint64_t index, const Done&)>;

constexpr std::uint32_t kSegmentBytes = kMaximumSegmentBytes;
constexpr std::uint64_t kLargeBytes = 2880 * kMebibyte;

struct Phase {
  std::string name;
  std::uint64_t operation_count = 1;
  std::uint64_t operation_bytes = 0;
  std::uint64_t concurrency = 1;
};

// Opens the store, runs the operations and prints their rate. Returns the time that opening took.
Duration run_phase(const Path& directory, const Phase& phase, const Operation& operation) {
  PosixFileSystem file_system;
  SystemEventLoop loop;
  const MonotonicTime open_time = loop.get_time();
  const auto store = open_custody_store({.directory = directory}, file_system, loop);
  const MonotonicTime start_time = loop.get_time();
  const std::clock_t start_cpu_time = std::clock();

  std::uint64_t started_count = 0;
  std::uint64_t idle_count = 0;
  const Done start_next = [&] {
    if (started_count < phase.operation_count) return operation(*store, started_count++, start_next);
    if (++idle_count == phase.concurrency) loop.request_stop();
  };
  for (std::uint64_t index = 0; index < phase.concurrency; ++index) loop.post_callback(start_next);
  loop.run_until_stopped();

  const double seconds = to_seconds(loop.get_time() - start_time);
  const double gigabytes = static_cast<double>(phase.operation_count * phase.operation_bytes) / 1e9;
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  fmt::print("{:<36}{:6.2f} s {:8.0f} operations/s {:6.3f} GB/s {:6.2f} CPU s/GB\n", phase.name, seconds,
             phase.operation_count / seconds, gigabytes / seconds, cpu_seconds / gigabytes);
  return start_time - open_time;
}

void ingest_copies(CustodyStore& store, const TransferId& id, const Buffer& data, std::uint64_t copy_count) {
  const auto writer = store.begin_ingest({.id = id, .segment_bytes = kSegmentBytes});
  for (std::uint64_t index = 0; index < copy_count; ++index) writer->append_bytes(data.get_view());
  writer->finish_writing();
  store.adopt_payload(writer);
}

void write_fragment(CustodyStore& store, const TransferId& id, Fragment fragment, const Done& done) {
  fragment.descriptor.id = id;
  store.write_fragment(std::move(fragment), [&done](WriteOutcome outcome) {
    OBT_CHECK(outcome == WriteOutcome::kDurable);
    done();
  });
}

void measure_sender(const Path& directory) {
  const Buffer data = generate_payload(1, kMebibyte).data;
  run_phase(directory, {"ingest 3 GB", 1, kLargeBytes},
            [&](CustodyStore& store, std::uint64_t, const Done& done) {
              ingest_copies(store, {}, data, kLargeBytes / kMebibyte);
              store.request_commit(done);
            });
  run_phase(directory, {"read in 1 MiB fragments", kLargeBytes / kMebibyte, kMebibyte, 4},
            [](CustodyStore& store, std::uint64_t index, const Done& done) {
              store.read_fragment({}, {index * kMebibyte, (index + 1) * kMebibyte},
                                  [&done](const auto& fragment) {
                                    OBT_CHECK(fragment.has_value());
                                    done();
                                  });
            });
}

void measure_receiver(const Path& directory) {
  const Fragment payload = generate_payload(1, 256 * kMebibyte, kSegmentBytes);
  run_phase(directory, {"take custody of 64 KiB fragments", kLargeBytes / kSegmentBytes, kSegmentBytes, 1024},
            [&](CustodyStore& store, std::uint64_t index, const Done& done) {
              const std::uint64_t offset = index * kSegmentBytes % payload.data.size();
              write_fragment(store, {index * kSegmentBytes / payload.data.size()},
                             slice_fragment(payload, {offset, offset + kSegmentBytes}), done);
            });
}

void measure_small_files(const Path& directory) {
  const Fragment payload = generate_payload(1, 10'000, kSegmentBytes);
  run_phase(directory, {"ingest 10 kB files one at a time", 5000, payload.data.size()},
            [&](CustodyStore& store, std::uint64_t index, const Done& done) {
              ingest_copies(store, {index, 0}, payload.data, 1);
              store.request_commit(done);
            });
  run_phase(directory, {"take custody of 10 kB files", 5000, payload.data.size(), 1024},
            [&](CustodyStore& store, std::uint64_t index, const Done& done) {
              store.remove_payload({index, 0});
              write_fragment(store, {index, 1}, payload, done);
            });
}

// A record's size follows its number of ranges, so one segment of each payload stands for the whole of it.
void measure_opening(const Path& directory) {
  Fragment fragment = slice_fragment(generate_payload(1, kMebibyte, kSegmentBytes), {0, kSegmentBytes});
  fragment.descriptor.size_bytes = 1'000'000'000;
  const Operation operation = [&](CustodyStore& store, std::uint64_t index, const Done& done) {
    write_fragment(store, {index}, fragment, done);
  };
  run_phase(directory, {"start 2,000 payloads of 1 GB", 2000, kSegmentBytes, 100}, operation);
  const Duration duration =
      run_phase(directory, {"acknowledge duplicates", 2000, kSegmentBytes, 1024}, operation);
  fmt::print("{:<36}{:6.2f} s\n", "open an index of 2 TB", to_seconds(duration));
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: store_benchmark DIRECTORY\n");
    return 2;
  }
  obt::apply_process_settings();
  for (const auto measure :
       {obt::measure_sender, obt::measure_receiver, obt::measure_small_files, obt::measure_opening}) {
    measure(obt::TemporaryDirectory(arguments[1]).get_path());
  }
}
