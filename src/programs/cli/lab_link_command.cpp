// `obt lab link`: the emulator alone, between any two UDP programs.
#include "base/config/text_values.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/text_format.h"
#include "programs/lab/emulator/emulator.h"
#include "programs/lab/runner/interrupt_monitor.h"

namespace obt {
namespace {

constexpr NodeId kOrbitalId = 1;
constexpr NodeId kStationId = 2;

struct LinkOptions {
  std::string downlink_listen;
  std::string downlink_target;
  std::string uplink_listen;
  std::string uplink_target;
  double downlink_mbps = 1200;
  double uplink_mbps = 20;
  double loss_percent = 0;
  double delay_ms = 0;
  double burst_packets = 1;
  double downlink_queue_ms = kDefaultLimiterDepth / 1ms;
  double uplink_queue_ms = kDefaultLimiterDepth / 1ms;
  bool is_policer = false;
  double bit_error_rate = 0;
  bool uses_ipv6 = false;
  std::uint32_t mtu = kDefaultMtu;
  std::uint64_t seed = 1;
  std::vector<std::string> windows;
  std::optional<std::string> duration;
  Path capture_path;
};

std::vector<ChannelWindow> create_windows(const LinkOptions& options, double mbps, double queue_ms) {
  ChannelWindow window{.rate = convert_mbps(mbps),
                       .loss_fraction = options.loss_percent / 100,
                       .delay = from_seconds(options.delay_ms / 1000),
                       .burst_packets = options.burst_packets,
                       .limiter = {from_seconds(queue_ms / 1000),
                                   options.is_policer ? LimiterKind::kPolicer : LimiterKind::kQueue},
                       .bit_error_rate = options.bit_error_rate};
  if (options.windows.empty()) return {window};
  std::vector<ChannelWindow> windows;
  for (const std::string& text : options.windows) {
    const std::size_t colon_index = text.find(':');
    window.start = parse_option("--window", text.substr(0, colon_index), parse_duration);
    window.end = parse_option("--window", text.substr(colon_index + 1), parse_duration);
    if (window.end <= window.start || (!windows.empty() && window.start < windows.back().end)) {
      throw UsageError(fmt::format("--window {}: expected START:END, after the previous window", text));
    }
    windows.push_back(window);
  }
  return windows;
}

EmulatorConfig create_config(const LinkOptions& options) {
  if (options.downlink_target.empty() && options.uplink_target.empty()) {
    throw UsageError("--downlink-target or --uplink-target is required");
  }

  EmulatorConfig config{.endpoints = {{kOrbitalId, options.uplink_listen, options.uplink_target},
                                      {kStationId, options.downlink_listen, options.downlink_target}},
                        .capture_path = options.capture_path,
                        .uses_ipv6 = options.uses_ipv6};
  const auto add_channel = [&](NodePair pair, double mbps, double queue_ms) {
    config.channels.try_emplace(pair, create_windows(options, mbps, queue_ms), options.mtu,
                                compute_split_mix(options.seed, pair.first),
                                options.uses_ipv6 ? kIpv6UdpHeaderBytes : kIpv4UdpHeaderBytes);
  };
  add_channel({kOrbitalId, kStationId}, options.downlink_mbps, options.downlink_queue_ms);
  add_channel({kStationId, kOrbitalId}, options.uplink_mbps, options.uplink_queue_ms);
  return config;
}

std::string format_statistics(const Json& statistics) {
  std::vector<TableRow> rows = {{"", "DOWNLINK", "UPLINK"}};
  for (const auto& [name, value] : statistics.at("downlink").items()) {
    rows.push_back({name, value.dump(), statistics.at("uplink").at(name).dump()});
  }
  for (const auto& [name, value] : statistics.items()) {
    if (value.is_number()) rows.push_back({name, value.dump(), ""});
  }
  return format_table(rows);
}

ExitStatus run_link(const LinkOptions& options, const GlobalOptions& global) {
  const Duration duration =
      options.duration ? parse_option("--duration", *options.duration, parse_duration) : kUnlimitedDuration;
  const InterruptMonitor interrupts;
  Emulator emulator(create_config(options));
  emulator.set_origin(std::chrono::steady_clock::now());
  fmt::print(stderr, "Listening: downlink {} uplink {}\n", emulator.get_proxy_address(kStationId),
             emulator.get_proxy_address(kOrbitalId));
  interrupts.wait_for_interrupt(duration);
  const Json statistics =
      describe_statistics(emulator.stop_forwarding(), [](NodeId id) { return id == kOrbitalId; });
  print_result(global.use_json, statistics, format_statistics(statistics));
  return ExitStatus::kSuccess;
}

void add_modem_options(Command link, LinkOptions& options) {
  link.add_option("--downlink-queue-ms", &options.downlink_queue_ms, "The depth of the downlink's queue")
      .set_range(0, 1e7)
      .show_default();
  link.add_option("--uplink-queue-ms", &options.uplink_queue_ms, "The depth of the uplink's queue")
      .set_range(0, 1e7)
      .show_default();
  link.add_flag("--policer", &options.is_policer, "Replace each queue by a token bucket of that depth");
  link.add_option("--bit-error-rate", &options.bit_error_rate, "A packet with any bit error is lost")
      .set_range(0, 1)
      .show_default();
  link.add_option("--mtu", &options.mtu, "The size of the largest IP packet").show_default();
  link.add_flag("--ipv6", &options.uses_ipv6, "Use IPv6 addresses and headers");
}

}  // namespace

void register_lab_link_command(Command lab) {
  const auto options = std::make_shared<LinkOptions>();
  Command link = lab.add_subcommand("link", "Emulate one space link between two UDP programs");
  const auto add_address = [&](const std::string& name, std::string* target, const std::string& description) {
    link.add_option(name, target, description).set_value_name("HOST:PORT");
  };
  add_address("--downlink-listen", &options->downlink_listen,
              "Where the orbital program sends; default: a free port");
  add_address("--downlink-target", &options->downlink_target,
              "Where the station program receives; default: where it last sent from");
  add_address("--uplink-listen", &options->uplink_listen,
              "Where the station program sends; default: a free port");
  add_address("--uplink-target", &options->uplink_target,
              "Where the orbital program receives; default: where it last sent from");
  link.add_option("--downlink-mbps", &options->downlink_mbps, "The rate of whole IP packets")
      .set_validator(parse_mbps)
      .show_default();
  link.add_option("--uplink-mbps", &options->uplink_mbps,
                  "The rate of whole IP packets; 0 is a dead direction")
      .set_validator(parse_mbps)
      .show_default();
  link.add_option("--loss-percent", &options->loss_percent, "The packet loss in each direction")
      .set_range(0, 100)
      .show_default();
  link.add_option("--delay-ms", &options->delay_ms, "The one-way delay").set_range(0, 1e7).show_default();
  link.add_option("--burst-packets", &options->burst_packets, "The mean length of a loss burst")
      .set_range(1, 1e9)
      .show_default();
  add_modem_options(link, *options);
  link.add_option("--seed", &options->seed, "The seed of the loss draws").show_default();
  link.add_option("--window", &options->windows,
                  "A contact, in seconds from the start; repeatable; default: always open")
      .set_value_name("START:END");
  link.add_option("--duration", &options->duration, "Stop after this time; default: at Ctrl-C")
      .set_value_name("TIME");
  link.add_option("--pcap", &options->capture_path, "Write the delivered packets to this capture file")
      .set_value_name("FILE");
  link.set_footer(
      "Prints its counters when it stops. Example:\n"
      "  obt lab link --downlink-listen 127.0.0.1:5001 --downlink-target 127.0.0.1:4201 \\\n"
      "    --uplink-listen 127.0.0.1:5002 --uplink-target 127.0.0.1:4101 --loss-percent 5 --delay-ms 30");
  link.set_action([options](const GlobalOptions& global) { return run_link(*options, global); });
}

}  // namespace obt
