#include "format/plan/plan_delta.h"

#include <boost/endian/conversion.hpp>
#include <unordered_map>

#include "base/core/split_mix.h"
#include "format/plan/plan_encoding.h"

namespace obt {
namespace {

constexpr std::uint32_t kMaximumChunkBits = 31;
constexpr std::size_t kChunkHashBytes = sizeof(std::uint64_t);

struct RowChunk {
  std::span<const Contact> rows;
  std::uint64_t hash = 0;
};

// It need not resist forgery, because a signature or a ground link authenticates the resulting plan.
std::uint64_t compute_row_hash(const Contact& row) {
  std::uint64_t hash = 0;
  for (const std::uint64_t value :
       {std::uint64_t{row.node}, std::uint64_t{row.station}, convert_to_varint(row.start),
        convert_to_varint(row.end), row.downlink.bits_per_second, row.uplink.bits_per_second})
    hash = compute_split_mix(hash, value);
  return hash;
}

std::uint64_t compute_tables_hash(const auto& tables) {
  std::uint64_t hash = 0;
  for (const auto& rows : tables) {
    for (const Contact& row : rows) hash = compute_split_mix(hash, compute_row_hash(row));
  }
  return hash;
}

void append_chunks(std::span<const Contact> rows, std::uint32_t chunk_bits, std::vector<RowChunk>& chunks) {
  validate_summary({chunk_bits});
  std::size_t first_index = 0;
  std::uint64_t chunk_hash = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::uint64_t row_hash = compute_row_hash(rows[index]);
    chunk_hash = compute_split_mix(chunk_hash, row_hash);
    if (row_hash % (std::uint64_t{1} << chunk_bits) != 0 && index + 1 < rows.size()) continue;
    chunks.push_back({rows.subspan(first_index, index + 1 - first_index), std::exchange(chunk_hash, 0)});
    first_index = index + 1;
  }
}

std::vector<RowChunk> list_chunks(const PlanTables& plan, std::uint32_t chunk_bits) {
  std::vector<RowChunk> chunks;
  for (const std::span<const Contact> rows : plan.get_tables()) append_chunks(rows, chunk_bits, chunks);
  return chunks;
}

std::vector<Contact> join_rows(const std::vector<std::span<const Contact>>& parts) {
  std::size_t row_count = 0;
  for (const std::span<const Contact> part : parts) row_count += part.size();
  std::vector<Contact> rows;
  rows.reserve(row_count);
  for (const std::span<const Contact> part : parts) rows.insert(rows.end(), part.begin(), part.end());
  return rows;
}

// Consumes the entries of base_indexes that it uses, so a delta names each chunk once.
PlanDelta::TableChanges compute_table_changes(
    std::span<const Contact> rows, std::uint32_t chunk_bits,
    std::unordered_map<std::uint64_t, std::uint32_t>& base_indexes) {
  std::vector<RowChunk> chunks;
  if (!base_indexes.empty()) append_chunks(rows, chunk_bits, chunks);
  if (std::ranges::none_of(chunks, [&](const RowChunk& chunk) { return base_indexes.contains(chunk.hash); }))
    return {encode_plan_rows(rows), {{static_cast<std::uint32_t>(rows.size())}}};
  std::vector<std::span<const Contact>> new_parts;
  std::vector<PlanDelta::Run> runs(1);
  for (const RowChunk& chunk : chunks) {
    const auto base = base_indexes.extract(chunk.hash);
    if (runs.back().chunk_count > 0 &&
        (!base || base.mapped() != runs.back().first_chunk + runs.back().chunk_count))
      runs.emplace_back();
    PlanDelta::Run& run = runs.back();
    if (!base) {
      run.new_row_count += chunk.rows.size();
      new_parts.push_back(chunk.rows);
    } else if (run.chunk_count++ == 0) {
      run.first_chunk = base.mapped();
    }
  }
  return {encode_plan_rows(join_rows(new_parts)), std::move(runs)};
}

}  // namespace

void validate_summary(const PlanSummary& summary) {
  if (summary.chunk_bits > kMaximumChunkBits)
    throw Error(ErrorCode::kMalformedData, "chunk_bits={} exceeds {}", summary.chunk_bits, kMaximumChunkBits);
}

PlanSummary summarize_plan(const ContactPlan& plan, std::size_t maximum_chunk_count) {
  const PlanTables tables(plan);
  std::size_t row_count = 0;
  for (const std::span<const Contact> rows : tables.get_tables()) row_count += rows.size();
  PlanSummary summary;
  // The number of chunks varies around its mean. Those beyond the maximum are sent again.
  while (row_count >> summary.chunk_bits > maximum_chunk_count * 7 / 8) ++summary.chunk_bits;
  const std::vector<RowChunk> chunks = list_chunks(tables, summary.chunk_bits);
  const std::size_t chunk_count = std::min(chunks.size(), maximum_chunk_count);
  summary.chunk_hashes.resize(chunk_count * kChunkHashBytes);
  for (std::size_t index = 0; index < chunk_count; ++index)
    boost::endian::store_big_u64(&summary.chunk_hashes[index * kChunkHashBytes], chunks[index].hash);
  return summary;
}

PlanDelta compute_plan_delta(const ContactPlan& plan, const PlanSummary& base_summary) {
  validate_summary(base_summary);
  std::unordered_map<std::uint64_t, std::uint32_t> base_indexes;
  for (std::uint32_t index = 0; index < base_summary.chunk_hashes.size() / kChunkHashBytes; ++index)
    base_indexes.emplace(boost::endian::load_big_u64(&base_summary.chunk_hashes[index * kChunkHashBytes]),
                         index);
  const PlanTables tables(plan);
  PlanDelta delta{plan.get_version(), plan.get_relay_plan().is_loaded, base_summary.chunk_bits};
  for (const std::span<const Contact> rows : tables.get_tables())
    delta.tables.push_back(compute_table_changes(rows, delta.chunk_bits, base_indexes));
  delta.row_hash = compute_tables_hash(tables.get_tables());
  return delta;
}

std::optional<ContactPlan> apply_plan_delta(const ContactPlan& base, const PlanDelta& delta) {
  const PlanTables base_tables(base);
  std::vector<RowChunk> chunks = list_chunks(base_tables, delta.chunk_bits);
  std::vector<std::vector<Contact>> tables;
  for (const PlanDelta::TableChanges& changes : delta.tables) {
    std::vector<Contact> new_rows = decode_plan_rows(changes.new_rows);
    std::span<const Contact> remaining_rows = new_rows;
    std::vector<std::span<const Contact>> parts;
    for (const auto& [new_row_count, first_chunk, chunk_count] : changes.runs) {
      if (new_row_count > remaining_rows.size()) {
        throw Error(ErrorCode::kMalformedData,
                    "new_row_count={} exceeds the {} remaining rows of the plan delta", new_row_count,
                    remaining_rows.size());
      }
      parts.push_back(remaining_rows.first(new_row_count));
      remaining_rows = remaining_rows.subspan(new_row_count);
      if (std::uint64_t{first_chunk} + chunk_count > chunks.size()) return std::nullopt;
      for (RowChunk& chunk : std::span(chunks).subspan(first_chunk, chunk_count)) {
        if (chunk.rows.empty()) throw Error(ErrorCode::kMalformedData, "the plan delta names a chunk twice");
        parts.push_back(std::exchange(chunk.rows, {}));
      }
    }
    tables.push_back(parts.size() == 1 && remaining_rows.empty() ? std::move(new_rows) : join_rows(parts));
  }
  if (compute_tables_hash(tables) != delta.row_hash) return std::nullopt;
  return convert_to_plan(delta.version, delta.has_loaded_crosslinks, std::move(tables));
}

}  // namespace obt
