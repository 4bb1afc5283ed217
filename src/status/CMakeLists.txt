add_layer(status LAYERS custody publication routing PACKAGES sqlite3 LIBRARIES SQLiteCpp)
set_source_files_properties(storage_monitor.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")
