add_layer(migration LAYERS archive)
