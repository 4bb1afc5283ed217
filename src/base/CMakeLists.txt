# After a failed parse, date::from_stream converts uninitialized seconds and negates minutes::min(), and then
# discards both.
set_source_files_properties(config/text_values.cpp PROPERTIES COMPILE_OPTIONS
                            "-fwrapv;-ftrivial-auto-var-init=zero;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>")

# intel-ipsec-mb.h needs macros that the other files must not see.
set_source_files_properties(security/aes_ctr_x86_64.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_layer(base PACKAGES fmt spdlog libisal tomlplusplus libsodium openssl
          LIBRARIES csv Threads::Threads $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:IPSec_MB>)
