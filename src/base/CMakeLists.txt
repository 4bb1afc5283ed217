# After a failed parse, date::from_stream converts uninitialized seconds and negates minutes::min(), and then
# discards both.
set_source_files_properties(config/text_values.cpp PROPERTIES COMPILE_OPTIONS
                            "-fwrapv;-ftrivial-auto-var-init=zero;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>")

add_layer(base PACKAGES fmt spdlog libisal tomlplusplus libsodium openssl LIBRARIES csv Threads::Threads)
