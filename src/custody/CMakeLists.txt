add_layer(custody LAYERS content messaging)
