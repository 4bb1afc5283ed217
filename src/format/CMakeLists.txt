# Sha256Hasher reads and restores intermediate states, which only the deprecated SHA256_* functions allow.
set_source_files_properties(manifest/hash_chain.cpp PROPERTIES COMPILE_DEFINITIONS OPENSSL_API_COMPAT=10101)
# g++ 12 vectorizes their plain loops only at -O3.
set_source_files_properties(content/containers/float_runs.cpp content/floats/low_rank_prediction.cpp
                            content/floats/master_codec.cpp content/floats/matrix_inference.cpp
                            content/floats/symbol_tables.cpp content/payload/base_matcher.cpp
                            PROPERTIES COMPILE_OPTIONS -O3)
# It includes itself once for each instruction set.
set_source_files_properties(content/floats/float_kernels.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_layer(format LAYERS base PACKAGES libcbor libarchive libzstd bzip3 libhwy libjxl)
