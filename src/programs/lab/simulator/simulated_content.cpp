#include "programs/lab/simulator/simulated_content.h"

#include "base/core/file_operations.h"
#include "format/content/tar_packer.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

// Splits the bytes of `content` among the files of a small tree.
Bytes pack_directory(const RowContent& content) {
  SimulatedFileSystem disk;
  create_directories_durably(disk, "/root/nested/empty");
  constexpr std::array kPaths{"/root/first.bin", "/root/nested/second.bin"};
  for (const char* path : kPaths) {
    Bytes bytes(content.size_bytes / kPaths.size());
    content.source(bytes);
    disk.open_file(path, OpenMode::kCreateExclusive, CacheMode::kBuffered)->write_at(0, bytes);
  }
  Bytes archive;
  TarPacker(disk, "/root").write_archive([&](ByteView bytes) {
    archive.insert(archive.end(), bytes.begin(), bytes.end());
  });
  return archive;
}

}  // namespace

RowContent open_row_content(const SimulationCase& simulation_case, std::size_t row_index) {
  RowContent content{false, simulation_case.scenario.transfers[row_index].size_bytes,
                     ContentGenerator(simulation_case.scenario, row_index).create_source()};
  if (std::ranges::count(simulation_case.directory_rows, row_index, &DirectoryRow::row_index) == 0)
    return content;
  const Bytes archive = pack_directory(content);
  return {true, archive.size(), [archive, offset = std::size_t{0}](MutableByteView buffer) mutable {
            const std::size_t size = std::min(buffer.size(), archive.size() - offset);
            std::copy_n(archive.data() + std::exchange(offset, offset + size), size, buffer.data());
            return size;
          }};
}

Sha256Digest hash_source(const ByteSource& source) {
  Sha256Hasher hasher;
  Bytes block(64 * kKibibyte);
  while (const std::size_t size = source(block)) hasher.append_bytes(ByteView(block).first(size));
  return hasher.get_digest();
}

std::optional<Sha256Digest> hash_path(SimulatedFileSystem& disk, const Path& path) {
  const std::optional<FileStatus> status = disk.get_status(path);
  if (status && status->is_directory)
    return compute_streamed_sha256(std::bind_front(&TarPacker::write_archive, TarPacker(disk, path)));
  std::optional<Sha256Digest> digest;
  disk.visit_files(path, [&](const Path&, const SparseBytes& bytes) {
    digest = hash_source([&bytes, offset = std::uint64_t{0}](MutableByteView block) mutable {
      const std::size_t size = bytes.read_at(offset, block);
      offset += size;
      return size;
    });
  });
  return digest;
}

}  // namespace obt
