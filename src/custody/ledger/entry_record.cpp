// Converts version 1 entry records, which held the state of every component as fields.
#include "base/wire/stored_value.h"
#include "custody/ledger/custody_entry.h"

namespace obt {
namespace {

struct Version1Record {
  CustodyEntry entry;
  std::optional<Manifest> reply;
  IntervalSet pinned;
  IntervalSet standby;

  OBT_FIELDS(entry.id, entry.orbital_node, entry.direction, entry.descriptor, entry.manifest, reply,
             entry.peers, pinned, standby, entry.idempotency_key, entry.submission_index,
             entry.is_abandonment_requested, entry.requested_priority)
};

}  // namespace

CustodyEntry decode_entry_record(ByteView bytes) {
  if (!is_version_1_value(bytes)) return decode_stored_value<CustodyEntry>(bytes);
  auto record = decode_stored_value<Version1Record>(bytes);
  auto& sections = record.entry.sections;
  if (record.reply) sections[RecordSection::kReply] = encode_tagged(*record.reply);
  if (!record.pinned.empty())
    sections[RecordSection::kPins] = encode_tagged(tagged::FieldList(record.pinned, record.standby));
  return std::move(record.entry);
}

}  // namespace obt
