add_layer(status LAYERS custody publication routing)
