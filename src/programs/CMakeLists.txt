set_source_files_properties(cli/command.cpp PROPERTIES COMPILE_DEFINITIONS OBT_VERSION="${PROJECT_VERSION}")

add_layer(programs LAYERS api PACKAGES erfa)
