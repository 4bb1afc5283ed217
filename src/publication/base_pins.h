// The private copies of one stream's visible files, against which its deltas are decoded.
#pragma once

#include "manifest/base_file.h"
#include "object_store/object_store.h"

namespace obt {

enum class PinRestoration { kRestored, kFileMissing, kFileCorrupt };

// Methods block, are thread-safe and throw Error.
class BasePins {
 public:
  // visible_prefix is that of format_object_key().
  BasePins(ObjectStore& store, std::string visible_prefix, std::string stream)
      : store_(store), visible_prefix_(std::move(visible_prefix)), stream_(std::move(stream)) {}

  // Returns a writer that also pins what it writes. The pin is durable once finish_object() returns. The
  // caller discards staging_name afterwards.
  std::unique_ptr<ObjectWriter> add_pin(std::unique_ptr<ObjectWriter> writer, const std::string& staging_name,
                                        std::uint64_t sequence, const Sha256Digest& sha256) const;
  void read_range(const BaseFile& base, std::uint64_t offset, MutableByteView bytes) const;
  bool has_pin(const BaseFile& base) const;
  bool verify_or_remove_pin(const BaseFile& base) const;  // Returns whether it exists and is intact.
  // Replaces a missing pin with a copy of the visible file, unless a user has deleted or changed that.
  PinRestoration restore_pin(const BaseFile& base) const;
  void retain_pins_before(std::uint64_t sequence) const;  // Exempts them from remove_pins_before().
  void remove_pins_before(std::uint64_t sequence) const;

 private:
  bool read_visible_range(const BaseFile& base, std::uint64_t offset, MutableByteView bytes) const;
  ObjectDescriptor describe_visible_file(const BaseFile& base) const;
  std::string get_stream_key() const;
  ObjectDescriptor describe_pin(std::uint64_t sequence, const Sha256Digest& sha256) const;
  std::optional<Sha256Digest> hash_pin(const ObjectDescriptor& pin) const;
  void copy_visible_file(const BaseFile& base, const std::string& staging_name) const;

  ObjectStore& store_;
  std::string visible_prefix_;
  std::string stream_;
};

}  // namespace obt
