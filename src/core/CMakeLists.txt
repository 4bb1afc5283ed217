add_layer(core PACKAGES fmt spdlog libisal LIBRARIES Threads::Threads)
