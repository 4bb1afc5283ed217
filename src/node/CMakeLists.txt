add_layer(node LAYERS push pull)
