// A publication record in a directory store, which a gateway reads and, if it is an intent, completes.
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/record_format.h"
#include "archive/publication/publication_log.h"
#include "base/core/file_operations.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sample_manifest.h"

namespace obt {

std::vector<Bytes> create_seed_inputs() {
  const Decision decision{.manifest = create_sample_manifest(), .sequence = 1};
  const IntentRecord intent{
      .proposals = {{decision, StagedObject{{"objects/sat/checkpoints/00000001/model.pt"}, "staged"}}}};
  return {prepend_selector(0, encode_tagged(CommitRecord{{decision}})),
          prepend_selector(1, encode_tagged(intent)), prepend_selector(3, encode_record(intent))};
}

// Bit 0 of the selector chooses the intent over the commit, and bit 1 omits the valid envelope.
void run_fuzz_input(ByteView input) {
  SimulatedFileSystem disk(1);
  SeededRandom random(1);
  const auto store = create_directory_store({"/archive", "gateway"}, disk, random);
  const PublicationLog log(*store, "sat", kNoNode);
  log.append_batch({}, {});
  const Path directory = Path("/archive") / kPublicationLogsKey / "sat";
  const std::vector<std::string> names = disk.list_directory(directory);
  OBT_CHECK(names.size() == 2 && names[0].ends_with(".commit"));
  disk.remove_path(directory / names[0]);
  const Bytes record = wrap_record(input.subspan(1));
  replace_file_durably(disk, directory / names[input[0] & 1], input[0] & 2 ? input.subspan(1) : record);
  log.read_batches({}, Takeover::kAnyBatch);
  OBT_CHECK(disk.list_directory("/").size() == 1);
}

}  // namespace obt
