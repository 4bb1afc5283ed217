#include "migration/legacy_watch_state.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "base/config/text_file.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/posix_file_system.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

using FileTime = std::filesystem::file_time_type;

// A line "pushed", "late" or "copy" of version 3 or 4.
struct LegacySaveRecord {
  std::string name;
  FileTime write_time;   // Of the last file that the push had.
  std::string identity;  // A digest of the inode and its birth time.
  std::string run;
  bool was_latest = false;
};

// Later versions keep the lines of earlier ones.
struct LegacyWatchLines {
  std::vector<LegacySaveRecord> records;
  std::set<std::string> keys;                   // Versions 1 and 2: pushed or skipped.
  std::map<std::string, FileTime> write_times;  // Version 2: of pushed directories, by name.
  std::set<std::string> skipped_names;          // Version 2: those that have a key, but were not pushed.
};

// Reverses escape_text().
std::string read_escaped_name(std::istream& fields) {
  std::string name;
  if (!std::getline(fields.ignore(), name)) throw Error(ErrorCode::kMalformedData, "the line is incomplete");
  for (std::size_t index = 0; (index = name.find("\\x", index)) != name.npos; ++index) {
    if (const std::string digits = name.substr(index + 2, 2);
        digits.size() == 2 && digits.find_first_not_of("0123456789abcdef") == digits.npos)
      name.replace(index, 4, as_text(parse_hex(digits)));
  }
  return name;
}

FileTime read_file_time(std::istream& fields) {
  FileTime::rep count = 0;
  fields >> count;
  return FileTime(FileTime::duration(count));
}

LegacyWatchLines read_legacy_lines(const Path& path) {
  LegacyWatchLines lines;
  bool has_size_field = false;
  read_text_lines(path, [&](std::string_view line, std::size_t /*line_number*/) {
    std::istringstream fields{std::string(line)};
    const auto skip_fields = [&](int count) {
      for (std::string field; count > 0; --count) fields >> field;
    };
    std::string kind;
    fields >> kind;
    if (kind == "obt-watch-state") {
      has_size_field = line.ends_with('4');
    } else if (kind == "pushed" || kind == "late" || kind == "copy") {
      LegacySaveRecord& record = lines.records.emplace_back();
      record.was_latest = kind == "pushed";
      fields >> record.identity;
      skip_fields(1);
      fields >> record.run;
      skip_fields(3);
      // Only the first time covers a hidden marker, such as DCP's .metadata.
      record.write_time = std::max({read_file_time(fields), read_file_time(fields), read_file_time(fields)});
      skip_fields(has_size_field ? 6 : 5);
      record.name = read_escaped_name(fields);
    } else if (kind == "written") {
      const FileTime time = read_file_time(fields);
      lines.write_times[read_escaped_name(fields)] = time;
    } else if (kind == "skipped") {
      const std::string text = read_escaped_name(fields);
      for (const char* cause : {": files were deleted", ": it has only"})
        if (const std::size_t end = text.find(cause); end != text.npos)
          lines.skipped_names.insert(text.substr(0, end));
    } else if (kind.starts_with("watch-")) {
      lines.keys.insert(kind);
    }
  });
  return lines;
}

struct statx read_birth_status(const Path& path) {
  struct statx status {};
  check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status),
                    "examine " + path.string());
  return status;
}

std::string compute_legacy_identity(const LegacyWatchCheckpoint& checkpoint) {
  const struct statx status = read_birth_status(checkpoint.path);
  const FileTime birth_time =
      FileTime::clock::from_sys(WallTime(status.stx_btime.tv_sec * 1s + Duration(status.stx_btime.tv_nsec)));
  const std::string text = (status.stx_mask & STATX_BTIME) == 0
                               ? checkpoint.name
                               : fmt::format("{}/{}", status.stx_ino, birth_time.time_since_epoch().count());
  return format_hex(compute_sha256(as_bytes(text))).substr(0, 32);
}

// A key has the checkpoint's name or inode, and the mtime of its marker or of its last file.
bool has_legacy_key(const std::set<std::string>& keys, const std::string& stream,
                    const LegacyWatchCheckpoint& checkpoint) {
  if (keys.empty()) return false;
  const struct statx status = read_birth_status(checkpoint.path);
  const std::string inode =
      fmt::format("{}/{}/{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  const auto has_time_of_key = [&](const Path& file) {
    return std::ranges::any_of(std::array{checkpoint.name, inode}, [&](const std::string& identity) {
      const std::string text =
          fmt::format("{}/{}/{}", stream, identity, last_write_time(file).time_since_epoch().count());
      return keys.contains("watch-" + format_hex(compute_sha256(as_bytes(text))));
    });
  };
  if (!is_directory(checkpoint.path)) return has_time_of_key(checkpoint.path);
  return std::any_of(std::filesystem::recursive_directory_iterator(
                         checkpoint.path, std::filesystem::directory_options::follow_directory_symlink),
                     {}, has_time_of_key);
}

std::string compute_checkpoint_sha256(const Path& path) {
  PosixFileSystem file_system;
  Sha256Hasher hasher;
  const auto hash_bytes = [&](ByteView bytes) { hasher.append_bytes(bytes); };
  if (is_directory(path)) {
    TarPacker(file_system, path).write_archive(hash_bytes);
  } else {
    read_file_range(file_system, path, {0, file_size(path)}, hash_bytes);
  }
  return format_hex(hasher.get_digest());
}

LegacyWatchPush describe_push(const LegacyWatchCheckpoint& checkpoint, FileTime write_time) {
  LegacyWatchPush push{checkpoint.name, checkpoint.files};
  const Path root = is_directory(checkpoint.path) ? checkpoint.path : checkpoint.path.parent_path();
  std::erase_if(push.files,
                [&](const auto& file) { return last_write_time(root / file.first) > write_time; });
  return push;
}

}  // namespace

bool is_legacy_watch_state(const Path& path) {
  std::string kind;
  int version = 0;
  std::ifstream(path) >> kind >> version;
  return kind == "obt-watch-state" && version >= 1 && version <= 4;
}

std::vector<LegacyWatchPush> read_legacy_watch_state(const LegacyWatchInput& input) {
  LegacyWatchLines lines = read_legacy_lines(input.state_path);
  std::ranges::stable_sort(lines.records, {}, &LegacySaveRecord::was_latest);
  std::vector<LegacyWatchPush> pushes;
  const auto add_push = [&](LegacyWatchPush push) {
    std::erase_if(pushes, [&](const LegacyWatchPush& earlier) { return earlier.name == push.name; });
    pushes.push_back(std::move(push));
  };
  std::multimap<std::string, const LegacyWatchCheckpoint*> checkpoints;  // By identity, and by name.
  for (const LegacyWatchCheckpoint& checkpoint : input.checkpoints) {
    checkpoints.insert({{compute_legacy_identity(checkpoint), &checkpoint}, {checkpoint.name, &checkpoint}});
    if (has_legacy_key(lines.keys, input.stream, checkpoint) &&
        !lines.skipped_names.contains(checkpoint.name)) {
      add_push({checkpoint.name, checkpoint.files});
    } else if (lines.write_times.contains(checkpoint.name)) {
      add_push(describe_push(checkpoint, lines.write_times.at(checkpoint.name)));
    }
  }
  // A name without a number, such as final-model, must not displace its run's last step.
  std::map<std::string, const LegacySaveRecord*> last_records;  // By run.
  for (const LegacySaveRecord& record : lines.records) {
    if (record.was_latest && record.name.find_first_of("0123456789") != std::string::npos)
      last_records[record.run] = &record;
  }
  for (const LegacySaveRecord& record : lines.records) {
    for (const std::string& key : {record.identity, record.name}) {
      for (auto [entry, end] = checkpoints.equal_range(key); entry != end; ++entry)
        add_push(describe_push(*entry->second, record.write_time));
    }
    if (last_records[record.run] == &record && !checkpoints.contains(record.name)) add_push({record.name});
  }
  // The earlier release may have ended between a push and its record.
  for (const LegacyWatchCheckpoint& checkpoint : input.checkpoints) {
    if (std::ranges::count(pushes, checkpoint.name, &LegacyWatchPush::name) > 0) continue;
    if (const std::string sha256 = input.find_pushed_sha256(checkpoint.name);
        !sha256.empty() && sha256 == compute_checkpoint_sha256(checkpoint.path))
      add_push({checkpoint.name, checkpoint.files});
  }
  return pushes;
}

}  // namespace obt
