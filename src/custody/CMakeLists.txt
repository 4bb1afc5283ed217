add_layer(custody LAYERS transport)
