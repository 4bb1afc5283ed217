add_layer(custody LAYERS messaging)
