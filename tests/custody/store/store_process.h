// One process's store in virtual time, with blocking forms of its calls.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"
#include "custody/store/custody_store.h"
#include "format/manifest/random_payload.h"

namespace obt {

inline constexpr std::uint64_t kSegment = kMinimumSegmentBytes;
inline constexpr std::uint64_t kInlinePayloadBytes = 5 * kSegment + 7;
inline constexpr std::uint64_t kFilePayloadBytes = 20 * kSegment + 7;

inline void PrintTo(const IntervalSet& ranges, std::ostream* stream) { *stream << ranges.to_string(); }

// Destroying it is like SIGKILL.
struct StoreProcess {
  explicit StoreProcess(FileSystem& disk, const StoreOptions& options = {"/data", false},
                        std::uint64_t seed = 1)
      : loop(scheduler, seed) {
    spdlog::set_level(spdlog::level::off);
    store = open_custody_store(options, disk, loop);
  }
  ~StoreProcess() { loop.stop(); }

  // Passes a callback to `start`, and returns the value that the callback receives.
  template <typename Result>
  Result wait_for_result(const auto& start) {
    std::optional<Result> result;
    start([&](Result value) { result.emplace(std::move(value)); });
    EXPECT_FALSE(result.has_value()) << "a callback ran from within a call";
    scheduler.run_until([&] { return result.has_value(); }, 10s);
    return result.value();
  }

  void wait_for_commit() {
    wait_for_result<bool>([&](auto callback) { store->request_commit(std::bind_front(callback, true)); });
  }
  WriteOutcome write_fragment(Fragment fragment) {
    fragment.inner_states.clear();
    return wait_for_result<WriteOutcome>([&](auto callback) { store->write_fragment(fragment, callback); });
  }
  std::optional<Fragment> read_fragment(const TransferId& id, Range range) {
    return wait_for_result<std::optional<Fragment>>(
        [&](auto callback) { store->read_fragment(id, range, callback); });
  }

  std::shared_ptr<IngestWriter> write_ingest(const Fragment& payload) const {
    PayloadDescriptor descriptor = payload.descriptor;
    descriptor.size_bytes = 0;
    auto writer = store->begin_ingest(descriptor);
    writer->append_bytes(payload.data.get_view().first(payload.data.size() / 3));
    writer->append_bytes(payload.data.get_view().subspan(payload.data.size() / 3));
    writer->finish_writing();
    return writer;
  }
  void ingest_payload(const Fragment& payload) {
    store->adopt_payload(write_ingest(payload));
    wait_for_commit();
  }

  // Whether `ranges` read back with the payload's bytes and hash states.
  testing::AssertionResult can_read(const Fragment& payload, const IntervalSet& ranges) {
    for (const Range range : ranges) {
      const Fragment expected = slice_fragment(payload, range);
      const std::optional<Fragment> actual = read_fragment(payload.descriptor.id, range);
      if (!actual || as_text(actual->data.get_view()) != as_text(expected.data.get_view()) ||
          actual->descriptor != expected.descriptor || actual->begin_state != expected.begin_state ||
          actual->end_state != expected.end_state || actual->inner_states != expected.inner_states) {
        return testing::AssertionFailure()
               << IntervalSet(range).to_string() << " of payload " << payload.descriptor.id.nonce
               << (actual ? " differs" : " is missing");
      }
    }
    return testing::AssertionSuccess();
  }

  VirtualScheduler scheduler;
  SimulatedEventLoop loop;
  std::unique_ptr<CustodyStore> store;
};

inline std::map<std::string, std::string> read_records(CustodyStore& store,
                                                       RecordTable table = RecordTable::kNode) {
  std::map<std::string, std::string> records;
  store.visit_records(table,
                      [&](ByteView key, ByteView value) { records.emplace(as_text(key), as_text(value)); });
  return records;
}

inline Bytes to_bytes(std::string_view text) { return {text.begin(), text.end()}; }

}  // namespace obt
