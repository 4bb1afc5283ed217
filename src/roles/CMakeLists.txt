add_layer(roles LAYERS migration)
