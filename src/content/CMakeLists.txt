add_layer(content LAYERS manifest PACKAGES libarchive libzstd bzip3 libhwy)
# g++ 12 vectorizes their plain loops only at -O3.
set_source_files_properties(containers/float_runs.cpp floats/low_rank_prediction.cpp floats/master_codec.cpp
                            floats/matrix_inference.cpp floats/symbol_tables.cpp payload/base_matcher.cpp
                            PROPERTIES COMPILE_OPTIONS -O3)
