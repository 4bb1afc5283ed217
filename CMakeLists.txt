cmake_minimum_required(VERSION 3.25)
project(obt VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# g++ 12 reports false -Wrestrict errors in std::string (GCC bug 105329).
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)

# Clang 19 reports a deprecation inside the std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(other_processor aarch64)
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  set(other_processor x86_64)
  # The same results as on x86-64, so that a simulator seed gives the same run on both.
  add_compile_options(-fsigned-char -ffp-contract=off -Wno-psabi)
else()
  message(FATAL_ERROR "obt runs on x86_64 and aarch64, not on ${CMAKE_SYSTEM_PROCESSOR}")
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()
add_custom_target(unit_tests)

include(cmake/layers.cmake)

# Each layer depends only on earlier ones.
add_subdirectory(src/base)
add_subdirectory(src/format)
add_subdirectory(src/transport)
add_subdirectory(src/custody)
add_subdirectory(src/archive)
add_subdirectory(src/migration)
add_subdirectory(src/roles)
add_subdirectory(src/api)
add_subdirectory(src/programs)

add_executable(obt src/main.cpp)
target_link_libraries(obt PRIVATE obt_programs)

# One program for each benchmarks/NAME.cpp. They may use the support code of the tests.
file(GLOB benchmark_sources CONFIGURE_DEPENDS benchmarks/*.cpp)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(${name} PRIVATE tests)
  target_link_libraries(${name} PRIVATE obt_programs)
endforeach()
target_sources(link_sweep PRIVATE tests/transport/link/test_network.cpp)
target_sources(log_benchmark PRIVATE tests/archive/publication/publisher_process.cpp)

if(FUZZ_SECONDS)
  add_subdirectory(tests/fuzz)
endif()

include(packaging/install.cmake)
