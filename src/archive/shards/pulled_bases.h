// The references through which the archive keeps a checkpoint that a node has pulled, as the base of that
// node's pushes. All references of one checkpoint share its encoded payload, which ShardCollection keeps
// while one exists. Functions block and throw Error. See journal/restore-payloads.md.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/content/payload/block_format.h"
#include "format/manifest/base_key.h"
#include "format/manifest/transfer_id.h"

namespace obt {

struct PulledBase {
  TransferId pull_id;
  HeldBase base;

  BaseKey get_key() const { return create_base_key(kPulledBaseStream, base.file); }
  OBT_FIELDS(pull_id, base)
};

// Creates the reference. Returns whether the store has the encoded checkpoint, which then stays.
bool reference_pulled_base(ObjectStore& store, const std::string& owner_name, const PulledBase& reference);
std::optional<PulledBase> find_pulled_base(ObjectStore& store, const std::string& owner_name,
                                           const BaseKey& key);
void remove_pulled_base(ObjectStore& store, const std::string& owner_name, const BaseKey& key);
std::vector<std::pair<std::string, BaseKey>> list_pulled_bases(
    ObjectStore& store);  // With the owners' names.

// Returns an empty reader unless the store has the encoded checkpoint. The reader throws kNotFound for a
// range that is damaged.
RangeReader open_pulled_base(ObjectStore& store, const BaseFile& base);
bool is_pulled_base_intact(ObjectStore& store, const BaseFile& base);  // Decodes all of it.

}  // namespace obt
