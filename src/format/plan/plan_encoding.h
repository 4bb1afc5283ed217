// The binary form of a plan. Decoders throw kMalformedData.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

// A plan without a relay plan has the format of release 0.4.0.
Bytes encode_plan(const ContactPlan& plan);
ContactPlan decode_plan(ByteView bytes);

// A plan as lists of one type of row, each sorted by start: the contacts, the crosslinks and, in an orbital
// node's part, the relayed contacts. It refers to the plan's rows.
class PlanTables {
 public:
  explicit PlanTables(const ContactPlan& plan);
  PlanTables(const PlanTables&) = delete;
  PlanTables& operator=(const PlanTables&) = delete;

  const std::vector<std::span<const Contact>>& get_tables() const { return tables_; }

 private:
  std::vector<Contact> crosslinks_;
  std::vector<std::span<const Contact>> tables_;
};

ContactPlan convert_to_plan(std::uint64_t version, bool has_loaded_crosslinks,
                            std::vector<std::vector<Contact>> tables);
Bytes encode_plan_rows(std::span<const Contact> rows_by_start);
std::vector<Contact> decode_plan_rows(ByteView bytes);

}  // namespace obt
