// Writes UDP datagrams to a pcap file, as raw IPv4 packets.
#pragma once

#include <fstream>
#include <mutex>

#include "base/core/file_system.h"
#include "programs/lab/emulator/udp_port.h"

namespace obt {

class PacketCapture {
 public:
  explicit PacketCapture(const Path& path);  // Throws kIo.

  // Thread-safe.
  void record_datagram(const SocketAddress& source, const SocketAddress& destination, ByteView payload);

 private:
  void write_object(const auto& value) { file_.write(reinterpret_cast<const char*>(&value), sizeof value); }

  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace obt
