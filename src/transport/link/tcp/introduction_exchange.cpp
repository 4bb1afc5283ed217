#include "transport/link/tcp/introduction_exchange.h"

#include <boost/endian/conversion.hpp>
#include <ranges>

namespace obt {
namespace {

constexpr Duration kConnectionLifetime = 3s;
constexpr std::size_t kMaximumConnectionCount = 128;
constexpr std::size_t kMaximumBufferBytes = 16 * kKibibyte;
constexpr std::size_t kSizeBytes = sizeof(std::uint16_t);

}  // namespace

IntroductionExchange::Connection& IntroductionExchange::add_connection(NodeId peer,
                                                                       std::unique_ptr<StreamSocket> socket) {
  if (connections_.size() == kMaximumConnectionCount) connections_.pop_front();
  socket->set_ready_handler([this] { timer_.arm_after(0s); });
  timer_.arm_after(0s);
  return connections_.emplace_back(
      Connection{peer, std::move(socket), environment_.loop.get_time() + kConnectionLifetime});
}

// It uses every connection with the peer, because only one that the peer has opened passes a NAT.
void IntroductionExchange::send_introduction(NodeId peer, ByteView datagram) {
  const auto has_peer = [&](const Connection& connection) { return connection.peer == peer; };
  if (std::ranges::none_of(connections_, has_peer)) {
    try {
      Bytes& output = add_connection(peer, environment_.streams->connect_anonymously(peer)).output;
      output.resize(sizeof(NodeId));
      boost::endian::store_big_u32(output.data(), environment_.self);
    } catch (const Error&) {
      return;  // The link reports why it cannot connect.
    }
  }
  for (Connection& connection : connections_ | std::views::filter(has_peer)) {
    Bytes& output = connection.output;
    if (output.size() + kSizeBytes + datagram.size() > kMaximumBufferBytes) continue;
    output.resize(output.size() + kSizeBytes);
    boost::endian::store_big_u16(&output[output.size() - kSizeBytes], datagram.size());
    output.insert(output.end(), datagram.begin(), datagram.end());
  }
  timer_.arm_after(0s);
}

void IntroductionExchange::poll_connections() {
  std::erase_if(connections_, [this](Connection& connection) {
    try {
      exchange_bytes(connection);
      return environment_.loop.get_time() >= connection.expiry;
    } catch (const Error&) {
      return true;
    }
  });
  if (!connections_.empty()) timer_.arm_at(connections_.front().expiry);
}

void IntroductionExchange::exchange_bytes(Connection& connection) {
  Bytes& output = connection.output;
  if (!output.empty()) output.erase(output.begin(), output.begin() + connection.socket->write_bytes(output));
  Bytes& input = connection.input;
  std::array<std::uint8_t, kMaximumBufferBytes> buffer;
  const std::size_t count = connection.socket->read_bytes(buffer);
  if (count == buffer.size()) throw Error(ErrorCode::kMalformedData, "the peer sends too many introductions");
  if (count > 0) timer_.arm_after(0s);
  input.insert(input.end(), buffer.begin(), buffer.begin() + count);
  ByteView rest = input;
  if (connection.peer == kNoNode) {
    if (rest.size() < sizeof(NodeId)) return;
    connection.peer = boost::endian::load_big_u32(rest.data());
    if (connection.peer == kNoNode) throw Error(ErrorCode::kMalformedData, "the peer claims id 0");
    rest = rest.subspan(sizeof(NodeId));
  }
  while (rest.size() >= kSizeBytes) {
    const std::size_t size_bytes = boost::endian::load_big_u16(rest.data());
    if (rest.size() < kSizeBytes + size_bytes) break;
    client_.handle_introduction(rest.subspan(kSizeBytes, size_bytes));
    rest = rest.subspan(kSizeBytes + size_bytes);
  }
  input.erase(input.begin(), input.end() - rest.size());
}

}  // namespace obt
