add_layer(status LAYERS custody publication routing PACKAGES sqlite3 LIBRARIES SQLiteCpp)
set_source_files_properties(status_publisher.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")
