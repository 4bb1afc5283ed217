add_layer(status LAYERS custody publication routing PACKAGES sqlite3 LIBRARIES SQLiteCpp)
