add_layer(wire LAYERS core)
