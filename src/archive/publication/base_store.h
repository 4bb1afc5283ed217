// The retained bases of one stream: copies of visible files, against which deltas are
// decoded. No other code knows how they are stored. Methods block and throw Error.
#pragma once

#include <map>

#include "archive/object_store/object_store.h"
#include "format/content/payload/block_format.h"
#include "format/manifest/base_key.h"

namespace obt {

// The names that have retained bases, or had some.
std::vector<std::string> list_base_owners(ObjectStore& store);
std::vector<std::string> list_base_streams(ObjectStore& store, const std::string& owner_name);

// Frees the key of a retained base for its replacement, unless the object there is readable and intact.
// Returns whether it is.
bool verify_or_remove_base(ObjectStore& store, const ObjectDescriptor& object, std::uint64_t size_bytes);

// What is known about the copies of one base, by key.
struct BaseDamage {
  std::set<std::string> corrupt_keys;
  std::map<std::string, Range> unreadable_ranges;

  bool operator==(const BaseDamage&) const = default;
};

class BaseStore {
 public:
  // visible_prefix is that of format_object_key().
  BaseStore(ObjectStore& store, std::string visible_prefix, std::string stream)
      : store_(store), visible_prefix_(std::move(visible_prefix)), stream_(std::move(stream)) {}

  // Returns the object that a checkpoint is to be written to: its base, or `visible` if that is retained
  // already.
  ObjectDescriptor prepare_retention(const ObjectDescriptor& visible, std::uint64_t sequence,
                                     std::uint64_t size_bytes) const;
  // Exposes `base`. Its space cannot be taken back, because another gateway may then publish its file.
  void retain_base(const StagedObject& base) const;
  // Returns a thread-safe reader of a copy that is not known to be damaged, or an empty one if there is
  // none. If decoding then fails with kNotFound, call find_damage() and open the base again.
  RangeReader open_base(const BaseFile& base, BaseDamage& damage) const;
  void find_damage(const BaseFile& base, BaseDamage& damage) const;  // Reads whole copies.

  std::vector<BaseKey> list_bases() const;
  void remove_base(const BaseKey& key) const;
  void unshare_bases() const;  // Release 0.3.0 retained hard links to the visible files.
  // Writes the visible file again. Returns false if the retained base is absent, unreadable or corrupt.
  // `owner` has the file, under the name that the node had at its publication.
  bool restore_visible_file(const BaseFile& base, const BaseStore& owner) const;

  std::string format_stream_key() const;

 private:
  ObjectDescriptor describe_retained_base(std::uint64_t sequence, const Sha256Digest& sha256) const;
  ObjectDescriptor describe_visible_file(const BaseFile& base) const;
  std::vector<ObjectDescriptor> list_copies(const BaseFile& base) const;  // In order of preference.
  void restore_retained_base(const BaseFile& base, BaseDamage& damage) const;
  void remove_corrupt_base(const ObjectDescriptor& retained) const;

  ObjectStore& store_;
  std::string visible_prefix_;
  std::string stream_;
};

// An inbox retains a base as hard links to the visible file or directory, under this key.
std::string format_inbox_link_key(const BaseKey& key);

}  // namespace obt
