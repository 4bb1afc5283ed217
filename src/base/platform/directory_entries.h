// Listing and recursive removal through directory descriptors, which a concurrent rename cannot redirect.
#pragma once

#include <string>
#include <vector>

namespace obt {

// Both return 0 or an errno. `name` is relative to the descriptor `parent`.
// Appends the unsorted names. open_flags may be O_NOFOLLOW.
int read_entry_names(int parent, const char* name, int open_flags, std::vector<std::string>& names);
// Removes a link and not its target. After an error it removes the other entries, and returns the first one.
int remove_entry_tree(int parent, const char* name);

}  // namespace obt
