#include "programs/lab/simulator/shard_writer.h"

#include <spdlog/spdlog.h>

#include "format/content/containers/input_stream.h"
#include "format/manifest/hash_chain.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/mirror_faults.h"
#include "programs/lab/simulator/simulated_content.h"

namespace obt {

ShardWriter::ShardWriter(SimulationContext& context, SimulatedFileSystem& store_disk)
    : context_(context), store_disk_(store_disk), puts_(context.settings.shard_puts) {
  std::ranges::stable_sort(puts_, {}, &ShardPut::time);
  for (const ShardPut& put : puts_) {
    if (!put.is_replacement) record_missing_shard(put.row_index, 0s, put.time);
    context_.scheduler.schedule_at(put.time, [this] { run_due_puts(); });
  }
}

void ShardWriter::run_due_puts() {
  for (const auto& faults = context_.observation.faults; checked_fault_count_ < faults.size();) {
    const ObservedFault fault = faults[checked_fault_count_++];
    if (fault.type != FaultType::kDiskLoss || fault.node != kObjectStore) continue;
    for (; next_index_ > 0; --next_index_)
      record_missing_shard(puts_[next_index_ - 1].row_index, fault.start, context_.get_time());
  }
  try {
    for (; context_.is_store_mounted && !is_finished() && puts_[next_index_].time <= context_.get_time();
         ++next_index_)
      put_shard(puts_[next_index_]);
  } catch (const Error& error) {
    spdlog::info("the put failed: {}", error.what());
  }
}

void ShardWriter::put_shard(const ShardPut& put) {
  spdlog::info("client puts the shard of row {}: is_replacement={}", put.row_index + 1, put.is_replacement);
  const RowContent content = open_row_content(context_.settings, put.row_index);
  Bytes bytes(content.size_bytes);
  content.source(bytes);
  ObservedTransfer& transfer = context_.observation.transfers[put.row_index];
  if (put.is_replacement && !bytes.empty() && !content.is_directory) {
    bytes.back() ^= 1;
    transfer.replacement_sha256 = compute_sha256(bytes);
    transfer.replacement_time = context_.get_time();
  }
  open_archive(context_.cluster.archive, "lab", store_disk_, context_.random)
      ->put_shard({.object = format_transfer_name(put.row_index),
                   .is_directory = content.is_directory,
                   .source = create_memory_source(bytes)});
  confirm_simulated_put(context_, store_disk_, format_transfer_name(put.row_index));
}

void ShardWriter::record_missing_shard(std::size_t row_index, Duration start, Duration end) {
  context_.observation.faults.push_back({.type = FaultType::kFileLoss,
                                         .node = kObjectStore,
                                         .start = start,
                                         .end = end,
                                         .row_index = row_index});
}

}  // namespace obt
