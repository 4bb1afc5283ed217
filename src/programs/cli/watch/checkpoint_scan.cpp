#include "programs/cli/watch/checkpoint_scan.h"

#include <fmt/core.h>

#include <boost/iterator/indirect_iterator.hpp>
#include <cstring>
#include <deque>
#include <set>
#include <utility>

#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

struct Entry {
  Path path;
  std::string name_prefix;

  std::string get_name() const { return name_prefix + path.filename().string(); }
};

// Inode numbers are reused, so one identifies a checkpoint only together with its birth time.
std::string compute_identity(const std::string& name, const FileMetadata& metadata) {
  return compute_digest(metadata.birth_time ? fmt::format("{}/{}", metadata.inode,
                                                          metadata.birth_time->time_since_epoch().count())
                                            : name);
}

Checkpoint describe_checkpoint(const std::string& name, const std::string& name_prefix,
                               Inspection inspection) {
  const FileMetadata metadata = read_metadata(inspection.tree.root);
  return {name,
          compute_identity(name, metadata),
          inspection.tree.compute_version(),
          compute_digest(name_prefix),
          metadata,
          std::move(inspection)};
}

bool is_saved_earlier(const Checkpoint& left, const Checkpoint& right) {
  const auto order = left.inspection.save_time <=> right.inspection.save_time;
  return order == 0 ? strverscmp(left.name.c_str(), right.name.c_str()) < 0 : order < 0;
}

void order_by_set_marker_times(std::vector<Checkpoint>& checkpoints) {
  std::map<std::string, std::vector<Checkpoint*>> series;
  for (Checkpoint& checkpoint : checkpoints) {
    if (checkpoint.inspection.is_marker_oldest)
      series[checkpoint.run + mask_numbers(checkpoint.name)].push_back(&checkpoint);
  }
  for (const auto& [key, members] : series) {
    std::sort(boost::make_indirect_iterator(members.begin()), boost::make_indirect_iterator(members.end()),
              [](const Checkpoint& left, const Checkpoint& right) {
                const auto order = left.inspection.marker_write_time <=> right.inspection.marker_write_time;
                return order == 0 ? strverscmp(left.name.c_str(), right.name.c_str()) < 0 : order < 0;
              });
  }
}

// An edit of a framework's marker does not make a checkpoint newer than a later step that was saved after it.
// Returns whether it has changed a save time, which can reveal another edit.
bool correct_edited_marker_times(std::vector<Checkpoint>& checkpoints) {
  bool has_changed = false;
  std::map<std::string, const Checkpoint*> last_by_series;
  for (Checkpoint& checkpoint : checkpoints) {
    Inspection& inspection = checkpoint.inspection;
    if (!inspection.marker_write_time || inspection.is_user_marker || !inspection.member_names.empty() ||
        !inspection.undeclared_reason.empty())
      continue;
    const Checkpoint*& last = last_by_series[checkpoint.run + mask_numbers(checkpoint.name)];
    const FileTime write_time = checkpoint.get_write_time();
    if (last != nullptr && strverscmp(checkpoint.name.c_str(), last->name.c_str()) < 0 &&
        write_time != FileTime::min() && write_time < inspection.save_time &&
        !last->inspection.tree.find_state_file(
            [&](const Path&, const FileMetadata& file) { return file.write_time <= write_time; })) {
      inspection.save_time = write_time;
      has_changed = true;
    } else {
      last = &checkpoint;
    }
  }
  return has_changed;
}

// Of a checkpoint and its copy, such as `best`, the first gives the name in the archive.
void move_originals_first(std::vector<Checkpoint>& checkpoints) {
  for (auto first = checkpoints.begin(); first != checkpoints.end(); ++first) {
    for (auto other = first + 1;
         other != checkpoints.end() && other->inspection.save_time == first->inspection.save_time; ++other) {
      if (other->version == first->version && other->metadata.birth_time < first->metadata.birth_time &&
          mask_numbers(other->name) != mask_numbers(first->name))
        std::iter_swap(first, other);
    }
  }
}

// Whether the tensor file `entry`, which belongs to no checkpoint, may hold the weights of a finished save.
bool may_hold_saved_weights(const Entry& entry) {
  const Path& path = entry.path;
  const bool is_in_root = entry.name_prefix.empty();
  // DCP ends a save with .metadata, or without collectives with __RANK.metadata.
  if (path.extension() == ".distcp")
    return exists(path.parent_path() / "__0.metadata") ||
           (is_in_root && exists(path.parent_path() / ".metadata"));
  return is_model_weights_file(path) || matches_pattern(path, "*model_states.pt") ||
         (is_in_root &&
          matches_any_pattern(path, std::array{"*model*.pt", "*model*.pth", "*model*.safetensors"}));
}

class Scanner {
 public:
  explicit Scanner(const CheckpointScan& scan)
      : scan_(scan), root_(std::filesystem::canonical(scan.directory)) {}

  ScanResult scan_directory() {
    try {
      if (Inspection inspection = scan_.inspect_path(scan_.directory / ""); !inspection.member_names.empty())
        result_.checkpoints.push_back(describe_checkpoint("final-model", "", std::move(inspection)));
    } catch (const std::runtime_error& error) {
      result_.unreadable_paths.push_back({"final-model", error.what(), FileTime::max()});
    }
    append_children(scan_.directory, root_, "");
    // Links such as `latest` come last, so that a checkpoint has its own name.
    for (; !links_.empty(); links_.pop_front()) append_link(links_.front());
    do {
      std::ranges::sort(result_.checkpoints, is_saved_earlier);
    } while (correct_edited_marker_times(result_.checkpoints));
    order_by_set_marker_times(result_.checkpoints);
    move_originals_first(result_.checkpoints);
    return std::move(result_);
  }

 private:
  void append_children(const Path& directory, const Path& real_path, const std::string& name_prefix) {
    for (const auto& child : std::filesystem::directory_iterator(directory)) {
      const Entry entry{child.path(), name_prefix};
      if (std::error_code ignored_error; child.is_symlink(ignored_error)) {
        if (!has_temporary_name(entry.path)) links_.push_back(entry);
      } else {
        append_entry(entry, real_path / entry.path.filename());
      }
    }
  }

  void append_link(const Entry& link) {
    std::error_code error;
    const Path target = std::filesystem::canonical(link.path, error);
    if (error == std::errc::permission_denied) {
      result_.unreadable_paths.push_back({link.get_name(), error.message(), FileTime::min()});
    } else if (error) {
      result_.other_paths[link.get_name()] = "its link cannot be followed: " + error.message();
    } else if (!(root_ / "").native().starts_with((target / "").native())) {
      append_entry(link, target);
    }
  }

  void append_entry(const Entry& entry, const Path& real_path) {
    if (real_path.filename() == "lost+found") return;
    const bool is_temporary = has_temporary_name(real_path);
    try {
      if (visited_paths_.contains(real_path)) return;
      if (is_temporary && std::filesystem::is_directory(entry.path))
        result_.temporary_identities.push_back(compute_identity(entry.get_name(), read_metadata(entry.path)));
      Inspection inspection = scan_.inspect_path(entry.path);
      if (is_temporary) {
        if (inspection.is_checkpoint || has_nested_checkpoint(entry.path))
          result_.other_paths[entry.get_name()] = "its name is a temporary one";
        return;
      }
      const bool is_checkpoint = inspection.is_checkpoint;
      const bool may_have_checkpoints = !is_checkpoint || !inspection.member_names.empty();
      if (is_checkpoint) {
        result_.checkpoints.push_back(
            describe_checkpoint(entry.get_name(), entry.name_prefix, std::move(inspection)));
        visited_paths_.insert(real_path);
      }
      if (!may_have_checkpoints || !std::filesystem::is_directory(entry.path)) {
        if (!is_checkpoint && has_tensor_extension(entry.path)) note_unmatched_file(entry);
        return;
      }
      const std::size_t checkpoint_count = result_.checkpoints.size();
      if (scan_.is_recursive) {
        visited_paths_.insert(real_path);
        append_children(entry.path, real_path, entry.get_name() + "--");
      }
      if (!is_checkpoint && checkpoint_count == result_.checkpoints.size()) note_unmatched_directory(entry);
    } catch (const std::runtime_error& error) {
      if (!is_temporary) note_error(entry, error);
    }
  }

  bool has_nested_checkpoint(const Path& path) const {
    return scan_.is_recursive && std::filesystem::is_directory(path) &&
           std::any_of(std::filesystem::directory_iterator(path), {},
                       [this](const Path& child) { return scan_.inspect_path(child).is_checkpoint; });
  }

  // Whether `path` is at or below a child of a final model that is listed in `names`.
  bool is_listed_by_final_model(const Path& path, std::vector<std::string> Inspection::*names) const {
    return std::ranges::any_of(result_.checkpoints, [&](const Checkpoint& checkpoint) {
      return std::ranges::any_of(checkpoint.inspection.*names, [&](const std::string& name) {
        return (path / "").native().starts_with((checkpoint.get_path() / name / "").native());
      });
    });
  }

  // A download cache links to its weights.
  void note_unmatched_file(const Entry& entry) {
    if (is_listed_by_final_model(entry.path, &Inspection::member_names)) return;
    result_.unmatched_tensor_file = entry.path;
    if (std::filesystem::is_symlink(entry.path)) return;
    if (!may_hold_saved_weights(entry) &&
        !is_listed_by_final_model(entry.path, &Inspection::incomplete_names)) {
      // note_unmatched_directory() names only subdirectories.
      if (entry.name_prefix.empty() && !is_framework_file(entry.path) &&
          !std::exchange(has_named_root_file_, true))
        result_.other_paths[entry.get_name()] = "nothing declares it a finished checkpoint";
      return;
    }
    result_.has_unmatched_model = true;
    if (!model_name_prefixes_.insert(entry.name_prefix).second) return;
    result_.other_paths[entry.get_name()] =
        "it has a model's weights, but nothing declares it a finished checkpoint";
  }

  void note_unmatched_directory(const Entry& entry) {
    if (is_listed_by_final_model(entry.path, &Inspection::member_names)) return;
    for (const auto& child : std::filesystem::directory_iterator(entry.path)) {
      if (!has_tensor_extension(child)) continue;
      result_.unmatched_tensor_file = child;
      result_.other_paths[entry.get_name()] = fmt::format(
          "it has {}, but nothing declares it a finished checkpoint", child.path().filename().string());
      return;
    }
  }

  void note_error(const Entry& entry, const std::runtime_error& error) {
    std::error_code status_error;
    const FileTime time = std::filesystem::last_write_time(entry.path, status_error);
    // Otherwise the job removed or renamed it during the scan.
    if (status_error != std::errc::no_such_file_or_directory)
      result_.unreadable_paths.push_back({entry.get_name(), error.what(), time});
  }

  const CheckpointScan& scan_;
  Path root_;
  std::set<Path> visited_paths_;               // Canonical.
  std::set<std::string> model_name_prefixes_;  // Of the directories in which a file of weights is reported.
  bool has_named_root_file_ = false;           // A tensor file of the watched directory that is no model.
  std::deque<Entry> links_;
  ScanResult result_;
};

}  // namespace

ScanResult CheckpointScan::scan_directory() const { return Scanner(*this).scan_directory(); }

}  // namespace obt
