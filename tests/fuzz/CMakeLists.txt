# One libFuzzer program for each *_fuzzer.cpp. `make fuzz` builds them with clang and runs them as tests.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_library(fuzz_support STATIC ../transport/link/test_network.cpp)
target_include_directories(fuzz_support PUBLIC ..)
target_link_libraries(fuzz_support PUBLIC obt_programs)
add_custom_target(fuzzers)

foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source} fuzz_main.cpp)
  target_link_libraries(${name} PRIVATE fuzz_support -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  set(prefix ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(MAKE_DIRECTORY ${prefix}_corpus)
  # Leaks are still reported at exit. A check after each input took most of the time of engine_fuzzer.
  add_test(NAME ${name} COMMAND ${name} ${prefix}_corpus -max_total_time=${FUZZ_SECONDS} -max_len=16384
                                -timeout=30 -detect_leaks=0 -artifact_prefix=${prefix}-
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()
