// Fetches a visible file or a shard, and checks it against its SHA-256.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

// `destination` appears only complete and verified. A directory is unpacked, and is never replaced.
void download_to_path(ApiClient& client, const Json& transfer, const Path& destination,
                      RenameMode rename_mode);
// Renames a verified download. Throws kAlreadyExists if rename_mode or the type of `destination` forbids it.
void move_download(const Path& staged_path, const Path& destination, RenameMode rename_mode);
// Removes what an interrupted download_to_path() has left beside `destination`, unless it is still running.
void discard_partial_download(const Path& destination);
std::string compute_directory_sha256(const Path& directory);  // Of the archive that `obt put` would send.
// Downloads a directory to compare it. The hash of another program's tar archive depends on more than its
// files.
bool equals_download(ApiClient& client, const Json& transfer, const Path& directory);
// Throws kAlreadyExists unless download_to_path() may write `destination`.
void check_destination(const Path& destination, const Json& file, bool should_replace);
// `obt get` for one file. `target` is its new path, a directory that receives it as `name`, or "-". Standard
// output gets a directory as its tar archive, and no byte before it is verified.
ExitStatus fetch_file(ClientSession& session, Json file, const std::string& name, const Path& target,
                      bool should_replace);
inline std::string format_members_path(const std::string& id) { return "/v1/transfers/" + id + "/members"; }
// `obt get --member`, with a `target` as above.
ExitStatus fetch_member(ClientSession& session, Json directory, const Path& name, const Path& target,
                        bool should_replace);

}  // namespace obt
