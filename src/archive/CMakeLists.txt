set_source_files_properties(status/storage_monitor.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")

add_layer(archive LAYERS custody PACKAGES libcurl pugixml zlib sqlite3 LIBRARIES SQLiteCpp)
