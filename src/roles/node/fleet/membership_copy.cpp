#include "roles/node/fleet/membership_copy.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "base/core/file_operations.h"

namespace obt {
namespace {

// Returns nullopt for a damaged file.
template <typename Content>
std::optional<Content> read_content(FileSystem& file_system, const Path& path, const auto& decode_content) {
  try {
    return file_system.get_status(path) ? decode_content(read_whole_file(file_system, path)) : Content();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    spdlog::warn("{} is damaged: {}", path.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace

void MembershipCopy::synchronize_files(const std::optional<MembershipState>& new_state,
                                       const SharedFleetDocument& new_document) {
  error.reset();
  try {
    if (const Path path = directory / "fleet_state"; !state) {
      const std::optional<MembershipState> content = read_content<MembershipState>(
          *file_system, path, [&](ByteView bytes) { return decode_record<MembershipState>(path, bytes); });
      is_state_damaged = !content;
      state = content.value_or(MembershipState());
    } else if (new_state && new_state != state) {
      // It may still hold the only copy of a secret.
      if (is_state_damaged && file_system->get_status(path))
        file_system->rename_path(path, directory / "fleet_state.damaged", RenameMode::kReplace);
      is_state_damaged = false;
      replace_file_durably(*file_system, path, encode_record(*new_state));
      state = new_state;
    }
  } catch (const Error& state_error) {
    error = state_error;
  }
  try {
    if (const Path path = directory / "fleet_document"; !document) {
      document = std::make_shared<FleetDocument>(
          read_content<FleetDocument>(*file_system, path, decode_fleet_document).value_or(FleetDocument()));
    } else if (new_document && !is_same_document(*new_document, *document)) {
      replace_file_durably(*file_system, path, encode_fleet_document(*new_document));
      document = new_document;
    }
  } catch (const Error& document_error) {
    error = document_error;
  }
}

}  // namespace obt
