// The binary form of a plan. Decoders throw kMalformedData.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

// A plan without a relay plan has the format of release 0.4.0.
Bytes encode_plan(const ContactPlan& plan);
ContactPlan decode_plan(ByteView bytes);

// A plan as lists of one type of row, each sorted by start.
struct PlanTables {
  std::uint64_t version = 0;
  bool has_loaded_crosslinks = false;
  // The contacts, the crosslinks and, in an orbital node's part, the relayed contacts.
  std::vector<std::vector<Contact>> tables;
};

PlanTables convert_to_tables(const ContactPlan& plan);
ContactPlan convert_to_plan(PlanTables tables);
Bytes encode_plan_rows(std::span<const Contact> rows_by_start);
std::vector<Contact> decode_plan_rows(ByteView bytes);

}  // namespace obt
