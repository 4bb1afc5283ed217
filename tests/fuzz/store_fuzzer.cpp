// Recovery of a custody store from a log: raw bytes, or entries in a frame with valid checksums.
#include "base/core/file_operations.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"
#include "custody/store/custody_store.h"
#include "custody/store/journal/journal_files.h"
#include "format/manifest/random_payload.h"
#include "fuzz/fuzz_target.h"

namespace obt {
namespace {

const StoreOptions kOptions{"/data", false};

void run_store(FileSystem& disk, const std::function<void(CustodyStore&)>& use_store) {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  const auto store = open_custody_store(kOptions, disk, loop);
  [&]() noexcept {  // Only opening may fail.
    use_store(*store);
    scheduler.run_for(1s);
  }();
  loop.stop();
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  SimulatedFileSystem disk(1);
  run_store(disk, [](CustodyStore& store) {
    store.put_record(RecordTable::kNode, {1}, {2});
    for (const std::uint64_t size_bytes : {100, 400'000}) {
      store.write_fragment(generate_payload(size_bytes, size_bytes), [](WriteOutcome) {});
    }
  });
  const JournalFiles files(disk, kOptions.directory);
  Encoder entries;
  files.replay_records(files.list_files(), [&](const JournalEntry& entry) { entries.write(entry); });
  return {prepend_selector(0, read_whole_file(disk, files.get_log_path(1))),
          prepend_selector(1, entries.take_bytes())};
}

void run_fuzz_input(ByteView input) {
  SimulatedFileSystem disk(1);
  const JournalFiles files(disk, kOptions.directory);
  create_directories_durably(disk, files.get_directory());
  const Buffer frame = encode_frame({1, 0}, 1, input.subspan(1), {});
  replace_file_durably(disk, files.get_log_path(1), input[0] % 2 == 0 ? input.subspan(1) : frame.get_view());
  run_store(disk, [](CustodyStore& store) {
    for (const PayloadDescriptor& payload : store.list_payloads()) {
      for (const Range range : store.get_durable_ranges(payload.id).get_prefix(payload.segment_bytes)) {
        store.read_fragment(payload.id, range,
                            [&store, payload](const auto&) { store.remove_payload(payload.id); });
      }
    }
  });
}

}  // namespace obt
