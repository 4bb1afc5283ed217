#include "archive/shards/shard_sweeper.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr std::size_t kMaximumSweptKeyCount = 20'000;  // Bounds the size of a SweepRecord, which puts read.

}  // namespace

ShardScan ShardSweeper::sweep_keys(std::set<std::string>& candidate_keys, const ShardUsageReader& get_usage) {
  remove_own_sweep();
  std::vector<std::string> keys;
  CondemnedKeys condemned;
  while (!candidate_keys.empty() && keys.size() < kMaximumSweptKeyCount) {
    keys.push_back(std::move(candidate_keys.extract(candidate_keys.begin()).value()));
    if (is_content_key(keys.back())) condemned.add_key(keys.back());
  }
  if (!condemned.key_hashes.empty())
    create_sweep_record({{condemned.key_hashes.begin(), condemned.key_hashes.end()}});
  ShardScan scan = scan_shards(store_, removable_sweep_name_, get_usage);
  std::erase_if(keys, [&](const std::string& key) { return scan.unused_keys.erase(key) == 0; });
  // A removal that fails may yet take effect. A later scan then removes the record.
  const std::string sweep_name = std::exchange(removable_sweep_name_, "");
  remove_unused_keys(store_, keys);
  removable_sweep_name_ = sweep_name;
  if (!keys.empty()) spdlog::info("event=shard_content_collected key_count={}", keys.size());
  remove_own_sweep();
  remove_unused_keys(store_, scan.finished_sweep_keys);
  return scan;
}

void ShardSweeper::remove_own_sweep() {
  if (removable_sweep_name_.empty()) return;
  store_.remove_record(join_key(kShardSweepsKey, removable_sweep_name_));
  removable_sweep_name_.clear();
}

// A full store is swept without the record. There a put relies on its WriterRecord alone.
void ShardSweeper::create_sweep_record(const SweepRecord& sweep) {
  removable_sweep_name_ = store_.create_staging_name();
  try_write(
      [&] { store_.create_record(join_key(kShardSweepsKey, removable_sweep_name_), encode_record(sweep)); });
}

void sweep_unused_keys(ObjectStore& store, const ShardUsageReader& get_usage,
                       const std::function<bool(const std::string& key)>& is_exempt) {
  std::set<std::string> keys = scan_shards(store, /*own_sweep_name=*/"", get_usage).unused_keys;
  if (is_exempt) std::erase_if(keys, is_exempt);
  for (ShardSweeper sweeper(store); !keys.empty();) sweeper.sweep_keys(keys, get_usage);
}

}  // namespace obt
