// Sends a plan as its differences from the one that the recipient has, which the sender need not know. The
// recipient divides its rows into chunks, at boundaries that depend only on the rows' content, and sends a
// hash of each. The sender divides its own rows in the same way, and sends those of the other chunks.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

struct PlanSummary {
  std::uint32_t chunk_bits = 0;  // A chunk has 2^chunk_bits rows on average.
  Bytes chunk_hashes;            // Eight bytes each.

  OBT_FIELDS(chunk_bits, chunk_hashes)
};

struct PlanDelta {
  struct Run {
    static constexpr bool kHasFixedLayout = true;
    std::uint32_t new_row_count = 0;  // They precede the recipient's chunks.
    std::uint32_t first_chunk = 0;
    std::uint32_t chunk_count = 0;

    OBT_FIELDS(new_row_count, first_chunk, chunk_count)
  };
  struct TableChanges {
    Bytes new_rows;
    std::vector<Run> runs;

    OBT_FIELDS(new_rows, runs)
  };

  std::uint64_t version = 0;
  bool has_loaded_crosslinks = false;
  std::uint32_t chunk_bits = 0;
  std::vector<TableChanges> tables;
  std::uint64_t row_hash = 0;  // Of all resulting rows.

  OBT_FIELDS(version, has_loaded_crosslinks, chunk_bits, tables, row_hash)
};

PlanSummary summarize_plan(const ContactPlan& plan, std::size_t maximum_chunk_count);
void validate_summary(const PlanSummary& summary);  // Throws kMalformedData, as does the next function.
// With an empty summary, the result applies to any base.
PlanDelta compute_plan_delta(const ContactPlan& plan, const PlanSummary& base_summary);
// Returns nullopt if `delta` was computed for another base. Throws kMalformedData if it is invalid.
std::optional<ContactPlan> apply_plan_delta(const ContactPlan& base, const PlanDelta& delta);

}  // namespace obt
