cmake_minimum_required(VERSION 3.25)
project(obt VERSION 0.2.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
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

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()
add_custom_target(unit_tests)

# Defines the library obt_NAME from src/NAME/ and the test program NAME_test from tests/NAME/.
# LAYERS are earlier layers, PACKAGES are pkg-config modules, LIBRARIES are linker names.
function(add_layer name)
  cmake_parse_arguments(LAYER "" "" "LAYERS;PACKAGES;LIBRARIES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  if(sources)
    add_library(obt_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(obt_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(obt_${name} ${scope} src)
  list(TRANSFORM LAYER_LAYERS PREPEND obt_)
  target_link_libraries(obt_${name} ${scope} ${LAYER_LAYERS} ${LAYER_LIBRARIES})
  if(LAYER_PACKAGES)
    pkg_check_modules(${name}_packages REQUIRED IMPORTED_TARGET ${LAYER_PACKAGES})
    target_link_libraries(obt_${name} ${scope} PkgConfig::${name}_packages)
  endif()

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS tests/${name}/*.cpp)
  if(test_sources)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${test_sources})
    target_include_directories(${name}_test PRIVATE tests)
    target_link_libraries(${name}_test PRIVATE obt_${name} obt_simulation GTest::gmock GTest::gtest_main)
    add_dependencies(unit_tests ${name}_test)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
  endif()
endfunction()

add_layer(core PACKAGES fmt spdlog libisal LIBRARIES Threads::Threads)

add_layer(simulation LAYERS core)

add_layer(config LAYERS core PACKAGES tomlplusplus LIBRARIES csv)
# After a failed parse, date::from_stream converts uninitialized seconds and negates minutes::min(), and then
# discards both.
set_source_files_properties(src/config/text_values.cpp PROPERTIES
                            COMPILE_OPTIONS "-fwrapv;-ftrivial-auto-var-init=zero;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>")

add_layer(security LAYERS config PACKAGES libsodium)

add_layer(manifest LAYERS security PACKAGES libcrypto)
# Sha256Hasher reads and restores intermediate states, which only the deprecated SHA256_* functions allow.
set_source_files_properties(src/manifest/hash_chain.cpp PROPERTIES COMPILE_DEFINITIONS OPENSSL_API_COMPAT=10101)

add_layer(bundle LAYERS manifest PACKAGES libcbor)

add_layer(plan LAYERS config)

add_layer(link LAYERS bundle plan LIBRARIES IPSec_MB)

add_layer(store LAYERS manifest)

# The shared libarchive loads libxml2 and ICU into every process. Only its tar code is linked instead.
add_layer(archive LAYERS store PACKAGES pugixml libzstd zlib LIBRARIES libarchive.a -Wl,--gc-sections)

add_layer(custody LAYERS link store)

add_layer(routing LAYERS plan manifest)

add_layer(transfer LAYERS archive custody routing)

add_layer(node LAYERS transfer)

add_layer(api LAYERS node PACKAGES liburiparser LIBRARIES prometheus-cpp-core)
# Turns each file that the API serves into embedded/NAME.inc, a C++ string literal.
file(GLOB embedded_files CONFIGURE_DEPENDS src/api/web/* docs/openapi.yaml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${embedded_files})
foreach(path ${embedded_files})
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  file(CONFIGURE OUTPUT generated/embedded/${name}.inc CONTENT "R\"embedded(@content@)embedded\"" @ONLY)
endforeach()
target_include_directories(obt_api PRIVATE ${CMAKE_BINARY_DIR}/generated)

add_layer(lab LAYERS api simulation)

add_layer(cli LAYERS lab)

add_executable(obt src/main.cpp)
target_link_libraries(obt PRIVATE obt_cli)
set_source_files_properties(src/cli/command.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")

# One program for each benchmarks/NAME.cpp. They may use the support code of the tests.
file(GLOB benchmark_sources CONFIGURE_DEPENDS benchmarks/*.cpp)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(${name} PRIVATE tests)
  target_link_libraries(${name} PRIVATE obt_lab)
endforeach()
target_sources(link_sweep PRIVATE tests/link/test_network.cpp)
target_sources(log_benchmark PRIVATE tests/archive/publisher_process.cpp)

if(FUZZ_SECONDS)
  add_subdirectory(tests/fuzz)
endif()

include(packaging/install.cmake)
