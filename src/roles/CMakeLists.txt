add_layer(roles LAYERS archive)
