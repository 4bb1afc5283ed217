add_layer(transfer LAYERS archive)
