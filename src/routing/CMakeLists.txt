add_layer(routing LAYERS plan manifest)
