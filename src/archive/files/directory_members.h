// Finds the members of a published directory from the headers of its tar archive, which is all that S3 has.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/content/member_checksums.h"
#include "format/content/tar_unpacker.h"
#include "format/manifest/manifest.h"

namespace obt {

// These block and throw Error. They verify no bytes.
TarMembers list_directory_members(ObjectStore& store, const ObjectDescriptor& descriptor,
                                  const Content& content);
std::optional<TarMember> find_directory_member(ObjectStore& store, const ObjectDescriptor& descriptor,
                                               const Content& content, const std::string& name);

}  // namespace obt
