#include "publication/base_pins.h"

#include <charconv>

#include "manifest/hash_chain.h"
#include "publication/part_writer.h"

namespace obt {
namespace {

// The name of an empty record beside the pins, with a sequence number after it.
constexpr std::string_view kRetentionPrefix = "retain-before-";

std::optional<std::uint64_t> parse_sequence(std::string_view name, std::string_view prefix) {
  std::uint64_t sequence = 0;
  if (name.starts_with(prefix)) std::from_chars(name.begin() + prefix.size(), name.end(), sequence);
  return sequence > 0 ? std::optional(sequence) : std::nullopt;
}

void expose_pin(ObjectStore& store, ObjectWriter& writer) {
  const StagedObject pin = writer.finish_object();
  if (store.expose_object(pin, StagingOrigin::kThisProcess)) return;
  throw Error(ErrorCode::kUnavailable, "cannot create {}", store.format_location(pin.descriptor.key));
}

class PinningWriter final : public ObjectWriter {
 public:
  PinningWriter(ObjectStore& store, std::unique_ptr<ObjectWriter> object, std::unique_ptr<ObjectWriter> pin)
      : store_(store), object_(std::move(object)), pin_(std::move(pin)) {}

  // A user who edits the visible file must not change the pin.
  bool link_file(FileSystem& /*file_system*/, const Path& /*path*/) override { return false; }
  void write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) override {
    object_->write_part(part_index, offset, bytes);
    pin_->write_part(part_index, offset, bytes);
  }
  void unpack_prefix(std::uint64_t size_bytes) override { object_->unpack_prefix(size_bytes); }
  std::vector<BlockingJob> begin_unpacking() override { return object_->begin_unpacking(); }
  StagedObject finish_object() override {
    expose_pin(store_, *pin_);
    return object_->finish_object();
  }

 private:
  ObjectStore& store_;
  std::unique_ptr<ObjectWriter> object_;
  std::unique_ptr<ObjectWriter> pin_;
};

// Returns false if the object that `read` reads is missing or too short.
bool can_read(const std::function<void()>& read) {
  try {
    read();
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kMalformedData) throw;
    return false;
  }
}

}  // namespace

// An earlier attempt may have left the pin, which a delta may already need.
std::unique_ptr<ObjectWriter> BasePins::add_pin(std::unique_ptr<ObjectWriter> writer,
                                                const std::string& staging_name, std::uint64_t sequence,
                                                const Sha256Digest& sha256) const {
  const ObjectDescriptor pin = describe_pin(sequence, sha256);
  if (const std::optional<Sha256Digest> existing_sha256 = hash_pin(pin)) {
    if (existing_sha256 == sha256) return writer;
    store_.remove_object(pin.key);
  }
  return std::make_unique<PinningWriter>(store_, std::move(writer), store_.begin_object(staging_name, pin));
}

void BasePins::read_range(const BaseFile& base, std::uint64_t offset, MutableByteView bytes) const {
  try {
    store_.read_range(describe_pin(base.sequence, base.sha256).key, offset, bytes);
  } catch (const Error& error) {
    // The pin is not replaced, because the error may pass and the pin may be the last copy.
    if (error.get_code() != ErrorCode::kIo || !read_visible_range(base, offset, bytes)) throw;
  }
}

bool BasePins::read_visible_range(const BaseFile& base, std::uint64_t offset, MutableByteView bytes) const {
  const auto append_chunk = [&](ByteView chunk) {
    const std::size_t count = std::min(chunk.size(), bytes.size());
    std::copy_n(chunk.data(), count, bytes.data());
    bytes = bytes.subspan(count);
  };
  return can_read([&] {
           store_.read_object_range(describe_visible_file(base), {offset, offset + bytes.size()},
                                    append_chunk);
         }) &&
         bytes.empty();
}

ObjectDescriptor BasePins::describe_visible_file(const BaseFile& base) const {
  return {format_object_key(visible_prefix_, stream_, base.sequence, base.name), base.sha256,
          base.is_directory};
}

bool BasePins::has_pin(const BaseFile& base) const {
  std::array<std::uint8_t, 1> last_byte{};
  return can_read([&] { read_range(base, base.size_bytes - 1, last_byte); });
}

bool BasePins::verify_or_remove_pin(const BaseFile& base) const {
  const ObjectDescriptor pin = describe_pin(base.sequence, base.sha256);
  const std::optional<Sha256Digest> sha256 = hash_pin(pin);
  if (sha256 && sha256 != base.sha256) store_.remove_object(pin.key);
  return sha256 == base.sha256;
}

PinRestoration BasePins::restore_pin(const BaseFile& base) const {
  const std::string staging_name = store_.create_staging_name();
  PinRestoration result = PinRestoration::kRestored;
  try {
    copy_visible_file(base, staging_name);
  } catch (const Error& error) {
    const bool is_missing = error.get_code() == ErrorCode::kNotFound;
    result = is_missing ? PinRestoration::kFileMissing : PinRestoration::kFileCorrupt;
    if (!is_missing && error.get_code() != ErrorCode::kInvalidArgument) {
      store_.discard_staging(staging_name);
      throw;
    }
  }
  store_.discard_staging(staging_name);
  return result;
}

void BasePins::copy_visible_file(const BaseFile& base, const std::string& staging_name) const {
  const auto writer = store_.begin_object(staging_name, describe_pin(base.sequence, base.sha256));
  write_verified_parts(*writer, base.size_bytes, base.sha256,
                       [&](const ByteSink& sink) { store_.read_object(describe_visible_file(base), sink); });
  expose_pin(store_, *writer);
}

void BasePins::retain_pins_before(std::uint64_t sequence) const {
  if (store_.list_children(get_stream_key()).empty()) return;
  store_.create_record(fmt::format("{}/{}{:08}", get_stream_key(), kRetentionPrefix, sequence), {});
}

void BasePins::remove_pins_before(std::uint64_t sequence) const {
  const std::vector<std::string> names = store_.list_children(get_stream_key());
  std::uint64_t first_sequence = 1;
  for (const std::string& name : names)
    first_sequence = std::max(first_sequence, parse_sequence(name, kRetentionPrefix).value_or(0));
  for (const std::string& name : names) {
    const std::uint64_t pin_sequence = parse_sequence(name, "").value_or(0);
    if (first_sequence <= pin_sequence && pin_sequence < sequence)
      store_.remove_object(format_pin_key(visible_prefix_, stream_, name));
  }
}

std::string BasePins::get_stream_key() const {
  return Path(describe_pin(0, {}).key).parent_path().parent_path();
}

ObjectDescriptor BasePins::describe_pin(std::uint64_t sequence, const Sha256Digest& sha256) const {
  return {format_pin_key(visible_prefix_, stream_, format_base_label(sequence, sha256)), sha256};
}

std::optional<Sha256Digest> BasePins::hash_pin(const ObjectDescriptor& pin) const {
  Sha256Hasher hasher;
  const bool exists =
      can_read([&] { store_.read_object(pin, [&](ByteView bytes) { hasher.append_bytes(bytes); }); });
  return exists ? std::optional(hasher.get_digest()) : std::nullopt;
}

}  // namespace obt
