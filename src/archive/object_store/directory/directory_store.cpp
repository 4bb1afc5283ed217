// An object is staged as staging/STAGING_NAME/NAME. Exposing it renames staging/STAGING_NAME to its key
// without NAME, so that directory never appears empty.
//
// An object that consumers may take is staged one level deeper, below staging/STAGING_NAME/object. Its
// exposure leaves staging/STAGING_NAME with only a marker, whereas a discard by any release removes all of it
// at once.
//
// With a staging name GROUP/INDEX, that directory itself is renamed, and the group's objects share a marker
// in staging/GROUP. The discard of one of them leaves an empty GROUP/INDEX.discarded, which voids it for that
// one.
#include "archive/object_store/directory/directory_store.h"

#include <mutex>
#include <set>

#include "archive/object_store/directory/hard_links.h"
#include "archive/object_store/directory/staged_file.h"
#include "archive/object_store/directory/symbolic_links.h"
#include "archive/object_store/directory/tar_layout.h"
#include "archive/object_store/record_format.h"
#include "base/core/block_io.h"
#include "base/core/file_operations.h"
#include "base/platform/directory_access.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr int kRenameAttemptCount = 2;
constexpr const char* kStagedDirectoryName = "object";
constexpr const char* kAlternativeStagedDirectoryName = "object-directory";

bool is_group_member(const std::string& staging_name) { return staging_name.find('/') != std::string::npos; }
Path get_discarded_path(Path path) { return path += ".discarded"; }

void add_directory(DeferredSyncs& syncs, const Path& directory) {
  if (std::ranges::count(syncs.directories, directory.native(), &Path::native) == 0)
    syncs.directories.push_back(directory);
}

// Whether the error means that files vanished or changed while they were read.
bool is_concurrent_change(const Error& error) {
  return error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kInvalidArgument;
}

// It changes when the file is written or replaced. It also does when a data directory drops its hard link to
// a published file, which is then hashed once more.
std::uint64_t read_version_stamp(FileSystem& file_system, const Path& path,
                                 std::uint64_t modification_stamp) {
  return modification_stamp ^ read_inode_stamp(file_system, path);
}

// A digest of the names, sizes, executable bits and version stamps.
Bytes compute_tree_fingerprint(FileSystem& file_system, const Path& root, std::span<const TarEntry> entries) {
  Encoder encoder;
  for (const TarEntry& entry : entries) {
    encoder.write(entry.path);
    encoder.write(entry.size_bytes);
    encoder.write(entry.is_executable);
    encoder.write(entry.is_directory
                      ? std::uint64_t{0}
                      : read_version_stamp(file_system, root / entry.path, entry.modification_stamp));
  }
  return encode_value(compute_sha256(encoder.take_bytes()));
}

// Keys and staging names also come from records, which must not reach paths outside the store.
void validate_key(const std::string& key) {
  const auto is_name = [](const Path& part) { return part.has_filename() && part != "." && part != ".."; };
  if (key.empty() || key.find("//") != std::string::npos || key.find('\0') != std::string::npos ||
      !std::ranges::all_of(Path(key), is_name)) {
    throw Error(ErrorCode::kMalformedData, "\"{}\" is not a valid key", escape_text(key));
  }
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(const DirectoryStoreOptions& options, FileSystem& file_system, RandomSource& random)
      : ObjectStore(options.owner_name, random), options_(options), file_system_(file_system) {}

  bool create_record(const std::string& key, ByteView bytes) override {
    return write_record(key, bytes, RenameMode::kNoReplace);
  }

  void replace_record(const std::string& key, ByteView bytes) override {
    write_record(key, bytes, RenameMode::kReplace);
  }

  std::optional<Bytes> read_record(const std::string& key) override {
    const Path path = get_path(key);
    if (!file_system_.get_status(path)) return std::nullopt;
    try {
      return read_mirrored_file(file_system_, path);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kMalformedData) {
        log_damaged_record(key, error);
        return Bytes();  // A record with a bad sector exists, and fails its checksum like any damaged one.
      }
      if (error.get_code() != ErrorCode::kNotFound) throw;
      return std::nullopt;  // A concurrent remove_record() has deleted it.
    }
  }

  void sync_records(const std::string& key) override { file_system_.sync_directory(get_path(key)); }

  // Without a journal, an entry that returns after a power loss can claim an inode that was used again.
  void remove_record(const std::string& key) override {
    file_system_.remove_path(get_path(key));
    sync_if_present(get_path(key).parent_path());
  }

  std::vector<std::string> list_children(const std::string& key) override {
    if (!file_system_.get_status(get_path(key)).value_or(FileStatus()).is_directory) return {};
    return file_system_.list_directory(get_path(key));
  }

  std::unique_ptr<ObjectWriter> begin_object(const std::string& staging_name,
                                             const ObjectDescriptor& descriptor) override;

  bool expose_object(const StagedObject& object, StagingOrigin origin) override {
    DeferredSyncs syncs;
    const bool is_exposed = expose_in_batch(object, origin, syncs);
    run_syncs(syncs);
    return is_exposed;
  }

  // Another gateway may discard a staging directory at any time.
  void run_syncs(const DeferredSyncs& syncs) override {
    try {
      file_system_.sync_paths(syncs.files, syncs.directories);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound || !syncs.files.empty()) throw;
      for (const Path& directory : syncs.directories) sync_if_present(directory);
    }
  }

  bool expose_in_batch(const StagedObject& object, StagingOrigin origin, DeferredSyncs& syncs) override {
    const Path path = get_path(object.descriptor.key);
    const Path directory = get_object_directory(object.descriptor.key);
    if (is_staging_intact(object, origin) && try_rename_staging(get_staged_directory(object), directory)) {
      // A consumer may have moved the parent since. The rename has also changed its source's directory.
      if (!sync_if_present(directory.parent_path())) file_system_.sync_directory(get_path(kStagingKey));
      if (is_published_key(object.descriptor.key)) add_directory(syncs, get_marker_directory(object));
      return true;
    }
    const bool was_staged = file_system_.get_status(get_staged_directory(object)) &&
                            remove_staging_directory(object.staging_name);
    try {
      if (!has_fingerprint(path, object)) {
        if (!has_content(path, object.descriptor))
          return origin == StagingOrigin::kUnknown && has_exposure_marker(object);
        sync_object(object.descriptor.key);  // Another program may have written it.
      }
    } catch (const Error& error) {
      // No caller has exposed `object`, and the next staging reports the error for this stream alone.
      if (was_staged && error.get_code() == ErrorCode::kIo) return false;
      throw;
    }
    file_system_.sync_directory(directory.parent_path());
    sync_if_present(get_staging_path(object.staging_name));
    if (is_group_member(object.staging_name)) sync_if_present(get_marker_directory(object));
    return true;
  }

  void discard_staging(const std::string& staging_name) override {
    remove_staging_directory(staging_name);
    if (is_group_member(staging_name)) return;
    file_system_.remove_path(get_staged_tar_path(staging_name));
    file_system_.remove_path(get_member_directory(get_staged_tar_path(staging_name)));
  }

  void read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) override {
    read_path(get_path(descriptor.key), descriptor, sink);
  }

  void read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) override {
    const Path path = get_path(descriptor.key);
    if (!is_unpacked(path, descriptor)) return read_file_range(file_system_, path, range, sink);
    if (const auto reader = layouts_.open_reader(descriptor, path)) return reader->write_range(range, sink);
    TarPacker(file_system_, path).write_range(range, sink);
  }

  void read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) override {
    const auto file = file_system_.open_file(get_path(key), OpenMode::kRead, CacheMode::kBuffered);
    if (file->read_at(offset, bytes) != bytes.size()) throw make_truncation_error(key, offset + bytes.size());
  }

  RangeReader open_range_reader(const ObjectDescriptor& descriptor) override {
    struct Source {
      std::mutex mutex;
      std::function<std::size_t(std::uint64_t, MutableByteView)> read_at;
    };
    return
        [this, descriptor, source = std::make_shared<Source>()](std::uint64_t offset, MutableByteView bytes) {
          if (const std::scoped_lock lock(source->mutex); !source->read_at) {
            const Path path = get_path(descriptor.key);
            if (!require_status(path).is_directory) {
              source->read_at = std::bind_front(read_uncached, std::ref(file_system_), path);
            } else if (const std::shared_ptr reader = layouts_.open_reader(descriptor, path)) {
              source->read_at = std::bind_front(&ForeignTarReader::read_at, reader);
            } else {
              source->read_at = std::bind_front(&TarRangeReader::read_at, TarRangeReader(file_system_, path));
            }
          }
          if (source->read_at(offset, bytes) != bytes.size())
            throw make_truncation_error(descriptor.key, offset + bytes.size());
        };
  }

  ObjectFingerprint read_fingerprint(const ObjectDescriptor& descriptor) override {
    if (options_.replaces_symbolic_links) links_.notice_link(descriptor.key, descriptor.is_directory);
    return {compute_fingerprint_value(compute_fingerprint(get_path(descriptor.key)))};
  }

  void remove_object(const std::string& key) override {
    Path path = get_path(key);
    if (!file_system_.get_status(path)) {
      // An earlier call may have failed after its rename.
      while (path != options_.root && path.has_relative_path() && !sync_if_present(path.parent_path()))
        path = path.parent_path();
      return layouts_.remove_layouts(key);
    }
    if (options_.replaces_symbolic_links) links_.prepare_removal(key);
    try {
      while (path != get_object_directory(key) &&
             file_system_.list_directory(path.parent_path()) == std::vector{path.filename().string()})
        path = path.parent_path();
      ensure_directory(get_path(kStagingKey));
      remove_atomically(path);
    } catch (const Error& error) {
      // Any gateway may finish the same deletion concurrently.
      if (error.get_code() == ErrorCode::kNotFound && !file_system_.get_status(get_path(key)))
        return remove_object(key);
      if (error.get_code() != ErrorCode::kStorageExhausted) throw;
      file_system_.remove_path(path);  // A full file system has no block for the rename's directory entry.
    }
    if (!sync_if_present(path.parent_path())) return remove_object(key);
    layouts_.remove_layouts(key);
  }

  void unshare_object(const std::string& key) override {
    try {
      unshare_files(file_system_, get_path(key), get_staging_path(create_staging_name()));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;  // The object may be removed at any time.
    }
  }

  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override {
    std::set<std::string> absent_keys;
    for (const std::string& key : keys) {
      if (!file_system_.get_status(get_path(key))) absent_keys.insert(key);
    }
    return absent_keys;
  }

  std::string format_location(const std::string& key) const override { return get_path(key); }
  bool is_remote() const override { return false; }

 private:
  class Writer;

  Path get_path(const std::string& key) const {
    validate_key(key);
    return options_.root / key;
  }
  Path get_staging_path(const std::string& name) const {
    return get_path(fmt::format("{}/{}", kStagingKey, name));
  }
  Path get_staged_tar_path(const std::string& name) const { return get_staging_path(name + ".tar"); }
  Path get_staged_directory(const StagedObject& object) const {
    Path path = get_staging_path(object.staging_name);
    if (!is_published_key(object.descriptor.key) || is_group_member(object.staging_name)) return path;
    // Release 0.3.0 staged at staging/STAGING_NAME/NAME, so the two paths must differ.
    return path / (get_object_name(object.descriptor.key) == kStagedDirectoryName
                       ? kAlternativeStagedDirectoryName
                       : kStagedDirectoryName);
  }
  Path get_marker_directory(const StagedObject& object) const {
    return get_staged_directory(object).parent_path();
  }
  Path get_marker_path(const StagedObject& object) const {
    const Path path = get_marker_directory(object);
    return path / file_system_.get_volatile_id(path);
  }
  Path get_staged_path(const StagedObject& object) const {
    return get_staged_directory(object) / get_object_name(object.descriptor.key);
  }
  Path get_object_directory(const std::string& key) const {
    return get_path(key.substr(0, key.size() - get_object_name(key).size() - 1));
  }

  FileStatus require_status(const Path& path) {
    if (const std::optional<FileStatus> status = file_system_.get_status(path)) return *status;
    throw Error(ErrorCode::kNotFound, "{} does not exist", path.string());
  }

  // Returns false if the directory does not exist.
  bool sync_if_present(const Path& directory) {
    try {
      file_system_.sync_directory(directory);
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      return false;
    }
  }

  Error make_truncation_error(const std::string& key, std::uint64_t offset) const {
    return Error(ErrorCode::kMalformedData, "{} ends before offset {}", format_location(key), offset);
  }

  // Returns the staged path.
  Path create_staging_directory(const StagedObject& object) {
    ensure_directory(get_path(kStagingKey));
    const Path directory = get_staged_directory(object);
    if (directory.parent_path() != get_path(kStagingKey))
      file_system_.create_directory(directory.parent_path());
    file_system_.create_directory(directory);
    if (Path(get_object_name(object.descriptor.key)).has_parent_path())
      create_directories_durably(file_system_, get_staged_path(object).parent_path());
    return get_staged_path(object);
  }

  // Whether the object has appeared, and is gone. The marker is void after a power loss or in a copy of the
  // store, which can both have only the first half of a rename.
  bool has_exposure_marker(const StagedObject& object) {
    return is_published_key(object.descriptor.key) && evaluate_on_files([&] {
             return !file_system_.get_status(get_staged_directory(object)) &&
                    !file_system_.get_status(get_discarded_path(get_staged_directory(object))) &&
                    file_system_.get_status(get_marker_path(object)) &&
                    !file_system_.get_status(get_path(object.descriptor.key));
           });
  }

  // Syncs everything below the object's directory.
  void sync_object(const std::string& key) {
    const Path path = get_path(key);
    if (require_status(path).is_directory) {
      sync_tree(file_system_, path, TarPacker(file_system_, path).get_entries());
    } else {
      file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data();
    }
    for (Path child = path; child != get_object_directory(key); child = child.parent_path())
      file_system_.sync_directory(child.parent_path());
    ensure_directory(get_object_directory(key).parent_path());
  }

  // A parent that keeps refusing the rename, as a mount point does, must not stop the other streams of a
  // batch.
  bool try_rename_staging(const Path& staged_directory, const Path& directory) {
    for (int attempt = 0; attempt < kRenameAttemptCount; ++attempt) {
      try {
        if (!try_ensure_directory(directory.parent_path())) return false;
        check_directory_access(file_system_, directory.parent_path());  // Its sync must read it.
        // rename() replaces a directory only while it is empty.
        const RenameMode mode = is_empty_directory(directory) ? RenameMode::kReplace : RenameMode::kNoReplace;
        file_system_.rename_path(staged_directory, directory, mode);
        return true;
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kAlreadyExists)
          return false;
        if (error.get_code() != ErrorCode::kIo) throw;
      }
    }
    // If the whole store has failed, this throws, and the staged object is kept.
    file_system_.sync_directory(get_path(kStagingKey));
    const std::scoped_lock lock(mutex_);
    unwritable_directories_.insert(directory.parent_path());
    return false;
  }

  // Throws while an exposure in `directory` would fail, so that no object is staged in vain.
  void check_directory_is_writable(const Path& directory) {
    try {
      if (!file_system_.get_status(directory).value_or(FileStatus()).is_directory) return;
      check_directory_access(file_system_, directory);
      if (const std::scoped_lock lock(mutex_); !unwritable_directories_.contains(directory)) return;
      // The source does not exist, but rename() compares the mounts first.
      const std::string name = create_staging_name();
      file_system_.rename_path(get_staging_path(name), directory / name, RenameMode::kNoReplace);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) {
        throw Error(error.get_code(),
                    "directory {} must be writable, readable, and on the file system of {}: {}",
                    directory.string(), get_path(kStagingKey).string(), error.what());
      }
    }
    const std::scoped_lock lock(mutex_);
    unwritable_directories_.erase(directory);
  }

  // Syncs each directory once, unless a user deletes it.
  void ensure_directory(const Path& path) {
    const std::scoped_lock lock(mutex_);
    if (durable_directories_.contains(path) && file_system_.get_status(path)) return;
    durable_directories_.erase(path);
    create_directories_durably(file_system_, path);
    durable_directories_.insert(path);
  }

  // Returns false if a file or a dangling symbolic link occupies `path` or an ancestor.
  bool try_ensure_directory(const Path& path) {
    const bool exists = file_system_.get_status(path).has_value();
    if (exists || try_ensure_directory(path.parent_path())) ensure_directory(path);
    const bool is_directory = file_system_.get_status(path).value_or(FileStatus()).is_directory;
    const std::scoped_lock lock(mutex_);
    obstructed_directories_.erase(path);
    if (!is_directory) obstructed_directories_.insert(path);
    if (!is_directory) durable_directories_.erase(path);
    return is_directory;
  }

  bool was_obstructed(const Path& path) {
    const std::scoped_lock lock(mutex_);
    return obstructed_directories_.contains(path);
  }

  bool write_record(const std::string& key, ByteView bytes, RenameMode mode) {
    const Path path = get_path(key);
    const Path temporary_path = get_staging_path(create_staging_name());
    ensure_directory(temporary_path.parent_path());
    ensure_directory(path.parent_path());
    // The record may name staged objects. This one sync makes the entries of them all durable.
    file_system_.sync_directory(temporary_path.parent_path());
    bool is_written = true;
    try {
      const auto file =
          file_system_.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
      file->write_at(0, options_.mirrors_records ? ByteView(encode_mirrored_file(bytes)) : bytes);
      file->sync_data();
      file_system_.rename_path(temporary_path, path, mode);
    } catch (const Error& error) {
      file_system_.remove_path(temporary_path);
      if (error.get_code() != ErrorCode::kAlreadyExists) throw;
      is_written = false;
    }
    file_system_.sync_directory(
        path.parent_path());  // The writer of an existing record may have failed here.
    return is_written;
  }

  // Renames first, so that a concurrent expose_object() cannot expose a directory that is partly removed.
  // Returns whether this call removed it.
  bool remove_staging_directory(const std::string& staging_name) {
    const Path path = get_staging_path(staging_name);
    if (!file_system_.get_status(path)) return false;  // A rename would lock staging/.
    if (is_group_member(staging_name)) return remove_group_member(path);
    const Path discarded_path = get_staging_path(create_staging_name());
    if (!rename_if_present(path, discarded_path)) return false;
    // An exposure's rename() may have resolved `path` already. Only a rename of its own source excludes it.
    for (const std::string& name : list_names(discarded_path)) {
      const Path child = discarded_path / name;
      if (child.extension() != ".discarded" &&
          file_system_.get_status(child).value_or(FileStatus()).is_directory)
        rename_if_present(child, get_discarded_path(child));
    }
    file_system_.remove_path(discarded_path);
    return true;
  }

  bool remove_group_member(const Path& path) {
    if (!rename_if_present(path, get_discarded_path(path))) return false;
    for (const std::string& name : list_names(get_discarded_path(path)))
      file_system_.remove_path(get_discarded_path(path) / name);
    return true;
  }

  // Empty unless `path` is a directory.
  std::vector<std::string> list_names(const Path& path) {
    try {
      if (require_status(path).is_directory) return file_system_.list_directory(path);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
    return {};
  }

  void remove_atomically(const Path& path) {
    const Path discarded_path = get_staging_path(create_staging_name());
    if (rename_if_present(path, discarded_path)) file_system_.remove_path(discarded_path);
  }

  // Returns false if `from` does not exist.
  bool rename_if_present(const Path& from, const Path& to) {
    try {
      file_system_.rename_path(from, to, RenameMode::kNoReplace);
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound) throw;
      return false;
    }
  }

  // A directory's object may be its tar archive, as in a copy from S3. The descriptor of a retained base does
  // not say whether it is a directory.
  bool is_unpacked(const Path& path, const ObjectDescriptor& descriptor) {
    return require_status(path).is_directory &&
           (descriptor.is_directory || descriptor.key.starts_with("bases/"));
  }

  void read_path(const Path& path, const ObjectDescriptor& descriptor, const ByteSink& sink) {
    if (!is_unpacked(path, descriptor))
      return BulkReader(file_system_, path, CacheMode::kDirect).read_to_end(sink);
    if (const auto reader = layouts_.open_reader(descriptor, path))
      return reader->write_range({0, UINT64_MAX}, sink);
    TarPacker(file_system_, path, CacheMode::kDirect).write_archive(sink);
  }

  // It changes when a file at or below `path` is written, replaced, added or removed.
  Bytes compute_fingerprint(const Path& path) {
    const FileStatus status = require_status(path);
    if (status.is_directory)
      return compute_tree_fingerprint(file_system_, path, TarPacker(file_system_, path).get_entries());
    return encode_value(
        std::vector{status.size_bytes, read_version_stamp(file_system_, path, status.modification_stamp)});
  }

  // Returns false if files that `predicate` reads have a bad sector, or if they vanish or change, as when
  // another gateway renames them.
  static bool evaluate_on_files(const std::function<bool()>& predicate) {
    try {
      return predicate();
    } catch (const UnreadableDataError&) {
      return false;
    } catch (const Error& error) {
      if (!is_concurrent_change(error)) throw;
      return false;
    }
  }

  bool has_content(const Path& path, const ObjectDescriptor& descriptor) {
    return evaluate_on_files([&] {
      Sha256Hasher hasher;
      read_path(path, descriptor, [&](ByteView chunk) {
        if (!file_system_.get_status(path))
          throw Error(ErrorCode::kNotFound, "{} was renamed", path.string());
        hasher.append_bytes(chunk);
      });
      return hasher.get_digest() == descriptor.sha256;
    });
  }

  bool has_fingerprint(const Path& path, const StagedObject& object) {
    return evaluate_on_files([&] { return compute_fingerprint(path) == object.receipt; });
  }

  // A staged file may be a hard link into a data directory, so it can change after its verification.
  bool is_staging_intact(const StagedObject& object, StagingOrigin origin) {
    const Path path = get_staged_path(object);
    if (origin == StagingOrigin::kThisProcess) return has_fingerprint(path, object);
    // The receipt is no evidence here: modification stamps need not survive a power loss.
    return evaluate_on_files([&] {
      const Bytes fingerprint = compute_fingerprint(path);
      return has_content(path, object.descriptor) && compute_fingerprint(path) == fingerprint;
    });
  }

  bool is_empty_directory(const Path& path) {
    const std::optional<FileStatus> status = file_system_.get_status(path);
    return status && status->is_directory && file_system_.list_directory(path).empty();
  }

  void check_key_is_usable(const ObjectDescriptor& descriptor) override {
    const Path path = get_path(descriptor.key);
    const Path directory = get_object_directory(descriptor.key);
    Path ancestor = directory.parent_path();
    while (ancestor != options_.root && ancestor.has_relative_path() && !file_system_.get_status(ancestor))
      ancestor = ancestor.parent_path();
    check_directory_is_writable(ancestor);
    if (const Path parent = directory.parent_path();
        was_obstructed(parent) && !try_ensure_directory(parent)) {
      throw Error(ErrorCode::kAlreadyExists,
                  "a file or a dangling symbolic link occupies the path of directory {}", parent.string());
    }
    if (!file_system_.get_status(directory) || is_empty_directory(directory) || has_content(path, descriptor))
      return;
    throw Error(ErrorCode::kAlreadyExists, "{} exists with other content", directory.string());
  }

  DirectoryStoreOptions options_;
  FileSystem& file_system_;
  TarLayoutStore layouts_{file_system_, options_.root};
  SymbolicLinkReplacer links_{file_system_, options_.root,
                              [this] { return get_staging_path(create_staging_name()); }};
  std::mutex mutex_;
  std::set<Path> unwritable_directories_;
  std::set<Path> durable_directories_;
  std::set<Path> obstructed_directories_;
};

class DirectoryStore::Writer final : public ObjectWriter {
 public:
  Writer(DirectoryStore& store, StagedObject object)
      : store_(store),
        file_system_(store.file_system_),
        object_(std::move(object)),
        staged_path_(store.create_staging_directory(object_)),
        file_path_(object_.descriptor.is_directory ? store.get_staged_tar_path(object_.staging_name)
                                                   : staged_path_) {}

  bool link_file(FileSystem& file_system, const Path& path) override {
    if (&file_system != &file_system_ || !file_system_.create_hard_link(path, file_path_)) return false;
    file_fingerprint_ = store_.compute_fingerprint(file_path_);
    is_linked_ = true;
    return true;
  }

  void write_part(std::size_t /*part_index*/, std::uint64_t offset, ByteView bytes) override {
    file_.write_at(offset, bytes);
  }

  void set_final_size(std::uint64_t size_bytes) override { file_.set_final_size(size_bytes); }
  void add_tar_members(const IntervalSet& members) override { file_.add_members(members); }
  std::uint64_t measure_free_bytes() override {
    return file_system_.get_available_bytes(staged_path_.parent_path());
  }

  Bytes save_state() override {
    Bytes state = file_.save_state();
    file_system_.sync_directory(store_.get_staging_path(object_.staging_name));
    file_system_.sync_directory(store_.get_path(kStagingKey));
    return state;
  }

  bool resume_staging(const std::string& staging_name, ByteView state) override {
    const Path path = object_.descriptor.is_directory
                          ? store_.get_staged_tar_path(staging_name)
                          : store_.get_staged_path({object_.descriptor, staging_name});
    bool has_files = false;
    for (const auto& [from, to] : {std::pair(path, file_path_),
                                   std::pair(get_member_directory(path), get_member_directory(file_path_))}) {
      if (!file_system_.get_status(from)) continue;
      file_system_.rename_path(from, to, RenameMode::kNoReplace);
      has_files = true;
    }
    if (has_files) resumption_jobs_ = file_.restore_state(state);
    store_.discard_staging(staging_name);
    return has_files;
  }

  std::vector<BlockingJob> take_resumption_jobs() override { return std::exchange(resumption_jobs_, {}); }

  // A modification stamp cannot show a change right after the last write, so the remaining read-backs follow
  // the fingerprint. A linked file has no writes: its owner reads it after link_file().
  std::vector<BlockingJob> begin_unpacking() override {
    if (!object_.descriptor.is_directory && !file_.has_several_writes()) return {};
    sync_file();
    if (!object_.descriptor.is_directory) return create_read_back_jobs();
    std::vector<BlockingJob> jobs;
    try {
      jobs = file_.begin_unpacking(staged_path_);
    } catch (const Error&) {
      // Corruption is retried, whereas an invalid archive fails the transfer.
      is_linked_ ? check_file_fingerprint() : store_.run_jobs(create_read_back_jobs());
      throw;
    }
    if (is_linked_) return jobs;
    file_fingerprint_ = store_.compute_fingerprint(file_path_);  // Unpacking may have filled its holes.
    std::ranges::move(create_read_back_jobs(), std::back_inserter(jobs));
    return jobs;
  }

  void defer_syncs(DeferredSyncs& syncs) override {
    OBT_CHECK(!object_.descriptor.is_directory);
    if (!is_linked_) {
      if (!file_system_.get_status(file_path_)) return;  // An empty file has no part.
      file_fingerprint_ = store_.compute_fingerprint(file_path_);
    }
    syncs.files.push_back(file_path_);
    for (const Path& directory : finish_staging_directory()) add_directory(syncs, directory);
    has_deferred_syncs_ = true;
  }

  StagedObject finish_object() override {
    try {
      if (!object_.descriptor.is_directory && !has_deferred_syncs_) sync_file();
      if (!is_linked_ && !has_read_back_jobs_) store_.run_jobs(create_read_back_jobs());
      object_.receipt = object_.descriptor.is_directory ? finish_directory() : file_fingerprint_;
      check_file_fingerprint();
    } catch (const Error& error) {
      if (!is_concurrent_change(error)) throw;
      throw Error(ErrorCode::kUnavailable, "{} was modified during its verification: {}",
                  staged_path_.string(), error.what());
    }
    if (object_.descriptor.is_directory) {
      file_system_.remove_path(file_path_);
      file_system_.remove_path(get_member_directory(file_path_));
    }
    if (!has_deferred_syncs_) file_system_.sync_paths({}, finish_staging_directory());
    return object_;
  }

 private:
  // Returns the directories to sync.
  std::vector<Path> finish_staging_directory() {
    if (!is_published_key(object_.descriptor.key)) return {staged_path_.parent_path()};
    file_system_.open_file(store_.get_marker_path(object_), OpenMode::kCreateIfMissing, CacheMode::kBuffered);
    return {staged_path_.parent_path(), store_.get_marker_directory(object_)};
  }

  std::vector<BlockingJob> create_read_back_jobs() {
    has_read_back_jobs_ = true;
    OBT_CHECK(resumption_jobs_.empty());
    return file_.create_read_back_jobs();
  }

  void sync_file() {
    if (file_fingerprint_.empty()) {
      BulkWriter(file_system_, file_path_).sync_data();
      file_fingerprint_ = store_.compute_fingerprint(file_path_);
      file_.check_size();
    } else {
      // Without a journal, a file system writes the new link count only with the file's own metadata.
      file_system_.open_file(file_path_, OpenMode::kRead, CacheMode::kBuffered)->sync_data();
    }
  }

  void check_file_fingerprint() {
    if (store_.compute_fingerprint(file_path_) != file_fingerprint_) {
      throw Error(ErrorCode::kUnavailable, "{} was modified during its verification", file_path_.string());
    }
  }

  // Returns the fingerprint from before the read-back.
  Bytes finish_directory() {
    const TarPacker packer(file_system_, staged_path_);
    Bytes fingerprint = compute_tree_fingerprint(file_system_, staged_path_, packer.get_entries());
    file_.check_tree(staged_path_, packer.get_entries());
    const auto tar_file = file_system_.open_file(file_path_, OpenMode::kRead, CacheMode::kBuffered);
    if (!packer.has_equal_framing(*tar_file)) {
      const Path temporary_directory = get_member_directory(file_path_);
      file_system_.create_directory(temporary_directory);
      store_.layouts_.save_layout(object_, file_.get_members(), *tar_file, temporary_directory / "layout");
      if (store_.options_.collects_tar_layouts) store_.layouts_.collect_layouts();
    }
    return fingerprint;
  }

  DirectoryStore& store_;
  FileSystem& file_system_;
  StagedObject object_;
  Path staged_path_;
  Path file_path_;  // Receives the object's bytes.
  StagedFile file_{file_system_, file_path_, object_.descriptor.is_directory};
  std::vector<BlockingJob> resumption_jobs_;
  Bytes file_fingerprint_;
  bool is_linked_ = false;
  bool has_deferred_syncs_ = false;
  bool has_read_back_jobs_ = false;
};

std::unique_ptr<ObjectWriter> DirectoryStore::begin_object(const std::string& staging_name,
                                                           const ObjectDescriptor& descriptor) {
  check_key_is_usable(descriptor);
  return std::make_unique<Writer>(*this, StagedObject{descriptor, staging_name});
}

}  // namespace

std::unique_ptr<ObjectStore> create_directory_store(const DirectoryStoreOptions& options,
                                                    FileSystem& file_system, RandomSource& random) {
  return std::make_unique<DirectoryStore>(options, file_system, random);
}

}  // namespace obt
