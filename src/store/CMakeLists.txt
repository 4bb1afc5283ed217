add_layer(store LAYERS manifest)
