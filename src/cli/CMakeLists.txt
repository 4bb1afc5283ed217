add_layer(cli LAYERS lab)
set_source_files_properties(command.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")
