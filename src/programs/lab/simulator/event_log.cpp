#include "programs/lab/simulator/event_log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  VirtualTimeSink(const VirtualScheduler& scheduler, std::ostream& output)
      : scheduler_(scheduler), output_(output) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    output_ << fmt::format("{:11.6f} {:<10} {}", to_seconds(scheduler_.get_elapsed_time()),
                           SimulatedEventLoop::get_running_name(), message.payload)
            << '\n';
    flush_();  // The last lines matter most when the process aborts.
  }
  void flush_() override { output_.flush(); }

  const VirtualScheduler& scheduler_;
  std::ostream& output_;
};

}  // namespace

ScopedEventLog::ScopedEventLog(const VirtualScheduler& scheduler, std::ostream* output)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation");
  if (output) logger->sinks().push_back(std::make_shared<VirtualTimeSink>(scheduler, *output));
  logger->set_level(output ? spdlog::level::trace : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

ScopedEventLog::~ScopedEventLog() { spdlog::set_default_logger(previous_logger_); }

}  // namespace obt
