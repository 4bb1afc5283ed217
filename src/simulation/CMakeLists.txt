add_layer(simulation LAYERS core)
