add_layer(platform LAYERS config)
