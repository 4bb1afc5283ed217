add_layer(transfer LAYERS status)
