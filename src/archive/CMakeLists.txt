add_layer(archive LAYERS status)
